# A withdrawn forecast was published again

Found by a tester of the clients and connectors.

**Seen.** Hosts refused a forecast as being from the future, and `publish` withdrew it. The broker restarted while it waited for another host. `publish` reported the refusal, but the tree applied the session.

**Cause.** On each new connection every message was published and retained anew.

**Fix.** A message that was refused for that reason is withdrawn anew instead.

**Test.** `a_withdrawn_forecast_is_not_published_again_when_the_broker_restarts`.

**Cost.** None.

## A repeat that was under way

Found by a tester of the fixes to `publish` and the importers. Over links of 1.5 s, with the publisher's clock 12.5 s ahead, `publish` said that every host had refused the forecast, and the tree committed it.

**Cause.** A silent host's message is repeated every second, so a copy was under way before the refusal was back. The node had forgotten the first, and the copy was no longer too early.

**Fix.** A node answers the broker's copies of such a message with the same refusal for 20 s. It does so from the buses' answer on, so a slow disk makes no difference. Over HTTP no post is repeated while another is open.

**Cost.** If it was the hosts' clocks that were wrong, the same forecast is taken through the broker only once those 20 s are over. One with a new time of issue is taken at once.

**Test.** `through_a_broker_a_forecast_that_was_too_early_stays_refused_for_a_while`.
