# An expired certificate was reported as silence

Found by tests of the tools on real processes.

**Seen.** `publish` said only "did not answer".

**Cause.** The error of each attempt was dropped.

**Fix.** `publish` and the service give it.

**Cost.** None.

**Test.** `over_http_each_host_gets_its_rows_and_those_that_it_stands_by_for`.
