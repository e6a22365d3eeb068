# Closing a switch joined buses that held different sessions

D11 and P6, which are K24 and the exception X12.

**Seen.** After a quick reclosing, or a transfer between two trees, the ends of the switch held sessions 2 and 1. A section whose host ran on kept its old setpoints for good.

**Cause.** The manual had the real switch closed before any host knew. No controller sees a switch, so none could act in time.

**Fix.** The order. The hosts reload first, which makes the buses at the switch release their devices, and the switch is closed once one end has done so. `change` prints that for each switch that it closes,
with the buses to look at. The manual also has the running hosts of a section without supply reloaded at once.

That had two gaps. `change` printed the order only for a switch that it closed itself, so not for a case that had been changed by hand or without `--bundles`. It now also compares the case with the bundles.
And a bus that loses a device in the same change shows the rest as `released` while that one still holds its setpoint, so `change` says to wait for it.

**Why the order is enough.** Both ends of the switch get a new neighbour, so their controllers start anew and release. Neither applies again before a commit on the new network, which needs a forecast that names it.

**A section that is switched out** still kept its setpoints: until its timers ran out if its host was reloaded, and for good if not. Now `sites.json` lists the buses that a host has lost that way.
At the reload the host releases their devices, with what is left of its lease. It keeps each link to such a child on another host, only to say *farewell* on it (`host/src/parting.rs`). A bus that hears that from its parent
releases, tells its children, and applies nothing until its parent takes it back or restarts. A release cannot break promise 2, whoever asks for it.
Waiting out the section's timers beside the switch was not chosen: it would hold up the next session by 45 s, and a host that runs on renews them.

**What no controller can prevent.**
- *A section that cannot be told,* because its link is down too. It sees what it would if only the link were cut, where promise 3 has it keep its setpoints, and the rest must commit without it.
- *A tie between two live trees.* Each must commit on its own, so they can hold different sessions. The run in which someone closes the tie looks the same to every controller as the one in which nobody does.
  When the hosts reload, both ends release. The buses behind them keep their setpoints, as after any change, and no two adjacent ones differ.

**What is left to mend.** A feeding host that restarts says no farewell, since its new bundle has neither the link's key nor the child's address (`known_issue_a_host_that_restarts_with_its_new_bundle...`).
Keeping those in the bundle has not been tried.

**Tests.** `change_says_when_a_real_switch_may_be_closed`, `change_says_that_too_of_a_case_that_was_changed_without_its_bundles`, `a_host_releases_the_buses_that_a_reload_switches_out`
and `a_section_whose_hosts_keep_their_bundles_is_told_that_it_is_switched_out`. The model check shows the tie: `known_issue_a_switch_that_closes_by_itself_...`.

**Cost.** Supply comes back later, by a reload and a release. There is a new field in the bundle and a new value on lane 4. A branch beyond the section that a tie feeds anew loses its setpoints until the next commit, if the farewell reaches it first.
