# A slow delivery brought revoked secrets back

Found by trying the operator's commands on real processes.

**How it showed.** One run took 8 s to log in. Others rotated the keys meanwhile, and it then installed its older copy.

**Cause.** All parcels were read before the first login, and two runs shared no lock.

**Fix.** A parcel is read under a lock for its host. The lock is on the login's input, so it outlives a `deliver` that is killed. A run ends only after it has looked at all the bundles again. A second run now waits for the first at that host.

**Test.** `a_slow_delivery_does_not_undo_a_later_one`.
