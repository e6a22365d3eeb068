# A commit counted on sun that was not there

Found by judging commits on real processes by a separate power flow.

**How it showed.** A plant had 20 kW of sun and a `p_max_kw` of 100. It was told 100 kW, a battery charged on that, and a line carried 137%. The pandapower import made such rows from `max_p_mw`, and a line carried 131%. Nothing was marked, and `verify` passed both.

**Cause.** Nothing held a plant's range to its sun. The central solver and the simulated plant read the same range, so no check could differ.

**Fix.** `Device::within_sun` cuts the range, for the controller and for `grid::Problem`. A bound above the sun stays as the cap of an inverter with a curve. The import ends an `sgen`'s range at its `p_mw`, and gives a `gen` its greatest power as `p_kw`.

**Cost.** A generator that was entered as `solar` with a low `p_kw` is not dispatched above that.

**Tests.** `physics::a_plant_is_counted_on_for_no_more_than_its_sun`, `physics::a_plant_with_a_curve_keeps_a_limit_above_its_sun_as_its_cap` and `test_only_a_gen_can_be_told_more_than_its_present_power`.
