# A wrong folder ended a command with 3

Who found it was not recorded.

**Seen.** `sim`, `provision` and `generate` with a file for their output folder, and `publish` with a `--broker` folder that is not there, ended with 3. The manual gives 2 for bad input, and a script would try again after a 3.

**Cause.** The error came from the system, and nothing blamed the input.

**Fix.** A file where a folder was to be is bad input for every command, and `publish` reads the broker's login with its other inputs.

**Test.** `a_wrong_folder_is_bad_input`.
