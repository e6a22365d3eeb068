# The plant believed that a left-out device was at its fallback

**Found.** By `sweep --mixed`, seeds 2100003526 and 2100003585. A voltage seemed to stay up to 0.056 pu beyond its limit under an order.

**Cause.** The test bench. A session that left a device out sent it to its fallback in the plant, whatever its registers held. The load was parked at 0, as the session had it, and the plant had it draw.
So the plant never saw a lingering setpoint either. It also ignored a cap that a device keeps by itself, and simulated clients ignored their default controls.

**Fix.** The plant follows the registers, and a client follows its default control.

**Cost.** None.

**Test.** `the_plant_keeps_a_load_parked_that_a_session_has_left_out`.
