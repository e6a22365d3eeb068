# A courier ended a cap that its log lacked

Found by fault tests of [the fix for a lone host](a-lone-host-lost-its-cap-at-the-next-session.md), on real processes.

**How it showed.** An inverter was capped at 0 through the API, and its host lost its disk. The host left the cap alone, until the next `publish` freed the device. So did `order status` with an empty log, as one without the service's `--memory` has, and it exited with 0.

**Cause.** Any `request` other than 0 meant "these are all the orders", and no courier can know that. With standbys, any lifting that it sent ended the doubt too, however old.

**Fix.** No message says that any more. A cap that is found is explained only by one that the process has known to stand, and that is at least as tight. That may come from the disk, a deposit, a standby or the operator, and may have ended since.
What is left the host lists as an order, under a number that is drawn for the process and the devices, so no old or retained lifting matches it. `order status` then exits with 1, and `order lift` ends it. A deposit that cannot be opened is listed the same way.
The device's record has the finding, so a restart, a takeover or a new fleet does not take the device for explained.

**Set aside, and not built.** Letting a lifting of the same level explain the cap. Nearly all caps are 0, so last month's would end today's. Marking in the log which liftings each host still owes narrows that, but `publish` delivers them without hearing of it.

**What is left.** Two orders at one level look like one. If the log has one and the other was lost, the lifting of the first frees the device.
With standbys, a host that still has its records takes any entry of its book for an explanation, since a standby without the lease leaves no record. That matters only if every disk of the group is old.

**Cost.** One more command if the order was lifted or has expired, and nothing but the device remembers that it stood. The same holds after `fallback_kw` is raised beside an empty disk. Until then the device stays capped and out of sessions.

**Tests.** `a_found_cap_that_the_log_lacks_ends_only_when_it_is_lifted`, `a_host_that_has_lost_its_disk_its_token_and_its_deposit_s_key_says_so_and_keeps_the_cap` and `an_old_lifting_ends_no_cap_that_is_found_after_the_loss_of_every_disk`.
