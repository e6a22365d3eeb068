# A tap with a frozen indicator was stepped without end

No id: found by trying stuck and slow steppers on real daemons.

**How it showed.** A regulator moved, but its indicator did not. That commit was shown as void. The next three were proved for the old tap, one step from the true one. Every 30 minutes another step was due.

**Cause.** A step that does not show was taken for a jam, and tried again after each rest. For a real jam, each try also voids a commit.

**Fix.** After two such steps in a row, there is no more until the stepper has been seen to move.

**Left over.** Those one or two steps. Its registers cannot tell a frozen indicator from a jam, and failing every session for a jammed tap would cost more than it saves.

**What held.** Taps that travel for 6 s or 15 s, a jammed one, and capacitors that close at once or after 40 s: each commit was right or shown as void. So were three-phase inverters on unequal phases, with and without curves.

**Test.** `a_stepper_whose_steps_never_show_gets_two_until_it_is_seen_to_move`, in `crates/core/supervisor/tests/steps.rs`.
