# A relative path imported another feeder

Found by a tester of the fixes to the importers.

**Seen.** After a change of the working folder, `from_opendss("Master.dss")` read the file of that name in the folder of the first import: 100 kW for a feeder of 900. Nothing warned.

**Cause.** Each new OpenDSS engine changes the working folder back to the one in which the library was loaded, and the path was resolved after that.

**Fix.** The working folder is put back at once. `OpenDssPlant` makes its paths absolute when it is made.

**Test.** `test_a_relative_path_is_read_from_the_working_folder`.

**Cost.** None.
