# A neighbour could close sessions of the future

Found by reading [the fix for A1](a-forecast-from-the-future-came-back.md). A neighbour's message waits while its session is in the future, but it names up to twelve other sessions, and those were believed.
A compromised bus could say that all sessions were closed, committed or released for. That spreads through the tree and only ever rises, so no session would commit again, even once the bus was replaced.

**Fix.** A message is malformed if any of them was issued over two minutes after its own session. An honest bus gets ahead of its own only by namesakes.

**Test.** `a_message_that_speaks_of_a_much_later_session_than_its_own_is_malformed` in the controller.
