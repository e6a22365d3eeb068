# A courier ended a cap that its log lacked

Found by fault tests of [the fix for a lone host](a-lone-host-lost-its-cap-at-the-next-session.md), on real processes.

**How it showed.** An inverter was capped at 0 through the API, and its host lost its disk. The host left the cap alone, until the next `publish` freed the device. So did `order status` with an empty log, as one without the service's `--memory` has, and it exited with 0.

**Cause.** Any `request` other than 0 meant "these are all the orders", and no courier can know that. With standbys, any lifting that it sent ended the doubt too, however old.

**Fix.** No message says that any more. A cap that is found is explained only by one that the process has known to stand, and that is at least as tight. That may come from the disk, a deposit, a standby or the operator, and may have ended since.
What is left the host lists as an order, under a number that is drawn for the process and the devices, so no old or retained lifting matches it. `order status` then exits with 1, and `order lift` ends it. A deposit that cannot be opened is listed the same way.
The device's record has the finding, so a restart, a takeover or a new fleet does not take the device for explained.

**Set aside, and not built.** Letting a lifting of the same level explain the cap. Nearly all caps are 0, so last month's would end today's. Marking in the log which liftings each host still owes narrows that, but `publish` delivers them without hearing of it.

**What tests of the fix found.** The lifting was not saved, so a device that slept through a restart was found capped again. The record now has it.
And any cap explained a battery's, since each leaves it at 0: a cap on its import ended one on its export. A looser cap now does so only if it comes from another host.
Two losses were false. A home that found a standby's cap before it heard of the lifting kept that cap, so only a record that begins with the finding now bars the book's word. And a new token beside an intact disk made the deposit count as lost.

**What is left.** A device keeps only its tightest cap, so a lost order hides behind one that is at least as tight, and ends with that. If the tighter one comes later the host could remember the other, which was not built. `known_issue_a_found_cap_ends_with_a_tighter_order_that_has_taken_its_place` shows it.
With standbys, a host that still has its records takes any entry of its book for an explanation, since a standby without the lease leaves no record. That matters only if every disk of the group is old.

**Cost.** One more command if the order was lifted or has expired, and nothing but the device remembers that it stood. The same holds after `fallback_kw` is raised beside an empty disk, or in a new fleet whose host restarts before it has read the device. Until then the device stays capped and out of sessions.

**Tests.** `a_found_cap_that_the_log_lacks_ends_only_when_it_is_lifted`, `a_host_that_has_lost_its_disk_its_token_and_its_deposit_s_key_says_so_and_keeps_the_cap`, `the_lifting_of_a_found_cap_outlasts_a_restart_while_its_device_is_silent`, `a_cap_on_a_battery_s_import_does_not_explain_the_one_that_is_found`, `a_lifted_cap_that_a_lone_standby_has_put_in_ends_once_its_home_hears_of_that`, `a_deposit_under_a_former_key_counts_as_lost_only_after_the_disk_was` and `an_old_lifting_ends_no_cap_that_is_found_after_the_loss_of_every_disk`.
