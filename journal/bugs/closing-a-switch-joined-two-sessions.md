# Closing a switch joined buses that held different sessions

D11 and P6, which are K24 and the exception X12.

**Seen.** After a quick reclosing, or a transfer between two trees, the ends of the switch held sessions 2 and 1. A section whose host ran on kept its old setpoints for good.

**Cause.** The manual had the real switch closed before any host knew. No controller sees a switch, so none could act in time.

**Fix.** The order. The hosts reload first, which makes the buses at the switch release their devices, and the switch is closed once one end has done so. `change` prints that for each switch that it closes,
with the buses to look at. The manual also has the running hosts of a section without supply reloaded at once.

**Test.** `change_says_when_a_real_switch_may_be_closed`.

**Cost.** Supply comes back later, by a reload and a release. A switch that is closed without the procedure, as by an automatic recloser, can still join two sessions: nothing tells the controllers of it.
