# The service showed powers without a token

Found by tests of the service on real processes.

**Seen.** `GET /v1/sessions` gave anybody a line's power and the room to its limit.

**Cause.** Only posts were checked.

**Fix.** Powers and reasons need the token. Outcomes and causes stay open.

**Cost.** A reader of those must send the token.

**Test.** `a_client_without_the_token_gets_no_power_and_keeps_no_idle_connection`.
