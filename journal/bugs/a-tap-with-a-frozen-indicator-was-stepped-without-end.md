# A tap with a frozen indicator was stepped without end

No id: found by trying stuck and slow steppers on real daemons.

**How it showed.** A regulator moved, but its indicator did not. That commit was shown as void. The next three were proved for the old tap, one step from the true one. Every 30 minutes another step was due.

**Cause.** A step that does not show was taken for a jam, and tried again after each rest. For a real jam, each try also voids a commit.

**Fix.** At first there were no more steps after two, but sessions went on for a position that could be two taps off. No register tells a frozen indicator from a jam, so now an accepted step that does not show makes the position unknown,
and the bus does not vote until the stepper is seen to move. The controller saves that, and takes the step out of the order that a restart repeats.
A step that got no answer may only have been lost, so it is repeated twice before it counts, and the bus does not vote meanwhile. A refused one leaves the position known.

**Cost.** A jammed tap fails its tree's sessions until someone moves it or takes it out of the case, and the void commit stays in force meanwhile: 0.006 pu over a limit in the trial, which the next session used to cure. A bus that loses its disk forgets the doubt, and finds it again with its next step.
With steppers and standbys, 250 sweep seeds applied 846 sessions on time, for 849 before. Without standbys the totals are the same.

**What held.** Taps that travel for 6 s or 15 s, a jammed one, and capacitors that close at once or after 40 s: each commit was right or shown as void. So were three-phase inverters on unequal phases, with and without curves.

**Tests.** `a_frozen_indicator_is_not_believed` and `a_stepper_whose_step_does_not_show...`, in `crates/core/supervisor/tests/steps.rs`, and `a_doubted_position_outlasts_a_restart...` in the controller.
