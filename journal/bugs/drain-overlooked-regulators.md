# A drain overlooked regulators, capacitors and devices without a timer

Found by tests of field equipment, on real processes.

**How it showed.** No standby reached a regulator, and `drain` said after 6 s that its host might be stopped. Every commit was then void, or every session failed.
An `untimed` battery likewise kept its setpoint with nobody to drive it, and no cap reached it.

**Cause.** The hosts compared only devices that a successor had yet to mark, and these take no mark.

**Fix.** A successor also names those of them that do not answer it, and a drained host reads those in its rounds. They prolong no holdover, since they need no renewal.

**Cost.** None that we know of. Meters are still not compared.

**Test.** `takeovers::a_host_is_needed_for_a_regulator_that_only_it_reaches` and `so_is_one_for_a_device_without_a_timer`.
