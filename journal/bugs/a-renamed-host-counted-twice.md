# A renamed host counted twice

Found by tests of the history on real processes.

**Seen.** After a host got a new address, one question gave 0.092 kWh in place of 0.046.

**Cause.** The archive knows a host by its name, and the host's samples outlast that.

**Fix.** A device's hour that equals one which was stored earlier under another name is a copy. It is dropped as it is stored, and as it is read, so archives that have copies are right too.

**Set aside.** An identity in each host's file was not built. Earlier releases have none, and two hosts from one disk image would lose hours by it.

**Cost.** None.

**Test.** `a_host_with_a_new_name_counts_once`.
