# A feeder with ZIP loads could not be published

Found by a tester of the clients and connectors.

**Seen.** A feeder from OpenDSS had nine load rows at each of 150 buses. The node refused the case's own forecast with "length limit exceeded", so no session ever began.

**Cause.** The limit on a body counted one row for each bus, also if it had phases.

**Fix.** A bus with phases has 8 KiB more. `publish` knows the limit, and refuses a table that needs more before it sends anything, and says what to do.

**Test.** `a_bus_with_phases_takes_many_load_rows_and_too_many_are_refused_before_any_is_sent`.

**Cost.** A client with the token can make a node of unbalanced buses read up to 17 times as much.
