# A late session paid for room that it declared

**Found.** By testing on real processes, after room had begun to follow [the exact swings](room-was-credited-by-the-linear-circuit.md). With a silent inverter behind a limit on export, a session failed as `unproved`.
Release 0.3.0 commits it, with a proved gap of 0.9%. It was now 1.3%.

**Cause.** The room was dear, and the gap had always been near 1%. From 35 s on, each limit that nearly binds declares the proof's whole allowance. But it went on keeping room for that too, which costs up to 0.65%.

**What failed.** Undoing the exact swings, the new allowances and the balanced shortfall, alone or together, left 1.1% or more.

**Fix.** At the greatest shortfall, a balanced bus keeps room only for the swings themselves. Of 42 balanced cases with a silent device, four more commit, and none fewer.

**Cost.** Such a session commits after about 35 s, where 0.3.0 took 12 s, and declares greater excesses.

**Open.** An unbalanced iterate is left alone, since a change so late unsettles it. That was not tried. One unbalanced case fails as `unproved` that commits with the linear swings.

**Tests.** `room::a_late_session_keeps_no_room_for_the_allowance_that_it_declares` and `room::known_issue_dear_room_can_leave_an_unbalanced_session_unproved`.
