# A section without power could not be switched back in

Found by a tester of the operator's tools.

**Seen.** Without standbys, 100 s after the reload the supplied end still showed `joining`, with its device `following`. The procedure forbade closing the switch until then, and the section's host had no power until it was closed.

**Cause.** A rewired bus releases only once it has caught up with all its neighbours, and the new one was off. The procedure had no case for that.

**Fix.** It was the procedure that was wrong. What matters is that one end holds no setpoint, and a host that has been off for twice `revert_s` has left none. The manual says so, and so does `change` for each end that the bundles do not have.
When that host starts, its bus must hear the supplied end before it applies anything. With real nodes and simulated inverters, the section stayed released until the next commit: with its new bundle, with its old one, and with a third host down.

Having the supplied end release before it has caught up was not chosen. That needs the lease, which a host whose only neighbour is the dark one cannot get, so the procedure would need this case all the same.

The manual first said this of either end. The fix's tester then joined two sessions with a dark host at the *supplying* end of a tie, which came back on its old bundle and restored its setpoints. The rule is now only for an end without supply, as in `change`.

**Cost.** The supplied end keeps its setpoints until the section's host is up. The operator must know that the host is off, and not just out of reach.

**Test.** `a_section_whose_host_has_no_power_is_switched_back_in`.
