# The outlook was read in UTC

Found by tests of the service on real processes.

**Seen.** Ten hours east of UTC, a car that was due in 12 minutes drew nothing.

**Cause.** The time library was built without the system's zone, and fell back on UTC in silence.

**Fix.** It has that feature. The service logs its offset as it starts, or warns that it has found no zone.

**Cost.** A case whose hours were shifted to make up for this must be shifted back, or run with `TZ=UTC`.

**Test.** `a_car_is_due_by_local_time_and_gets_its_power_without_an_outlook_too`.
