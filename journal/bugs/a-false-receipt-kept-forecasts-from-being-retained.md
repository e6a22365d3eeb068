# A false receipt kept forecasts from being retained

Found by reading. Who did that was not recorded.

**Seen.** One host left a receipt for a forecast that nobody had published. `publish` then repeated its messages without having them retained, so an older forecast stayed at the broker for a host that was down.

**Cause.** `publish` gives way to a newer forecast, and took any host's word that there was one.

**Fix.** It also subscribes to the first host's forecasts, which only a publisher can write. A receipt counts only for a newer forecast that it has seen there.

**Test.** `a_false_receipt_does_not_keep_a_forecast_from_being_retained`.

**Cost.** The broker's `acl` lets the publisher read forecasts, so its password now also shows the retained loads. The publisher gets one host's messages back.
With an older `acl`, or a roster whose first host the newer publisher no longer has, it does not give way, and the one that repeats last wins.
