# `hosting` took a skipped session for a success

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** A load overloaded a side line by 3%, and the study promised 995 MVA behind a line of 2. With nine of twelve sessions skipped, it reported 3% curtailed where 11% was.

**Cause.** A session without a solution in the dark counted as curtailing nothing, at any size.

**Fix.** Such a session would fail, so it is judged as one without control, and `limit` says why. Dropping it was rejected, since it may be the one that binds. Each optimum is also put through the power flow.

**Test.** `a_session_that_has_no_solution_hosts_no_more_than_without_control`.
