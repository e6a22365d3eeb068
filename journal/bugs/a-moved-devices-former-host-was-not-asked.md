# A moved device's former host was not asked

Found by tests of the history on real processes.

**Seen.** One question gave 0.039 kWh before a move, and 0 after it, with exit code 0.

**Cause.** Only the hosts that can drive the device were asked.

**Fix.** Every host is asked, for a few devices one by one. A device that nobody knows is named.

**Cost.** Any silent host makes the command exit with 1, unless the archive has its hours.

**Test.** `a_host_that_drives_the_device_no_more_is_asked_and_archived`.
