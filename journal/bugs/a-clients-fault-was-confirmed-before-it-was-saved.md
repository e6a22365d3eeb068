# A client's fault was confirmed before it was saved

Found by tests on real processes.

**Seen.** A node was stopped within 2 s of confirming a battery's fault. The next session committed 8 kW for that battery, with no mark.

**Cause.** Only ratings waited for the disk. A status is sent only as it changes, and reached the record with the next visit.

**Fix.** The memo says whether the device is out of service. Once it has been, a status is confirmed only when the saved memo agrees.

**Cost.** Such a status waits for up to 2 s, and gets 503 while the disk is full.

**Test.** `a_fault_and_its_end_are_confirmed_only_once_they_are_saved`.
