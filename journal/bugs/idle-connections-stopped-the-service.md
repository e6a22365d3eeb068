# Idle connections stopped the service

Found by tests of the service on real processes.

**Seen.** 1,100 connections that sent nothing took all of the service's files.

**Cause.** Its listener had no bound and no time limit.

**Fix.** It uses the node's listener.

**Cost.** None.

**Test.** `a_client_without_the_token_gets_no_power_and_keeps_no_idle_connection`.
