# Committed curves came to rest beyond a limit, or oscillated

Found by the reviews of 0.2.0's proofs and device driver.

C1, D14 and C6.

**How it showed.** With an exact model and forecast, and one forecast 17 s late, a line carried 10% over its rating for a whole session. Without any fault curves rested up to 0.0016 pu beyond a limit.
On weak lines they swung by 0.053 pu every other second. Of 300 generated networks of 20 buses, 37 had an excursion with their setpoints applied. `verify` and `sweep` never looked at those.

**Cause.** A curve was steep right through the solver's *estimate* of the voltage, which late votes proved only to 0.02 pu. And the slopes were for a linear loop gain of 6, which was over 10 in the AC power flow.

**Fix.** Every vote proves the estimate, and the curve is level within 0.004 pu of it. So the proved point is an exact equilibrium. The linear loop gain is 3. The sized margins grew by the dead band.
`verify` and `sweep` fail on an `applied` excursion of an undisturbed plant. None of the 300 networks has one now, nor any of 300 unbalanced ones of 40 buses.

For that check the plant had to change in two ways. A device is at rest only within 0.001% of its target, and one whose voltage has collapsed no longer goes on answering the last voltage that it saw.

**Cost.** These are runs of seven sessions at noon under broken clouds: the reference case with seed 20000000, and the mean of seeds 1 to 8 on 200 buses.

| | before | with the dead band | and wider margins |
| --- | --- | --- | --- |
| reference: median and slowest session | 29.9 s, 40.7 s | 30.1 s, 40.7 s | 30.3 s, 42.4 s |
| reference: millionths outside the limits | 0 | 50 | 0 |
| reference: cost an hour, and sun curtailed | 595.2, 0.25% | 595.9, 0.25% | 600.1, 0.30% |
| 200 buses: millionths outside the limits | 9,753 | 14,856 | 3,935 |
| 200 buses: cost an hour, and sun curtailed | 16.95, 10.4% | 17.03, 10.3% | 17.62, 11.2% |

Halving the loop gain accounts for 131 of the 14,856. A case that keeps its old margins gets the middle column.

On the IEEE 123 in OpenDSS under a measured sun, it is the halved gain that costs. Its four seeds were outside the limits for 881 millionths of the time in 0.2.0, and are for 7,461 now.
With the same commits, but inverters that follow them twice as steeply, they are for 261. Taking away the dead band instead leaves 5,258. The gain stays, since the old one oscillated with an exact forecast.

The IEEE 8500 at noon, with curves and the wider margins, took 44.4, 48.6 and 47.7 s for three warm sessions in 0.2.0. With this fix, and those to the cost's tolerance, it took 52.6, 50.6 and 52.1 s.
Proving late votes had been measured at [four seconds](../weather.md#how-near-must-the-curve-pass) there.

**Tests.** `obedience::a_curve_rests_at_the_proved_point_although_a_forecast_was_late`, `curves_on_a_very_weak_line_do_not_oscillate`, and for the check itself `an_excursion_with_the_setpoints_applied_is_a_breach_unless_the_plant_was_disturbed`.
