# A timer that was found was taken for the node's own

Found by a tester of the core.

**How it showed.** After `revert_s` was raised from 30 to 180 and the nodes were restarted, every device fell back 30 s later, with no fault.
After it was lowered from 180, a device that was lost in the first seconds held session 1 for two minutes beside buses that applied session 2.

**Cause.** A restarted node renews the timer that it finds, until it has marked the device. But it timed the next renewal, and the wait for a lost device, by its own `revert_s`.

**Fix.** The next renewal comes within a third of the timer that was started. A lost device is waited out by the longest timer under which it has been found with a setpoint since its last release.
The bus keeps that across a reload or a lost lease, which had made it forget, as the tester of the fix found (`a_longer_timer_that_was_found_outlasts_a_reload`).
That tester's split still failed, since a standby took over, and had never read the device. So a host now tells its group of such a timer as of its own (`hosts::and_a_takeover`).

**Cost.** After a lowering, the first changeover can still wait as long as before, at every bus of that host's groups. So can one for a device that something else has left in force with a long timer.

**Tests.** `a_restart_with_a_longer_timer_renews_the_shorter_one_in_time` and `a_restart_with_a_shorter_timer_waits_out_the_longer_one_that_it_has_found`.

**What is left.** The next tester found that a locked device which another system has left in force for an hour makes every lost device in its host's groups be waited out for that hour (`known_issue_another_system_s_timer...`).
Counting only the timers of whole setpoints was built and undone. A node's own setpoint is not whole after a new `fallback_kw`, which broke promise 2 again, and a foreign one that was lost left a feeder at 1.103 pu.
