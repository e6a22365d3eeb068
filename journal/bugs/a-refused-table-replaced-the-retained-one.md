# A refused table replaced the retained one

Found by a tester of the clients and connectors.

**Seen.** One host was away. The session was published again through the broker, with its first time of issue but a corrected table. The other hosts refused that, and `publish` ended with "0 of 3 hosts have the forecast".
The host came back and took the second table. The tree committed on rows of both, 0.014 pu over its limit under the first.

**Cause.** `publish` gave way only to a retained forecast with a later time, and overwrote one with the same.

**Fix.** With `--issued-unix-s`, it first reads what is retained for every host. If any has the same session and time but other rows or prices, it sends nothing. The first copy then still reaches the host.
Withdrawing the second after a refusal would lose the first too, needs a host that is up and whose rows differ, and would let one lying host have the others' forecasts withdrawn.

**Test.** `a_repeat_with_another_table_leaves_the_first_retained`.

**Cost.** With that option the publisher reads every retained forecast, and gets its own messages back. A table that every host has refused cannot be corrected under the same time of issue.

## Over HTTP

**Fix.** With an `--issued-unix-s` that is at least a second old, `publish` first reads each host's status, and posts to those that have the session. If one refuses, no further host of its trees is sent the forecast.
If none does, their rows are the same in both tables, so nothing is mixed. A host that lies can hold back a repeat only from the hosts that share a tree with it.

**Test.** `over_http_a_repeat_with_another_table_does_not_reach_a_host_that_lacks_the_first`.

**Cost.** A silent host delays such a repeat by 2 s, and one that gives its status and then falls silent by 6 s. After a change, a repeat names other trees, so it is refused and held back too: with standbys, also from a tree that was not changed. So is a repeat whose `--readings` have grown.
The tester of the fix found both, and that tables are still mixed if the time of issue lies ahead, since the repeat is then taken for a first copy.

## What is left

If the hosts with the first copy do not answer in that time, or the broker has lost it, a host that never had it takes the second. So it does from a client of one's own. No host sees another's rows, so the client must repeat the same table, as the manual says.
A repeat with `--history` can differ by itself, since a host that was silent now gives its readings. It asks nobody first, or such a session would fail. Each plant's row is then still one of two plans for the same table.

Only a digest of the whole table, compared in the vote, would cover the rest. That was thought through, and not built:

- It cannot join the digest that votes already carry, which must be equal. A client that gives each host only its own rows has no whole table and would send none, so its repeat of what `publish` has sent would fail a right session.
- So a missing digest must match any. That takes a further field in every vote, merged along the tree, and one in the saved forecast, the saved vote and the announcement from which a provisional forecast takes its prices.
- Comparing it only between neighbours proves nothing, since a vote does not wait for their announcements.

## What replaced all this

Both guards are gone. [The publisher remembers what it sent, and a forecast names its table](../publisher-memory.md). A client without a whole table can send any token, which removes the first objection above.
