# `publish` counted on a standby without the forecast

Found by a tester of the clients and connectors.

**Seen.** A host was dead, and its standby's own buses were switched out. A post to the standby took 1.2 s. `publish` said that it stood in and ended with 0, but neither had the forecast, and the session failed.

**Cause.** A host without supply is given one second, even if it runs another's buses. A host counted as covered by the standby's status alone.

**Fix.** Once a standby says that it stands in, it is posted its forecast again, and only its answer covers the host. Through a broker, the word of standing in has always come with the receipt.

**Test.** `over_http_a_standby_that_stands_in_is_waited_for_although_its_own_buses_have_no_supply`.

**Cost.** One more post for each covered host.
