# An inverter in full sun made every session fail

Found by the review of 0.2.0's behaviour on healthy feeders and hosts.

F1.

**How it showed.** On a feeder of four buses with no limit near, an inverter with a curve had as much sun as its rating. Every session failed with "the cost is not proved".

**Cause.** A curtailment of under 0.1% of the rating is undone before the vote, so that the inverter can go without a cap. At the top of its circle that also took all its reactive power.
The vote was then on another point than the solver's estimates, and the bound on the cost stayed loose.

**Fix.** The curtailment is undone only if the reactive power too moves by under 0.1% of the rating.

**Cost.** An inverter on its circle keeps a cap just under its forecast, and so does not take more sun than was forecast.

**Test.** `obedience::an_inverter_with_as_much_sun_as_its_rating_stops_no_session` in the simulator.
