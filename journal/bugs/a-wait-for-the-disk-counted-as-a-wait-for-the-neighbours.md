# A wait for the disk counted as a wait for the neighbours

Found by the sweep, in seed 88003883 with standbys.

After two minutes with full disks, each controller logged `in_doubt` at the instant of its start, as one that has been out of touch for a minute. It had not asked any neighbour yet.

**Cause.** A host dates a controller's boot from when it began to wait for its disk. The minute of patience for the sessions on that disk ran from then.

**Fix.** It runs from when the controller first looks at the session.

**Cost.** A bus that really is out of touch logs its doubt later by the wait for its disk.

**Test.** `kept::a_bus_that_has_waited_for_its_disk_still_waits_for_its_neighbours` in the simulator.
