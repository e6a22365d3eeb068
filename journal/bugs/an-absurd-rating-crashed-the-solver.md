# An absurd rating crashed the solver

Who found it was not recorded.

**How it showed.** A device rated 1e-306 kVA made `sim` panic. So each number of a two-bus case was set to 15 extreme values, balanced and unbalanced. No impedance, capacity, cost or limit caused a panic. But:

- with a rating of 1e8 kVA the central optimum was 75% too low, and with 1e-6 kVA its solver stalled;
- with a `q_per_p` of 1e6 the recorded setpoint was outside its range, since the last digit of `p` moves `q`;
- a price of 1e12 was read, and then refused by every bus.

**Cause.** Any number up to 1e15 was taken. And the central solver scaled a device's range by its rating, however far beyond that it lay.

**Fix.** A case is refused, with its row, unless ratings are from 0.001 to 1,000,000 kVA, `q_per_p` is at most 1,000 either way, and prices and powers are such as a controller takes. A node checks its bundle's devices too.
The central solver cuts a range off beyond the circle, and `from_pandapower` makes no device of less than 1 VA.

A `v_max_pu` of 1e9 still stalls the central solver, and `verify` then says so and exits with 3.

**Tests.** `each_fault_is_named`, `a_bad_bundle_is_named_with_its_value` and `a_range_that_is_far_wider_than_its_circle_stalls_nothing`.

Refusing large ratings then made `from_pandapower` refuse a generator whose limits are 9999 MW or Mvar, as is usual for none. It now gives such a device the largest rating that a case takes: `test_limits_of_9999_make_no_device_that_is_too_large_for_a_case`.
A synthetic day then filled that rating with sun, and forecast 263 MW for a plant of 1 MW, which is also what a session would assume of it while it was out of reach. The sun now follows its output: `test_a_limit_of_9999_gives_a_generator_no_more_sun_than_none_does`.
