# `hosting` counted on cars that charge all day

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** Cars needed 5 kWh. An outlook raised the answer from 108 to 208 kVA, which gives 1.078 pu.

**Cause.** With an outlook, a case lets each car draw its rating until it is due. Only the simulator narrows that to its need.

**Fix.** The study takes such a car to draw nothing. `solve` still shows a session's optimum for a car that is empty.

**Test.** `no_car_that_is_planned_for_is_counted_on`.
