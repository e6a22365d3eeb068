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

## While the plant is out of reach

Found by a tester of the clients.

**How it showed.** The same `sgen` stopped answering. The next session left it out, proved it at 30 kW and was applied without `proof_void`. It gave 90 kW, and 1.088 pu against a limit of 1.05.

**Cause.** The importers still cut `p_kw` to the limit, and a device that is left out is proved at that.

**Fix.** `p_kw` is the sun, and only `p_max_kw` is cut: in a snapshot, a synthetic day, a loadshape and a profile. **Tests:** `test_a_plant_with_a_limit_on_export_prefers_all_its_sun`, for both importers.

**Cost.** The sun beyond the limit now counts as curtailed in a session's cost. A session that cannot bear all the sun of a lost plant fails, unless that has a `fallback_kw`.

## In the simulated weather

Suspected by a tester of the clients. A session in which a cloud kept a plant under its limit has `p_max_kw` equal to `p_kw`, so the clear sky that the weather starts from had no limit.
The weather now keeps a limit that any session of the case shows (`a_clear_sky_keeps_a_limit_on_export_that_a_cloud_hides`). One that no session reaches is not in the forecast, and the simulation still does not know it.
