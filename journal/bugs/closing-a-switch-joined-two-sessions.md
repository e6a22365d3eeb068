# Closing a switch joined buses that held different sessions

Found by the audit's trial of switching, and shown again by the outside audit and the review of 0.2.0's device driver.

D11 and P6, which are K24 and the exception X12.

**Seen.** After a quick reclosing, or a transfer between two trees, the ends of the switch held sessions 2 and 1. A section whose host ran on kept its old setpoints for good.

**Cause.** The manual had the real switch closed before any host knew. No controller sees a switch, so none could act in time.

**Fix.** The order. The hosts reload first, which makes the buses at the switch release their devices, and the switch is closed once one end has done so. `change` prints that for each switch that it closes,
with the buses to look at. The manual also has the running hosts of a section without supply reloaded at once.

That had two gaps. `change` printed the order only for a switch that it closed itself, so not for a case that had been changed by hand or without `--bundles`. It now also compares the case with the bundles.
And a bus that loses a device in the same change shows the rest as `released` while that one still holds its setpoint, so `change` says to wait for it.

**Why the order is enough.** Both ends of the switch get a new neighbour, so their controllers start anew and release. Neither applies again before a commit on the new network, which needs a forecast that names it.

**A section that is switched out** still kept its setpoints: until its timers ran out if its host was reloaded, and for good if not. Now `sites.json` lists the buses that a host has lost that way.
At the reload the host releases their devices, with what is left of its lease. Its bundle keeps each link to such a child on another host, with the key and the addresses, only to say *farewell* on it (`host/src/parting.rs`). A bus that hears that from its parent
releases, tells its children, and applies nothing until its parent takes it back or restarts. A release cannot break promise 2, whoever asks for it.
Waiting out the section's timers beside the switch was not chosen: it would hold up the next session by 45 s, and a host that runs on renews them.

**What no controller can prevent.**
- *A section that cannot be told,* because its link or its host is down too. It sees what it would if only the link were cut, where promise 3 has it keep its setpoints, and the rest must commit without it.
- *A tie between two live trees.* Each must commit on its own, so they can hold different sessions. The run in which someone closes the tie looks the same to every controller as the one in which nobody does.
  When the hosts reload, both ends release. The buses behind them keep their setpoints, as after any change, and no two adjacent ones differ.

**Bugs of that fix.** At first the farewell was the running controller's link, kept at the reload. So a host that restarted said none, nor did a standby that took over. Now it is a new incarnation of the parent, with its shard's epoch,
so that a stale one is fenced off like any other (`a_host_that_restarts_with_its_new_bundle_says_farewell`, `a_standby_says_farewell_only_once...`, `a_stale_farewell_releases_nothing`). `rotate-keys` deletes its key, since the other end has no bundle to rotate.
And a device that the same reload moved from the section to a supplied bus stayed with the section's driver, whose end would have crashed the node (`a_device_that_moves_out_of_a_switched_out_section...`).

**A host that restarted with its new bundle** no longer knew its own devices in the section, so they ran out by their timers, as if it had stayed down. A review of the farewell found that.
Now the bundle keeps their sites, and after each start or reload the host releases them for 10 s, once it has a lease. With standbys that is the lease of their shard, so a standby that takes over does it too.
Without, it is that of any buses that the host has left. The lease keeps a host that has missed the switching back from releasing devices that are in use. A host with no witness left needs none, like a tree that is wholly on one host.
So a replaced machine that is started again with such a bundle can release its successor's devices until their next visit, which breaks no second promise.

**Tests.** `change_says_when_a_real_switch_may_be_closed`, `change_says_that_too_of_a_case_that_was_changed_without_its_bundles`, `a_host_releases_the_buses_that_a_reload_switches_out`
and `a_section_whose_hosts_keep_their_bundles_is_told_that_it_is_switched_out`. For a restart: `a_host_that_restarts_releases_its_own...`, `whoever_gains_the_lease_releases...`,
`a_host_that_starts_with_a_stale_bundle_releases_nothing`, and `a_device_is_released_when_its_node_restarts...` on a real node. The model check shows the tie: `known_issue_a_switch_that_closes_by_itself_...`.

**Cost.** Supply comes back later, by a reload and a release. There are three new fields in the bundle and a new value on lane 4. A branch beyond the section that a tie feeds anew loses its setpoints until the next commit, if the farewell reaches it first.

## A former host released a moved device

Found by the tester of the release after a restart. A battery was moved from a switched-out section to a supplied bus of another host, and its unit stayed in its former host's settings.
Each start of that host switched its setpoint off for 10 to 14 s.

**Under a new number** it stayed in `former_sites`, which kept every device that had no supply, also one that had left the case. Now they keep only those that the case still has at a switched-out bus
(`a_device_that_is_removed_from_a_switched_out_bus_is_no_longer_its_host_s_to_release`). So one that is removed before its host has released it runs out by its timer, like any removed device.

**Still open: a host that was off during the move,** and has neither buses nor standbys. It has no witness, so its bundle, its disk and what it hears are the same as if nothing had moved, when it must release
(`known_issue_a_host_whose_stale_bundle_leaves_it_no_bus_releases_devices_in_use`). Asking it for a lease would mean that it never releases. That is the old bug, which can join two sessions, and this one cannot.
