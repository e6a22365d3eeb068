# A withdrawn forecast was published again

Found by a tester of the clients and connectors.

**Seen.** Hosts refused a forecast as being from the future, and `publish` withdrew it. The broker restarted while it waited for another host. `publish` reported the refusal, but the tree applied the session.

**Cause.** On each new connection every message was published and retained anew.

**Fix.** A message that was refused for that reason is withdrawn anew instead.

**Test.** `a_withdrawn_forecast_is_not_published_again_when_the_broker_restarts`.

**Cost.** None.
