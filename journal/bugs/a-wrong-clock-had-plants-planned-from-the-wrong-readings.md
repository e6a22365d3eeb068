# A wrong clock had plants planned from the wrong readings

Found by a tester of the clients and connectors, and for a clock that is behind by the tester of the first fix.

**Seen.** One host's wall clock was 120 s ahead. `publish --history` planned its plant for 5 kW, although that had given 26 kW for 100 s. The commit left it uncapped, 0.033 pu over the limit.
With a clock 29 minutes behind, the plan rested on the last minute alone, and did the same.

**Cause.** A history is stamped by its host's wall clock, and `publish` takes the rows of the 30 minutes before the time of issue.

**Fix.** A host whose answer is dated over 15 s from the publisher's clock counts as giving no history, so its plants keep the clear sky.
A table for `--readings` has no such date, so a plant with a reading from over 15 s in the future keeps the clear sky too.

**What failed.** Looking for rows from the future sees only a clock that is ahead. The HTTP server's own date never goes back, so a host was still refused after its clock had been set, as the next tester found. The history now dates itself.

**Tests.** `the_history_of_a_host_with_a_wrong_clock_is_not_used`, `a_history_is_used_again_once_its_hosts_clock_has_been_set` and `a_plant_with_a_reading_from_the_future_keeps_the_clear_sky`.

**Cost.** Such a host's plants are planned for a clear sky until its clock is set. For half an hour after that, its plan rests on fewer readings, as after an outage.
