# An older forecast pushed out a confirmed one

Found by the sweep.

Sweep seed 83000932. A host whose clock was 49 s behind confirmed a forecast, reloaded, and no longer had it on its disk.

**Cause.** It still held the forecast before, which was not on record yet, and gave both to the new controller. By its own clock the older was current and the newer from the future.
A current forecast disproves one from the future, so the newer was dropped as the older was saved again.

**Fix.** Only a forecast that the host does not hold yet disproves another. One that it holds came first, and says nothing of the client's clock since.

**Test.** `kept::a_held_forecast_does_not_push_out_a_newer_one_although_the_clock_is_behind` in the simulator.
