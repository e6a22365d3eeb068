# Pauses lengthened a holdover

Who found it was not recorded.

A bug of the [fix for split networks](a-split-network-dropped-every-setpoint.md).

**How it showed.** A site was cut off with its devices, and its virtual machine was paused three times for 12 s, which is too short for the devices to revert. They still held session 1 when
their neighbours took session 2. Two such pauses did no harm.

**Cause.** The host counted its six minutes on a monotonic clock that stood still in each pause, while its successor's wait ran on.

**Fix.** Renewals are counted (`supervisor/src/holdover.rs`). A setpoint is renewed only while it is in force, so each renewal comes within one timer of the last, whatever the host's clocks show.
A device gets no more than fit into 495 s at that rate, and the successor waits 500 s. To make them last for six minutes, each is made when a fifth of the timer is left.

**What failed.** At first the holdover also ended by the wall clock. That left machines whose two clocks both stand still. A device's own count of the time left is optional in SunSpec, and model 123 has none.

**Cost.** The successor waits 500 s and not 368 s, so a site that is lost with its devices costs two five-minute sessions more often, but no more than two. Each second of holdover costs 1.4 s of that wait.
We kept the six minutes, since a shorter holdover drops setpoints that promise 3 keeps, while a longer wait only fails sessions safely.
Late renewals leave less room: in a holdover, a pause of 6 s can let a device revert, where it took 20 s. Devices that are slow or have short timers use their renewals up sooner.
A device that answers at once was held for 234 s with a timer of 4 s, for 349 s with 8 s, and for over 360 s with five timers from 9 to 24 s. Slow devices were not measured.
A tester of the core's promises found that long timers fall short too, if an ordinary renewal comes in the lease's last 5 s: 349 s with a timer of 60 s, 314 s with 120 s and 240 s with 240 s (`known_issue_a_long_revert_timer_can_end_a_holdover_early`).
That renewal must count as a whole timer, since the clocks may have stood still before it. A longer wait at every successor could make up for it, but one that has never heard of the long timer would not wait.
Taking off the time from the renewal before to the lease's last confirmation was tried. Over every second in which a split can begin, the shortest holdover rose from 307 to 383 s with a timer of 120 s, and from 238 to over 400 s with 240 s. With 300 s it stayed at 298 s.
It was not kept. That time is on the host's clock, which can jump ahead, and a former holder's late write can have restarted the timer meanwhile. So the count would no longer bound a holdover by the device's clock alone, and promise 2 rests on that.

**Why the fix stays.** The old bug was a wrong answer, and its price is only failed sessions and fallbacks. These are five simulated hosts with the default timer:

| renewals | the successor waits | adjacent buses held two sessions, after 3, 20 and 30 pauses of 12 s | a split kept the setpoints for | a dead site cost two sessions and not one, of ten times of death |
| --- | --- | --- | --- | --- |
| early, by the clock (the bug) | 368 s | for 8, 212 and 332 s | 382 s | 1 |
| early, and counted (tried) | 500 s | never | 142 s | 6 |
| late, and counted (chosen) | 500 s | never | 389 s | 6 |

**No rule has all three:** the six minutes, room for long pauses, and a short wait. To outlast a pause of *p* with a timer *T*, a host must renew every *T* − *p*, and so 360 / (*T* − *p*) times.
It cannot tell that run from one in which its clocks stand still for *p* before each renewal, and which lasts 360 *T* / (*T* − *p*). The successor must wait for that long: 450 s if *p* is 6 s, and 1,080 s if it is 20 s.
A longer `revert_s` gives more room, since the margin is a fifth of it.

One write that sets the timer to six minutes would need no renewals, and outlast a restart too. It was not built, because a host that has restarted cannot know whether it made that write.
So each ordinary restart with a device out of reach would fail sessions for six minutes, where it now fails none.

**Tests.** `pauses_do_not_lengthen_a_holdover_beyond_the_successor_s_wait`, `nor_do_pauses_that_no_clock_shows`, `nor_do_a_few_long_ones` and `a_renewal_that_is_read_after_a_pause...`. `known_issue_a_pause_of_less_than_the_revert_time...` and `known_issue_a_short_revert_timer...` show the cost.
