# A hostile broker could fill the log

This has no id. It was found by playing a hostile broker to a real node. Who did that was not recorded.

**Seen.** 200,000 messages of two bytes made 26 MB of log, which can be on the store's disk. Oversize and deeply nested messages, unasked acknowledgements, random bytes and 5,000 forecasts with absurd values did no harm.

**Cause.** Each bad message was logged.

**Fix.** A run of them is logged ever more rarely, until a forecast is taken. The log was then 3 kB after the same messages.

**Test.** `a_flood_of_bad_messages_from_the_broker_does_not_fill_the_log`.
