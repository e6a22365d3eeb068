# The publisher's memory, and the edition

`publish` saves each session before it sends it, and every forecast names its table. The edition is what keeps two tables out of one commit. The memory keeps that from costing sessions, and keeps the readings of a host that dies.

## The problem

Three known issues had one cause: nothing remembered what had been sent.

- Two tables under one number and time of issue were mixed in one commit, since no host sees another's rows.
- A retry read the clock anew, and a bus that had lost its disk then reported as failed a number that its tree had applied.
- After a takeover, `--history` planned a dead host's plants for a clear sky.

Two guards had been added, one for each transport: asking the hosts that had the session, and comparing with what the broker retained. [Each had holes](bugs/a-refused-table-replaced-the-retained-one.md). Both are deleted.

## The edition

It is a token in the API, which the node hashes to 64 bits. It joins `SessionHeader`, which every vote's digest covers, so votes do not grow. A bus on a provisional forecast takes it from its neighbours.

| question | chosen | set aside, without building it |
| --- | --- | --- |
| Is it required? | [Yes, of a client that posts part of a tree.](bugs/two-tables-without-an-edition-were-mixed.md) | It was optional at first, to keep existing clients, whose tables could then be mixed. |
| Does none match any? | No. A session that is sent partly by `publish` and partly by another client fails, with its cause. | That needs a field in every vote, merged along the tree, and leaves the mixing open to exactly the clients that cause it. |
| Where is it saved? | In the forecast's record and the header. | In `Forecast`, as the jump factor is. The solver's saved state holds that, and would have changed for a value that it never reads. |

By itself it turns the mixed commit into a failure with `different_tables`: `two_tables_from_publishers_that_share_no_memory_are_not_mixed`.

## The memory

One SQLite file holds an hour of sessions. A transaction decides which of two publishers issues a session, and the other sends the first one's forecast. No lock is held while histories are fetched or hosts are posted to, so a publisher that hangs there holds up no other.
The whole planned table is saved, and not each host's body. Cutting it again gives the same bytes while the roster is the same, and standbys' copies do not multiply the file.

**How long a number is held.** The plan was an hour. But a number that comes again after 60 s is a new session to the hosts, and the promise that a mistyped number costs no later session rests on that: whoever types 9 for 8 publishes the real 9 five minutes later.
So a bare number is held for as long as the hosts would refuse it, by the same function. A number with its time of issue is held for the hour.

**A forecast that reached nobody frees its number.** Otherwise someone who starts the hosts after a first try would repeat a time of issue from before their start, which is never committed. A publisher that dies while sending leaves the number held.

**A memory that fails is passed over,** with a warning, since the edition alone is safe. Only a folder that was named with `--memory` and cannot be opened is an error.

## The sun after a takeover

Saved readings alone do not mend it. The dead host's last minutes are lost, and sun in those is what [once broke a limit](bugs/a-plant-was-planned-from-a-standbys-last-minute.md). So such a plant is planned for the sun that is known, and *capped* there. Then neither a dark day nor returning sun is far from the proof.

A plant at its cap is normally planned for a clear sky, so this cap would have brought the clear sky back one session later. Two things prevent that:

- The cap is 4% of the plant above its known sun, which is twice the slack within which a plant counts as held.
- The memory keeps these caps. Reaching one doubles it, and the plant stays capped until no such reading is left in the 30 minutes.

In the test, a plant of 40 kW with 3 kW of sun is planned for 4.6 kW, where it was planned for 40. The cost is curtailment while the cap doubles. Neither that nor the effect on voltages was measured on a network.

**A plant with no reading at all** gets the same cap, 4% above the most that it gave while released, or above nothing. Its `p_kw` stays at the clear sky and only `p_max_kw` falls.
The first idea was to lower both, as for the others. But the likeliest reason for no reading is that the plant is out of reach, and a session proves such a plant from 0 to its `p_kw`.
A plant that follows a setpoint without measuring keeps the clear sky, since no reading would ever raise its cap. The roster now lists the solar plants, because a table does not say which they are.

Of each plant, the highest reading in each five minutes is kept. The user's own `--readings` are not, so a corrected file leaves no trace of the wrong one.

## Clients that send no edition

**A retry with a new time: mended.** Neighbours tell a restarted bus only of the newest commit, so it could not know that the one before had its number.
It now reports doubt, and not failure, for a number up to 60 below that of a commit of the last minute which its disk lacked.
The first rule took any lower number after any restart. Two seeds of the short sweep and a kept failure then showed needless doubt after a mistyped number. Sending the last minute's commits to a restarted neighbour would also cover numbers that go down and up again, but needs a list in every recovery reply. That was not built.

**Two tables under one number and time: tried, and it cannot be mended.** The only evidence is a post with other rows at a host that has the first table.
In "Try failing a session whose forecast comes in two versions", such a bus changes its edition, and so commits only with others that have seen both. One bus of six has the first table, and each takes that part in turn:

| the second table | mixed commits before | with the attempt |
| --- | --- | --- |
| reaches all buses at once | 6 of 6 | 0 |
| reaches all, 5 s later | 6 | 2 |
| misses the bus that has the first | 6 | 6 |

It also breaks a promise that clients rely on: a refused post changes nothing (`a_bad_forecast_is_refused_and_leaves_no_trace` fails).
No rule can do better. Let host A get table 1 and refuse table 2, and let B then get its rows. If those are of table 1 the session must commit, and if of table 2 it must not, yet no host can tell which.
So the attempt was reverted, and such a client is refused.
