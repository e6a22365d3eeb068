# A circuit's file could run code and overwrite files

Found by the review of 0.2.0's security.

H10. `from_opendss` loaded the library that `usermodel=` named, and `export voltages PATH` overwrote any file.

**Cause.** The engine ran the file in the caller's process, with all its rights.

**Fix.** The import and `OpenDssPlant` work in a forked child (`opendss/sandbox.py`). Seccomp refuses to map or start code, and Landlock to write outside a temporary folder. Without Landlock, seccomp refuses all writing.
The child has no pipe that a file could name through `/proc`, since Landlock does not guard those. Without seccomp the import is refused, unless `FEEDERWIDE_TRUST_CIRCUITS=1`.

A child that a flaw in the engine had handed over could still have had its parent do the harm: the parent unpickled its answer, and wrote files under names that it chose. Now an answer holds only plain values and a few named classes (`answers.py`),
the names are fixed, and the child can open no socket and trace no process.

**What failed.** A confined thread would have needed no copying of results. But the engine's runtime reads a stale pointer to the environment when it first meets a new thread, and crashed.

**Cost.** A file that writes reports beside itself, or needs a library, must be trusted. MATPOWER's `.m` files are refused without `trusted=True`, since Octave cannot start without loading code.

**Tests.** `tests/test_opendss_sandbox.py`, with and without Landlock, and `test_a_matpower_program_is_run_only_if_it_is_trusted`.
