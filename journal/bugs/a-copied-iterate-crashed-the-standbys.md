# A copied iterate crashed the standbys

Found by tests with one faulty host. It copied iterates with some numbers set to 1e300, and was switched off. Each standby aborted as it took over, and again after every restart.

**Cause.** A saved solver was checked only for its shape, and the record was on the standby's disk before it was used. A standby also took iterates where no honest holder sends any.

**Fix.** A solver with a NaN or an absurd number is unreadable, so its bus starts cold. A host takes copied iterates only if it would send them.
Letting infinities pass left 3 of the 300 seeds below. Taking the least power in such a step hid that, and any other setpoint out of range. Only the age of a cold start may be that great now, and the step asserts its range again.

**Elsewhere.** A search that spoils every copied record and runs the takeover found a second crash: a vote with fewer setpoints than the bus has devices.
A saved vote counts as damaged unless it fits its slot, and the bus's devices and their ratings.

**Test.** `false_records::no_false_record_stops_a_home_or_its_standby`, in which 23 of 300 seeds crashed.
