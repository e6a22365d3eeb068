# A tap with a frozen indicator was stepped without end

No id: found by trying stuck and slow steppers on real daemons.

**How it showed.** A regulator moved, but its indicator did not. That commit was shown as void. The next three were proved for the old tap, one step from the true one, and nothing said so. Every 30 minutes another step was due.

**Cause.** A step that does not show was taken for a jam, and tried again after each rest. For a real jam, each try also voids a commit.

**Fix.** After an accepted step that does not show, the stepper gets no other until it is seen to move, and its bus shows `proof_void`. The controller saves that, and takes the step out of the order that a restart repeats.
A step that got no answer may only have been lost, so it is repeated twice before it counts, and the bus does not vote meanwhile. A refused one leaves the position known.

**Left open.** Sessions still use the position that is shown. A jam and a frozen indicator give the same registers, and where both ends of the band bind, no setpoints suit both.
A bus that loses its disk cannot tell such a stepper from one that was never stepped, so it tries one more step. So does one that is changed.

**What failed.** Not voting while the position is in doubt. It was built, and undone, because it keeps in force the very commit that the jam has made void. On real daemons, after a step down that does not show:

| | jammed | frozen indicator |
| --- | --- | --- |
| no votes | every session fails, 0.007 pu over the limit for good | every session fails, at the limit |
| the position shown | the next session cures that | one tap off, 0.006 pu inside the limit |

A step back would put both at the position shown. But a control that only blocks one direction would then move a tap that no session has proved, so that was not built.

**Cost.** A control that drops one accepted step stays where it is until someone moves it.

**What held.** Taps that travel for 6 s or 15 s, a jammed one, and capacitors that close at once or after 40 s: each commit was right or shown as void. So were three-phase inverters on unequal phases, with and without curves.

**Tests.** `a_frozen_indicator_is_doubted` and `a_stepper_whose_step_does_not_show...`, in `crates/core/supervisor/tests/steps.rs`, `one_that_does_not_move...` on a real node, and those in `crates/core/controller/src/devices.rs`, two of which are known issues.
