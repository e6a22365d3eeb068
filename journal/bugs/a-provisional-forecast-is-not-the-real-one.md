# A provisional forecast is not the real one

Who found it was not recorded: the documents of 0.2.0 already had it.

K32. Open, and no fix is possible.

**How it showed.** Sweeps found commits that pass a voltage limit by up to 0.013 pu under the real forecast, where some buses had solved on their provisional rows.

**Why it cannot be mended.** Take two runs in which a bus's real forecast is lost. In one it equals the provisional rows, and in the other it has no load at all. No bus receives anything that differs, so both
commit the same setpoints, or neither does. Setpoints within 1% of the first run's optimum rest on a binding limit, which the second run passes. So the only safe answer is to fail both, and a publisher who sends no provisional rows gets just that.

**Test.** `provisional::known_issue_a_provisional_forecast_is_proved_in_place_of_the_real_one`, in the simulator's tests.
