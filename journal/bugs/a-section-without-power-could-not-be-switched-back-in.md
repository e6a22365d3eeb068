# A section without power could not be switched back in

Found by a tester of the operator's tools.

**Seen.** Without standbys, 100 s after the reload the supplied end still showed `joining`, with its device `following`. The procedure forbade closing the switch until then, and the section's host had no power until it was closed.

**Cause.** A rewired bus releases only once it has caught up with all its neighbours, and the new one was off. The procedure had no case for that.

**Fix.** It was the procedure that was wrong. What matters is that one end holds no setpoint, and a host that has been off for twice `revert_s` has left none. The manual says so, and so does `change` for each end that the bundles do not have.
When that host starts, its bus must hear the supplied end before it applies anything. With real nodes and simulated inverters, the section stayed released until the next commit: with its new bundle, with its old one, and with a third host down.

Having the supplied end release before it has caught up was not chosen. That needs the lease, which a host whose only neighbour is the dark one cannot get, so the procedure would need this case all the same.

The manual first said this of either end. The fix's tester then joined two sessions with a dark host at the *supplying* end of a tie, which came back on its old bundle and restored its setpoints. The rule is now only for an end without supply, as in `change`.

**Cost.** The supplied end kept its setpoints until the section's host was up. The operator had to know that the host is off, and not just out of reach.

**Test.** `a_section_whose_host_has_no_power_is_switched_back_in`.

## The dark host restored its setpoints

A tester of the operator's tools followed that rule, with the open switch between two buses of the dark host, and a tie from a tree that had applied session 2 meanwhile.
The host got power and started on its old bundle. No key of its links had changed, so it caught up, and 6 s later held session 1 beside session 2, with no `proof_void`.

**Cause.** The rule trusted the dark end to stay without setpoints, and no bundle can be installed on a host that is off.

**Fix.** The supplied end is now always the one that lets go. A bus that a reload gives a new neighbour renews nothing until it has caught up, which needs no lease. Its devices then show `released`, and the procedure waits for that.
A restart with the new bundle does not do so: its disk may be from before a commit on the new network, whose setpoints promise 3 wants kept. The procedure then keeps the dark host from starting.

Nor does a reload of a bus that has only found its setpoints. The tester of the fix started a host on an old bundle and then reloaded it, and it dropped setpoints that were for the new network (`hosts::but_not_if_it_had_only_found_them`). Asking only whether it had caught up did not mend that.

**Cost.** Any bus whose new neighbour's host is more than `revert_s` late loses its setpoints then, and not when that host comes.

**Test.** `hosts::a_bus_lets_its_setpoints_lapse_while_it_waits_for_a_new_neighbour`.
