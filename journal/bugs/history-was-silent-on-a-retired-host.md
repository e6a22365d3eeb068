# `history` was silent on a retired host

Found by tests of the operator's tools on real processes.

**How it showed.** A standby drove an inverter for a minute, and was then retired. The inverter's curtailed energy fell from 0.08 to 0.01 kWh, and the command exited with 0.

**Cause.** Only the roster's hosts could be named as missing.

**Fix.** A host that the archive knows and the roster lacks is named for its first hour that was not archived, unless other hosts account for every step of it.

**Still open.** Without an archive, nothing remembers the host. And the same tests showed that rows go by a device's number, so a renumbered device gets another's past.
Refusing rows from another bus would refuse every device that has moved, and neither the hosts' files nor the archive have serial numbers. That was not built.

**Cost.** A question about the hour of a retirement can exit with 1 although nothing was lost, if a device was driven for only part of it.

**Tests.** `the_last_hour_of_a_retired_host_is_named_if_it_may_have_driven_the_device`, and `known_issue_a_renumbered_device_gets_the_past_of_its_number`.
