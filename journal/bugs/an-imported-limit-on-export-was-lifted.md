# An imported limit on export was lifted

Found by a tester of the clients and connectors.

**How it showed.** An `sgen` with `max_p_mw` of 30 kW and 90 kW of sun was told no cap. Its line carried 226% of its rating, with the session `applied`.

**Cause.** The importers cut the sun to the limit, so that `p_max_kw` equalled `p_kw`. For an inverter with a curve, that says that only the sun bounds it. OpenDSS's `%Pmpp` went the same way.

**Fix.** Such a plant gets an `export_limit_kw`, and `add_curves_and_margins` leaves it with fixed setpoints. Keeping the true sun in `p_kw` would not do: in a session with less sun than the limit, the plant would still go uncapped.

**Cost.** These plants have no volt-var curve, and give no more than their forecast. That includes an `sgen` with a `max_p_mw` but no `sn_mva`.

**Tests.** `test_a_plant_with_a_limit_on_export_never_goes_uncapped`, for both importers.

**`publish --history` lost such a limit too,** as the same tester found. A row with 38 kW of sun and a limit of 10 became 8 and 8 under a cloud, and the plant gave 38 kW when that lifted.
Such a plant is now planned with a trace more sun than its cap (`a_limit_on_export_outlasts_a_cloud`). Giving it the clear sky failed: the tester of that fix saw a dull day at 0.855 pu.
That tester also found that a profile of an OpenDSS plant passed its `%Pmpp`. It is now cut to it.
