# Operating

The runbook's procedures were carried out on real nodes, although never under systemd. The live view is a separate program that only asks the nodes' HTTP API, so it can give no order. The report,
`verify` and the demo judge a record by the same allowances.

## Trying the runbook

Each procedure of the [runbook](../docs/operate/runbook.md) below was carried out on three nodes of ten buses, from the command line.

| procedure | outcome |
| --- | --- |
| replace a controller | `local_control` after 3 s, with its neighbours untouched; the next session applied everywhere |
| change the topology | with old and new bundles mixed, every link between them was down. With all new, the next session applied |
| rotate the keys | a session applied after each step, and none of 58 link ends dropped a datagram |
| leave one host two steps behind | the session failed as `silent`; a reload mended it |
| withhold a forecast from one host | `no_forecast`, naming a bus of that host, on all three |
| forty times the load | `limit`; in the simulator the next session applied |
| start the session numbers again | 409 until every store was deleted |

### What it showed

- **Provisioning moved buses between hosts.** Moving one leaf changed the shares from 8, 12 and 10 buses to 7, 14 and 9.
  That suits a test bench, but a real host is wired to its devices. The list of hosts can now name their buses.
- **A reason can mislead.** Under forty times the load the voltage collapses, and the reason was "a voltage is *above* its
  limit": the iterate of an infeasible problem means little. The runbook sends the operator to `solve`.
- **A silent bus is named by whoever cannot hear it.** The host with old keys could not hear bus 0, so healthy bus 0 was
  blamed. `status` shows links before sessions for this reason.

### Choices

**A name that does not resolve is a host that is down.** It used to stop the node from starting, and so one dead host that had lost its name
could keep its own standbys down. Skipping such a peer at the start is not enough, since it would stay lost after it returns. So each name is tried on a thread of its own until it
resolves. `validate` only warns, because the runbook restarts a node only if that passes.

**`NodeDown` compares two counts:** the hosts that are down, and the shards that standbys run. Naming the covered host would be exact, but Prometheus's
`instance` need not be the name that the fleet knows. The counts can match by chance, if a standby runs the buses of a host that still answers. `ShardStopped` or `SessionsFailing` then pages in its place.

**Metrics are made from the status at each scrape,** so the two cannot disagree and the event loop pays nothing between
scrapes. A node with one bus and one link has 51 series. Series for each bus would give a test node tens of thousands.

**The OpenAPI description is written by hand, and a test holds the node to it.** Deriving it would put a web library into
the pure crates, whose types are in the answers. The test fails on a field or a variant that is not described, and on a described status that it cannot provoke.

**Memory.** One node alone on a machine has 0.9 MB of its own, and a proportional set size of 7.6 to 8.4 MB, depending on
how much of the program the kernel has cached. Nearly all of that is clean pages of the one binary, which nodes share.
The metrics and the other tools here added 0.1 MB.

**The service has not run under systemd.** `packaging/test` installs the package, has systemd check and score the unit
(exposure 1.5), and runs its command as its user. A trace of a session made no system call outside the unit's filter but
SQLite's `fchown`, which it makes only as root.

## An operator's day on 1,000 processes

`generate --buses 4000 --trees 10 --depth 30 --start 12 --seed 4401` ran on 1,000 real nodes with standbys, over loopback. Its 3,000 devices were simulated, and had no meters.
The build was the dev profile. The nodes got under 4 of the machine's 32 cores, whose load average was 230 to 830 from this and other work. Each figure is one run.

| step | outcome |
| --- | --- |
| the service, every 40 s, with no export allowed at any source | 4 of 5 sessions were applied at all 4,000 buses, in 10 to 16 s. **One was not decided before the next.** The load was then 830, and shards lost their leases 1,325 times in two minutes |
| its active copy and 10 hosts are killed | the other copy issued the next session, and no number or period was lost |
| all solar off | 1,811 inverters had read the cap back after 1.8 s. Given 1 s after those kills, all had within the 9 s that the command waited |
| 20 inverters from a table | 80 hosts were affected. It took 25 s, with the first delivery to all 1,000 through a stand-in for `ssh` |
| draining a host; handing every device back | 7.0 s; 3.2 s |
| the live view | a summary of 296 kB in 4 ms, from 174 MB of memory. Chromium showed the 10 dead hosts and their standbys |
| a minute's history, in a second run without sessions and with a sample every 10 s | 5.8 s for the fleet, and 1.0 s for one device across its takeover. With 10 hosts dead it named them, and exited with 1 |

