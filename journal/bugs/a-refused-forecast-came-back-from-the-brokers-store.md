# A refused forecast came back from the broker's store

Found by the outside audit's `left_retained`.

**Seen.** Every host refused a forecast that was dated 40 s ahead, and its client left it retained. The hosts connected again when its time was near, and committed it.

**Cause.** The refusal was kept for 20 s, and only in memory. The broker hands a retained message to every new connection.

**Fix.** The refusal is saved before the receipt is sent, and stands for good against a message that has the *retain* flag, which the broker sets only on what comes from its store. A message that the client publishes again is a new request, as a new post is over HTTP.

**Set aside.** Refusing that time of issue for good would also refuse a client that sends a forecast early, is told so, and sends it again on time. A host cannot withdraw the message, since it may write to no forecast's topic.

**Left.** A host that has lost its disk takes the message. Its tree commits it only if no host has kept the refusal.

**Test.** `a_refused_forecast_that_its_client_leaves_retained_stays_refused_after_a_restart`.
