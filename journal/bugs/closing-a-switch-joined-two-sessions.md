# Closing a switch joined buses that held different sessions

D11 and P6, which are K24 and the exception X12.

**Seen.** After a quick reclosing, or a transfer between two trees, the ends of the switch held sessions 2 and 1. A section whose host ran on kept its old setpoints for good.

**Cause.** The manual had the real switch closed before any host knew. No controller sees a switch, so none could act in time.

**Fix.** The order. The hosts reload first, which makes the buses at the switch release their devices, and the switch is closed once one end has done so. `change` prints that for each switch that it closes,
with the buses to look at. The manual also has the running hosts of a section without supply reloaded at once.

That had two gaps. `change` printed the order only for a switch that it closed itself, so not for a case that had been changed by hand or without `--bundles`. It now also compares the case with the bundles.
And a bus that loses a device in the same change shows the rest as `released` while that one still holds its setpoint, so `change` says to wait for it.

**Why the order is enough.** Both ends of the switch get a new neighbour, so their controllers start anew and release. Neither applies again before a commit on the new network, which needs a forecast that names it.

**Why nothing else is.** Take a section that is switched out while the rest commits, and whose host is not reloaded. Its neighbour could tell it, but not if their link is down too. It then sees only a cut link, and promise 3 has it keep its setpoints.
The rest must commit without it. So the two sides hold different sessions, and the run in which someone now closes the switch looks the same to every controller as the one in which nobody does.

**Tests.** `change_says_when_a_real_switch_may_be_closed` and `change_says_that_too_of_a_case_that_was_changed_without_its_bundles`.

**Cost.** Supply comes back later, by a reload and a release. A switch that is closed without the procedure, as by an automatic recloser, can still join two sessions: nothing tells the controllers of it.
The model check shows what is left: `known_issue_a_switch_that_closes_by_itself_...`.