The same steps on eight nodes with pymodbus devices found that the live view went on showing the old fleet after a change, and [a gap in the history](service.md#the-history). Both are mended.
**After devices are added, the service issues no session for any tree until its table has their rows.** That stays, since a row that it made up would be a forecast that nobody gave.

## The live view

An operator had `status`, which prints a row for each node, and Prometheus metrics. Neither shows *where* in the network a session is
held up, and with 100 hosts one dead host appears in dozens of rows. The report has the map, but only after a run, and only from a
test bench's logbooks. We wanted the same map for a running fleet, with no way for it to affect a setpoint.

### Where the data comes from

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

### Not showing old news as new

The answers have different ages, and some hosts give none. These rules follow from that.

- When a question fails, the host's last answer is dropped. Otherwise a frozen host's buses would stay green for ever.
- A bus that is `applied` in session 7 while another has heard of session 8 is shown as "not yet in this session".
- During a takeover two hosts may report one bus. The answer to the later question wins, unless that controller is `displaced`.
- The number of failures that a shard bears comes from its holder. A standby that is cut off hears nobody and would say 0.
- The page fades when it loses the server, and reloads when the server has restarted, since that may have another case.

### Speed

`generate --provisional` made 12,000 buses, and `run --processes 100 --failover --period-s 70` ran three sessions. 5% of the devices were out of
reach, 1% of the buses got no forecast for session 2, and two hosts were killed 5 s into it. Headless Chromium, with no GPU, recorded the time between
its frames for 235 s. The build was the dev profile, and the machine's 32 cores had a load average of 35 to 260 from this and other work.

| | median | 99th percentile | worst |
| --- | --- | --- | --- |
| time between frames, of 13,520 | 16.7 ms | 44 ms | 119 ms |
| script time to show one summary, of 448 | 11 ms | 42 ms | 89 ms |

The page opened in 0.4 s, and 92 frames took over 50 ms. `watch` used 0.13 cores and 76 MB. The report's plain canvas drawing was thus fast enough, and we
did not try WebGL. A node answered `/v1/buses` with 89 kB in 0.9 ms in the median, and 3.4 ms at worst of 20.

We have not watched 12,000 *answering* hosts. With 12,000 addresses that all refuse the connection, the median was 16.7 ms, the 99th percentile 39 ms and the worst 71 ms,
and `watch` used 0.13 cores and 102 MB.

### Does watching cost sessions?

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

### What we got wrong

- **The first demo killed the host of the tree's centre,** as the most striking failure. The standby took over, but that session was lost, which was then [a known cost](failover.md#the-centres-host) of losing the centre after the buses around it have voted. The demo now kills another host, and its second session took 8.7 s.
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

Before it had setpoints, a report of 12,000 buses and 12 sessions was 2.3 MB, took 36 core-seconds to write, and opened in 0.4 s in headless Chromium.
With 288 sessions it was 26 MB, took 909 core-seconds and 2.9 GB, and opened in 1.0 s.

## The demo

### A false alarm

The demo's report opened with "Broken: promise 2", while the terminal said that no promise was. There were two causes.

**The allowance for clocks reordered one bus's own steps.** To give each `apply` the benefit of the doubt, the check moved it later by
the clocks' error. A standby boots into the session in force, and may release it a moment later. Moved past that release, it seemed to
hold the old session until it applied the next. On one record of the old demo, allowing 1 s gave a broken promise and a longest changeover of 18.3 s, where the true one was 0.2 s.

| option | |
| --- | --- |
| move an `apply` no further than its bus's next release | Not built. It shrinks a short spell to nothing, so a brief real violation could pass |
| **move nothing, and compare spells** | Two neighbours' spells of different sessions clash unless one ends less than the error after the other begins |

With no allowance, the rule is the same as before. `a_brief_overlap_is_excused_only_if_the_clocks_could_explain_it` has a spell of 0.1 s on either side of that bound.

**The report and `verify` judged by different allowances.** A record did not say how it was made, so the report guessed leniently: faults, no
least delay, and 1 s for the clocks. So it could also hide what `verify` found. Now `sim` and `run` write `allowances.json`, and the report, `verify`, Python and the
demo all read it. `merge` cannot know the clocks' error, so for its records both commands take the same options.

The test missed all this because it ran the demo without the takeover, and only looked for the report's file. `tests/test_demo.py` runs `scripts/demo` itself, and reads both pages in a browser.

### Twelve thousand buses on any machine

Three sessions, 60 s apart, with one of 32 hosts killed in the second. Each row is one run, with the live view open, on a machine whose 32 cores had a load average of 27 to 74.

| command | hosts | after the build | processor time | sessions applied after |
| --- | --- | --- | --- | --- |
| `taskset -c 18-29 scripts/demo` | real processes | 204 s | 698 s | 43.5, 36.9 and 38.5 s |
| `taskset -c 30,31 scripts/demo` | simulated | 143 s | 233 s | 41.8, 34.1 and 30.4 s |
| the same, with the browser on those two cores as well | simulated | 145 s | 223 s | the same |

In another run the simulated demo held 2.3 GB at most. Real processes kept 3.4 cores busy on average, and cannot stretch time as the simulator can. We ask for 12 cores because that is the fewest on which we have run this case. Fewer may do.

**The live view of a simulation** is the same page, fed by the simulated controllers' own `status` once every virtual second. Replaying the
finished record would have needed a second reading of every state, and would have shown nothing for the first two minutes. Looking does not change the run, which a test checks. The
simulator is held to twice real speed, so that the takeover lasts at least three seconds on the page.
