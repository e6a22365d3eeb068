# The service's group could not read its token

Found by tests of the tools on real processes.

**Seen.** A forecaster in that group could not post as the manual says.

**Cause.** The file had the mode of a temporary one.

**Fix.** The service's files can be read by a group that can write its folder.

**Cost.** None.

**Test.** `only_a_group_that_shares_the_folder_can_read_its_files`.
