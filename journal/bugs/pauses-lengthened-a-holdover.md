# Pauses lengthened a holdover

A bug of the [fix for split networks](a-split-network-dropped-every-setpoint.md).

**How it showed.** A site was cut off with its devices, and its virtual machine was paused three times for 12 s, which is too short for the devices to revert. They still held session 1 when
their neighbours took session 2. Two such pauses did no harm.

**Cause.** The host counted its six minutes on a monotonic clock that stood still in each pause, while its successor's wait ran on.

**Fix.** A holdover also ends after six minutes by the machine's own wall clock, which is looked at as soon as it shows a pause.
They count from the last renewal that was asked for since a pause. At first any renewal did, so a grant that waited out a pause of 70 s in the queue still broke promise 2, with a revert time of 120 s.

**Cost.** A wall clock that is set forward during a split ends the holdover that much sooner.

**What remains.** If the wall clock stands still too, and nothing sets it, the host has no clock that shows the pauses, and nobody to ask. Counting renewals would bound the time, at 30 s for each of 36.
But then every site that is lost with its devices would stop its tree for 18 minutes. A device's own count of the time left could show the pauses, but SunSpec makes that optional, and we did not try it.

**Tests.** `pauses_do_not_lengthen_a_holdover`, `a_renewal_that_is_read_after_a_pause...` and `known_issue_pauses_that_no_clock_shows_lengthen_a_holdover`.
