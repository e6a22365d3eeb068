# An inverter at its rating stayed at the injecting end of its curve

**Found.** By testing on real processes, after [the same had been mended for batteries](a-battery-at-its-rating-stayed-at-the-end-of-its-curve.md). After one cloud, a voltage stayed 0.039 pu under its limit, also through the next session.
In the simulator, 17 of 2,700 resistive cases did so with no fault, one with a line at 379% of its rating.

**Cause.** An inverter in the upper half of its voltages kept both ends of its curve, although giving up real power helps only at the absorbing one. At 300 kW, a dip made it inject 132 kvar in place of 31 kW,
which lowered its voltage further.

**Fix.** Its curve injects no more than its rating leaves beside the proved real power. A setpoint has a field for that, `most_injected_q`.

**Not chosen.** Ending both sides there needs no field, but an inverter in full sun would no longer answer a rise of voltage, on any line. A very wide dead band needs none either, but a device may refuse its corners.
No bus knows the resistance of its path, so none can tell whether it is at risk.

**Cost.** Such an inverter, proved above 90% of its rating, supports a low voltage less. The store has a new tag, which release 0.3.0 skips, so that drives the former curve. The status and `setpoints.csv` have `most_injected_kvar`.

**Test.** `curves::an_inverter_at_its_rating_does_not_stay_at_the_injecting_end_of_its_curve`.
