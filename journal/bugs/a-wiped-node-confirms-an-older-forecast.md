# A wiped node confirms an older forecast

Found by a tester of restarts. It is open.

**Seen.** A tree had applied session 2, and refused session 1 with 409. A host that had lost its disk, and had heard no neighbour yet, answered 200 to it.

**Cause.** A node confirms a forecast once it has saved it, and judges its age by the newest session that it knows. Its buses vote only after they have caught up, but the answer does not wait for that.

**What failed.** The node kept the forecast, but answered 503 while a bus had not caught up. That mended the case. But a new fleet looks the same, so its first forecast got 503 too, and four of the API's process tests failed.
A node would also confirm nothing for as long as a neighbour is down. And a standby runs no controllers, so it would have answered as before.
Answering 503 only to a forecast that is past its deadline has not been tried. It would miss one that a newer has followed within a minute.

**Test.** `known_issue_a_wiped_node_confirms_an_older_forecast_before_it_has_caught_up`.
