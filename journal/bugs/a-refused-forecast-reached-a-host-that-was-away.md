# A refused forecast reached a host that was away

Found by fault tests with a real broker.

**Seen.** Three hosts refused a forecast as early. The fourth got it from the broker 30 s later, and began its session.

**Cause.** Only the message of a host that had refused it was withdrawn.

**Fix.** Once most of the hosts have refused it as early, and none has taken it, the others' messages are withdrawn too. Fewer do not count, since a host may lie.

**Cost.** None.

**Test.** `a_forecast_that_is_refused_as_early_is_not_kept_for_a_host_that_is_away`.
