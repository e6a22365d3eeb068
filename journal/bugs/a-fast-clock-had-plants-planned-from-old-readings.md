# A fast clock had plants planned from old readings

Found by a tester of the clients and connectors.

**Seen.** One host's wall clock was 120 s ahead. `publish --history` planned its plant for 5 kW, although that had given 26 kW for 100 s. The commit left it uncapped, 0.033 pu over the limit.

**Cause.** A history is stamped by its host's wall clock, and `publish` dropped the rows from after the time of issue. Those were the newest.

**Fix.** A plant with a reading from over 15 s after the publisher's present keeps the clear sky. Readings between the time of issue and the present are still dropped, so that a forecast can be published again.

**Test.** `a_plant_with_a_reading_from_the_future_keeps_the_clear_sky`.

**Cost.** Such a host's plants are planned for a clear sky until its clock is set. A clock that is less far ahead still hides up to the last 15 s of readings.
