# A restart into a shorter timer gave a silent device's room away

Found by checking a record of real processes under faults.

**How it showed.** A battery was silent as its `revert_s` went from 180 to 30, and its host restarted. It kept its 35 kW, and the next commit left a line 68% over its rating, unmarked.

**Cause.** The bundle's earlier timer lengthened only the wait after a commit. Whether the device still held anything went by the new one.

**Fix.** The earlier timer counts as one that the device was found with, until it has lapsed or been released.

**Cost.** The neighbours of such a device can wait up to one earlier timer longer.

**Tests.** `a_silent_device_lingers_by_the_longer_timer_of_an_earlier_bundle`.
