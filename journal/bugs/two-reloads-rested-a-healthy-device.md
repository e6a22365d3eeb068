# Two reloads rested a healthy device

Found by the outside audit.

Finding 36 of the audit, in `storm 436704 fcm`. Two reloads, 3.5 s apart, came while a device was being given its setpoint. Every later commit left it out, for the 12 minutes that the run went on.

**Cause.** A reload replaces the driver, and answered its open requests as if their devices had been silent. So each write counted as refused, and two refusals rest a device for 30 minutes.

**Fix.** Such a request ends as `Failure::interruption`. Its writes stay in doubt, but the device is not blamed, and is read and written again at once, as after a write that ran out of time.

That widened an older hole. A device that had outstayed its timer still showed `lapsed` after it had been read as in force, if the next write was cut off, and a release was then confirmed unseen.
A reading that shows a setpoint now ends that state.

At first every third cut in a row still counted as a refusal, so enough reloads rested a device all the same. An interruption is now a cause of its own, which never counts.

**Tests.** `reloads_let_no_release_be_confirmed_unseen...` draws orders, outages and reloads at random. It found that last bug, and nothing else in 20,000 seeds. With it go
`a_device_is_not_rested_for_two_writes_that_reloads_have_cut_off` and `a_device_that_has_outstayed_its_timer_is_not_taken_for_released_after_a_cut_write`, of the supervisor. They do not run the daemon's reload.
`one_that_is_dead_or_refuses_is_left_out...` shows that reloads hide no real failure.

**Cost.** None is known.
