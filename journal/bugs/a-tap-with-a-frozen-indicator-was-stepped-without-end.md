# A tap with a frozen indicator was stepped without end

No id: found by trying stuck and slow steppers on real daemons. Who did that was not recorded. What is left open below for a restart has since been mended by [saving each step](../device-record.md#steppers).

**How it showed.** A regulator moved, but its indicator did not. That commit was shown as void. The next three were proved for the old tap, one step from the true one, and nothing said so. Every 30 minutes another step was due.

**Cause.** A step that does not show was taken for a jam, and tried again after each rest. For a real jam, each try also voids a commit.

**Fix.** After an accepted step that does not show, the stepper gets no other until it is seen to move, and its bus shows `proof_void`. The controller saves that, and takes the step out of the order that a restart repeats.
A step that got no answer may only have been lost, so it is repeated twice before it counts, and the bus does not vote meanwhile. A refused one leaves the position known.

That still left sessions one tap wrong for good, and one more after each lost disk. A jam and a frozen indicator give the same registers, but one *step back* puts both at the position that is shown.
The next commit is proved there, and sends it. A bus that has forgotten its doubt tries another step and takes that back too, so nothing adds up.
If the step back shows, the first step was only dropped or blocked, and the stepper is sent to its position again. The doubt stays, or a limit switch would void a commit after each rest.

**The step back brought bugs of its own.** These are the wrong commits among twelve sessions, five minutes apart, after one step up. In brackets are those that were shown as sound meanwhile.

| the stepper | without a step back | with it, at first | now |
| --- | --- | --- | --- |
| has a frozen indicator | 11 | 0 | 0 |
| is jammed, frees itself, is at the end of its travel, or takes 15 s | 1 | 1 | 1 |
| takes 450 s | 2 | 3 (1) | 2, and one session fails |
| has an indicator that lags by 450 s | 1 | 1 (1) | 0, and one session fails |
| drops the step, and the return from the step back is lost or meets a reload | 1 | 2 | 1 |
| moves only one way | 1 | 2 | 2 |

A first step that showed late ended the doubt, although the step back was still to come. The bus now waits for that, and after a restart its doubt outlasts one step.
A return that gets no answer is repeated, and a repeated order no longer ends it. And a regulator at `lowest` was stepped below that, so now it gets no step back.
A review found that a step that showed after more than 15 minutes was taken for a move by hand. Its step back was not waited for, and one commit was wrong and shown as sound.
That bound is gone, since no time tells the two apart (`the_step_back_is_waited_for_however_late...`).

**Left open.** A step back must be sent at most once, and only the supervisor that sent the step knows that it has not been. So none follows a restart in between, nor a step without an answer.
A control that has come to move only one way gives the same registers as a frozen indicator until the step back, and needs none. It ends a tap further off, which voids one more commit. Later ones are proved where it stands.
That is the lesser harm, since the frozen one made every later commit wrong. A meter cannot settle it: few buses have one, and the inverters move the voltage at the same moment.
At the end of the range the same two runs need different actions, and there the operator's limit counts for more, so a frozen indicator stays wrong.
A new supervisor cannot tell a step that is still to show after `write_delay_s` from one that was never sent, and repeats it. If the step shows just then, the order for the doubted position undoes it. With an indicator that lags by 15 s, 1 of 170 times of restart led to a wrong commit that was shown as sound, with or without the step back.
With a lag of 450 s, which keeps a step back under way for longer, 1 did if the stepper was read before the order was repeated, and 23 if not. Without the step back none did.
A bus that loses its disk, or is changed, cannot tell a jammed stepper from one that was never stepped, so it voids one more commit.

**What failed.** Not voting while the position is in doubt. It was built, and undone, because it keeps in force the very commit that the jam has made void. On real daemons, after a step down that does not show:

| | jammed | frozen indicator |
| --- | --- | --- |
| no votes | every session fails, 0.007 pu over the limit for good | every session fails, at the limit |
| the position shown | the next session cures that | one tap off, 0.006 pu inside the limit |

**Cost.** A control that drops one accepted step stays where it is until someone moves it, after two more steps. For those seconds it is a tap away from its order, which the search in `steps.rs` had to be allowed:
once, for a later session, from the supervisor whose step was accepted, and with the return before the order is confirmed. A move by hand can look like the late first step, and then stops the bus's votes for as long as the step back came after the step. That is one session, unless those between them had failed.

**What held.** Taps that travel for 6 s or 15 s, a jammed one, and capacitors that close at once or after 40 s: each commit was right or shown as void. So were three-phase inverters on unequal phases, with and without curves.

**Tests.** `one_step_back_puts_a_stepper...` and those around it in `crates/core/supervisor/tests/steps.rs`, those in `defects.rs` beside it, `one_that_does_not_move...` and `those_with_frozen_indicators...` on a real node, and those in `crates/core/controller/src/devices.rs`. Five are known issues.

**Doubting after an empty disk failed too** ("Doubt every stepper of which no record is left", since reverted). An empty disk is also a first start, and a doubted stepper gets no step until it is seen to move.
So no stepper of a new fleet ever moved, every commit was void, and 9 of the 11 tests in `steps.rs` failed. A test step at each such start would show a frozen indicator, but not how far off the tap is, and it would move a healthy tap outside any proof.
