# An outcome lacked the marks of a waiting bus

Found by fault tests on real processes, with a record of what clients got.

**Seen.** A commit had a mark at a bus that waited for its silent inverter. `publish --outcome` named none.

**Cause.** In the last 50 s of a device's timer its bus was no buffer, and had not applied either, so it showed nothing. A bus that had not answered counted as one without marks.

**Fix.** A bus shows its part in a commit from when it knows that: as `applied`, `buffering` or `awaiting`. The outcome counts the buses whose marks it lacks.

**A failed attempt.** Showing a buffer's part for longer was not enough. A bus that votes within those 50 s is no buffer at all.

**Cost.** None.

**Test.** `a_bus_shows_its_part_in_a_commit_for_as_long_as_it_waits_to_apply_that`, `a_bus_shows_its_part_in_a_commit_throughout_the_changeover`.
