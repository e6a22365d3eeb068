# A refused table replaced the retained one

Found by a tester of the clients and connectors.

**Seen.** One host was away. The session was published again through the broker, with its first time of issue but a corrected table. The other hosts refused that, and `publish` ended with "0 of 3 hosts have the forecast".
The host came back and took the second table. The tree committed on rows of both, 0.014 pu over its limit under the first.

**Cause.** `publish` gave way only to a retained forecast with a later time, and overwrote one with the same.

**Fix.** With `--issued-unix-s`, it first reads what is retained for every host. If any has the same session and time but other rows or prices, it sends nothing. The first copy then still reaches the host.
Withdrawing the second after a refusal would lose the first too, needs a host that is up and whose rows differ, and would let one lying host have the others' forecasts withdrawn.

**Test.** `a_repeat_with_another_table_leaves_the_first_retained`.

**Cost.** With that option the publisher reads every retained forecast, and gets its own messages back. A table that every host has refused cannot be corrected under the same time of issue.

**What this does not cover.** Over HTTP, or if the broker has lost the first copy, a host that never had it takes the second, and `publish` reports the others' refusals. No host sees another's rows, so the client must repeat the same table, as the manual says.
A repeat with `--history` can differ by itself, since a host that was silent now gives its readings. Each plant's row is then still one of two plans for the same table.
To ask the hosts first would not do, since the one with the first copy may be away by then. Only a digest of the whole table, compared in the vote, would. That was not tried: every client would have to compute it, and one that gives each host only its own rows has no whole table.
The test is `known_issue_over_http_a_repeat_with_another_table_is_mixed_with_the_first`.
