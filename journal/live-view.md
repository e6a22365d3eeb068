# The live view

## The problem
An operator had `status`, which prints a row for each node, and Prometheus metrics. Neither shows *where* in the network a session is
held up, and with 100 hosts one dead host appears in dozens of rows. The report has the map, but only after a run, and only from a
test bench's logbooks. We wanted the same map for a running fleet, with no way for it to affect a setpoint.

## Where the data comes from
| option | why it was or was not chosen |
| --- | --- |
| **A separate program asks each node's existing HTTP API** | Chosen. The daemon did not change by one line, and the program needs no secret. |
| The nodes push their state, or pass it along the tree | The daemon would get a new outgoing path, and the data would compete with votes on the links. Passing it along the tree also fails just when a link is cut, which is when it is wanted. |
| The browser asks the nodes | Each open page would multiply the load on the nodes, and each node would have to allow requests from other origins. |
| Prometheus and Grafana | They remain the tool for history and alerts. They do not have the tree, so they cannot draw the map. |

Only the first was built, so the others have no numbers.

Each host has a task of its own. Asking all hosts in rounds, as `status` does, would make every round wait 5 s for one frozen host.
The browser fetches a whole summary twice a second. That is 130 to 190 kB for 12,000 buses on 100 hosts, and 1.6 MB on 12,000 hosts. It normally
crosses only loopback, so we did not build differences or a push channel, and a page that reconnects needs no special code.

## Not showing old news as new
The answers have different ages, and some hosts give none. These rules follow from that.

- When a question fails, the host's last answer is dropped. Otherwise a frozen host's buses would stay green for ever.
- A bus that is `applied` in session 7 while another has heard of session 8 is shown as "not yet in this session".
- During a takeover two hosts may report one bus. The answer to the later question wins, unless that controller is `displaced`.
- The number of failures that a shard bears comes from its holder. A standby that is cut off hears nobody and would say 0.
- The page fades when it loses the server, and reloads when the server has restarted, since that may have another case.

## Speed
`generate --provisional` made 12,000 buses, and `run --processes 100 --failover --period-s 70` ran three sessions. 5% of the devices were out of
reach, 1% of the buses got no forecast for session 2, and two hosts were killed 5 s into it. Headless Chromium, with no GPU, recorded the time between
its frames for 235 s. The build was the dev profile, and the machine's 32 cores had a load average of 35 to 260 from this and other work.

| | median | 99th percentile | worst |
| --- | --- | --- | --- |
| time between frames, of 13,520 | 16.7 ms | 44 ms | 119 ms |
| script time to show one summary, of 448 | 11 ms | 42 ms | 89 ms |

The page opened in 0.4 s, and 92 frames took over 50 ms. `watch` used 0.13 cores and 76 MB. The report's plain canvas drawing was thus fast enough, and we
did not try WebGL. A node answered `/v1/buses` with 89 kB in 0.9 ms in the median, and 3.4 ms at worst of 20.

We have not watched 12,000 *answering* hosts. With 12,000 addresses that all refuse the connection, the 99th percentile was 39 ms.

## Does watching cost sessions?
In that run, sessions 1 and 3 failed, while the simulator applies all three. So we ran it again without `watch`, and then twice at the same time, once with
and once without, so that both met the same load. These are all the runs that we made.

| run | watched | session 1 | session 2 | session 3 |
| --- | --- | --- | --- | --- |
| first | yes | failed | 52.5 s | failed |
| second | no | failed | 47.4 s | 45.0 s |
| side by side | no | failed | failed | failed |
| side by side | yes | failed | failed | 46.6 s |

Sessions fail with and without it. The nodes ran at a lowered priority and got 1.7 to 2.8 cores between them, so we take the overloaded machine to be the cause.
Four noisy runs cannot rule out a small effect, and the comparison should be repeated on an idle machine.

## What we got wrong
- **The first demo killed the host of the tree's centre,** as the most striking failure. The standby took over, but that session was lost, which is
  [a known cost](failover.md) of losing the centre after the buses around it have voted. The demo now kills another host, and its second session took 8.7 s.
- **Hosts that could bear no further failure were listed as problems.** In a fleet of four, one dead host then put all four in the list. That is a consequence
  and not a cause, so it is now shown only in the table of hosts.
- **The first twelve problems had their names on the map.** With 450 devices out of reach, all twelve lay on one feeder and could not be read. Now a kind of
  problem is named only while there are at most six of it.
- **A committed session still showed "the cost is not proved",** from the buses that had not yet heard of the commit.

## The report
**Coordinates** are in a file of their own, `coordinates.csv`, and not in further columns of `buses.csv`. No controller is given them, and a tool that knows nothing of
them never opens the file. pandapower does not say whether its coordinates are degrees. The importer guesses, because at 48° north a map in raw degrees is half as wide again
as it should be. A wrong guess only stretches the map.

**Who stands in for whom** cannot be read from `events.csv` alone. A restart on host 4 may be a takeover or host 4's own return, and the record has no row for a bus's first
lease. The report therefore reads `machines.csv`, which `run` now writes too. `merge` does not know each bus's home, so its report says less.

**Setpoints** are packed with their session, to 10 W. That made a page of 12,000 buses and three sessions grow from 1.5 to 1.9 MB. One device's
curve is made by unpacking every session, so that the numbers need not be stored twice.
