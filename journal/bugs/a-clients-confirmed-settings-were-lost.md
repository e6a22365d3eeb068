# A client's confirmed settings were lost

Found by tests of the drivers on real processes.

**Seen.** After a restart, shares were counted of a former rating, at 1.068 pu. A client sends its settings only once.

**Cause.** The server answered from memory. The ratings were saved with the next reading, and a device that they took out of use gave none.

**Fix.** A failed visit carries the memo too. The answer waits until the host has that on its disk, and is 503 after 6 s.

**Cost.** Each such request takes up to 2 s.

**Test.** `settings_that_take_a_device_out_of_use_outlast_a_restart`, `ratings_are_confirmed_only_once_they_are_on_the_disk`.
