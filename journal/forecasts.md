# Forecasts

Every vote carries a digest of the prices and settings, so a commit has the same throughout. A bus whose forecast does not come uses a provisional one after 3 s, and each forecast is one record that names its trees.
A mistyped session number does no lasting harm, because sessions are ordered by their times of issue.

*From outside the repository:* the second check's verdicts.

## What must be the same throughout a tree

**Problem.** Each bus proves its part of the cost with its own copy of the prices. An outside audit gave one node other prices
than the rest, and the tree committed setpoints that cost 241% more than one forecast's optimum. Nothing compared the copies.
The same was true of the choice of solver, and of the time of issue, which is what tells two versions of a forecast apart.

**Options,** with sizes by arithmetic. A vote's datagram has about 230 bytes, and votes are much of the traffic.
- *Put the values in every vote.* About 25 bytes more, and growing with each new setting.
- *Put a hash of each value in every vote.* About 8 bytes. But buses with different solvers may never converge far enough
  to vote, and then nothing names the cause.
- *Compare once with the neighbours, outside the votes.* Nothing more in a vote. But a vote stands while its bus restarts,
  so it can be merged with votes on other values than its bus now announces.
- *Both: one 4-byte digest in each vote, and the values once on a separate lane.* Chosen.

The digest is what makes a commit safe: a bus merges only votes with its own digest, so a commit has one throughout. Two
different sets of values pass for the same with a chance of 2⁻³². The announced values only let the failure's reason say what differs, and they
do so at once. They also give a bus without a forecast the session's prices.

**A cost to clients.** A client that read its clock anew for each node used to work, and now fails with `different_issue_times`.
We kept the check. Without it, a corrected forecast with unchanged prices could be committed half old and half new.

## Forecasts that do not come

**Problem.** One bus without its forecast fails the session for its whole tree. With 1% of 12,000 buses lacking one, no session commits.
The last session's forecast may not stand in, because the fourth promise forbids stale values in a newer session. So the client sends a
*provisional* forecast for the next session a period early.

Everything was measured in `sim` at `95db7b7`, on networks of the reference shape from 12:00, whose provisional rows are those of five
minutes before. The second check also judged the 12,000-bus runs with faults, and found no promise broken.

    feederwide sim CASE --out OUT --links field --faults examples/faults/one-percent-unforecast.toml
    feederwide verify CASE OUT --faults --cold 1

### How long to wait

A longer wait gives a slow client more time to deliver the real forecast. We tried three, on three networks of 2,000 buses and 100 hops,
with 1% of the buses lacking theirs. All 36 warm sessions were applied each time.

| wait | no bus lacks one | 1 s | 3 s | 6 s |
| --- | --- | --- | --- | --- |
| median time to apply | 11.5 s | 11.8 s | 12.9 s | 15.8 s |

We chose 3 s. One second is no longer than a single retry of a lost TCP handshake, so a healthy client would set it off. On the reference
case 3 s costs 0.9 s in the median (32.5 s against 31.6 s on one seed), since most buses are far from the longest path. It probably
costs the cold session at noon, which needs 56 s without faults.

The wait counts from when the bus *hears* of the session, and not from the session's start. Otherwise a node that wakes from a pause would
use the provisional forecast before it had read the real one from its socket.

### Where the prices come from

A provisional forecast has none, since all buses must have exactly the same. Asking a neighbour would cost a round trip for each hop
of a stretch without forecasts. Instead every bus announces the newest prices that it knows, its own or passed on, on the lane that
[compares them](#what-must-be-the-same-throughout-a-tree) anyway. So a whole machine's buses wait side by side.

### When the real one comes late

- *The first forecast stands.* Simple, but a forecast that is 4 s late would be ignored for a session that commits after 20 s.
- *Change over, and withdraw the votes so far.* A withdrawal must travel to the centre too, and can lose the race all the same.
- *Change over, and let each vote say what it rests on.* Chosen. The committed vote decides what goes into `assumed.csv`. With 10% of
  2,000 buses 6 s late, 1,518 of the 2,600 commits of such buses were on provisional votes, and the second check accepted every session.

### What the checks found

- The model check found that a real forecast which came after the commit never went on record.
- The sweep found a broken promise in 10 of 3,500 seeds. A bus voted on its provisional forecast, and the session was committed, and so was
  the next. Then the real forecast came. The bus took it for a session in which it had never voted, and reported it as failed.
  "No forecast, so no vote" had been true until then, and was written down nowhere. The agreement now remembers the sessions that it
  solved provisionally. The model check had missed this because its scenario with two sessions had no deadline. With one, it finds it.

### What it costs
These are simulated sessions from noon on, after the first, with limits binding in all of them. `field` and `bursty` are
[link profiles](../docs/study/simulation.md#link-profiles). In each, a new random share of the buses
gets no forecast ([the script](../examples/faults/one-percent-unforecast.toml)). The provisional forecast is the simplest there is: the rows
of five minutes before. A session counts as *beyond a tolerance* if, under the real forecast, its setpoints take a voltage more than
0.001 pu or a current more than 0.5% past its limit.

| network | links | buses without a forecast | applied in 60 s | median, slowest | beyond a tolerance | worst voltage, current |
| --- | --- | --- | --- | --- | --- | --- |
| 12,000 buses, one seed | `field` | none | 8 of 8 | 31.6 s, 36.5 s | | |
| 12,000 buses, three seeds | `field` | 1% | 40 of 40 | 32.4 s, 38.0 s | 1 of 40 | 0.0009 pu, 1.13% |
| 12,000 buses, one seed | `bursty` | 1% | 8 of 8 | 38.4 s, 41.4 s | 0 of 8 | 0.0009 pu, 0.34% |
| 2,000 buses, three seeds | `field` | none | 36 of 36 | 11.5 s, 16.2 s | | |
| the same | `field` | 1% | 36 of 36 | 12.9 s, 15.1 s | 1 of 36 | 0.0010 pu, 0.55% |
| the same | `field` | 10% | 36 of 36 | 14.1 s, 16.5 s | 8 of 36 | 0.0016 pu, 0.92% |

The first session after a cold start has no time to spare at noon. On 12,000 buses with 1% lacking, it failed in three of these four runs.

## One record of a forecast

**Problem.** A forecast was kept in three places under three rules: in the controller's checkpoint, in its list of provisional
forecasts, and by a host with standbys. The trees that it was for travelled beside it. Faults aimed at real daemons gave four wrong answers.

| fault | what happened | cause |
| --- | --- | --- |
| an inverter is replaced by a heat pump, and its host misses the next forecast | a load with a range of -10 to 0 kW was told +20 kW | the host's copy listed ranges by position |
| a host keeps its old bundle, and the tree's other host restarts | the tree committed for the old network | `trees` was never saved |
| the same without a restart, and the client leaves out `trees` | the same | it was optional, and provisional forecasts never had it |
| the client is away for six hours | a provisional forecast for dawn stood in at noon | it had no time on it |

**Choice.** A `ForecastRecord` holds the kind, the time of issue, the trees, the devices' numbers and the rows. It enters a controller through
one method, which fits it to the bus's present devices. Only the host saves it, whether the bus runs there or not, and gives it again to each controller that it
starts. So a client's answer waits for one write, and no longer for a controller's checkpoint. The checkpoint still names the forecast and the trees that
its iterate is for, because a standby may get that copy and not the post.

The one rule is that the latest time of issue wins. Session numbers play no part but to break ties, so a mistyped number cannot keep a
later forecast out.

**Must a client send `trees`?** These options were weighed by argument.
- *Default to any tree.* This is the third fault.
- *Default to the trees in the host's bundle.* No client would have to change. But the dangerous host is the one with the old bundle, and its default is the old tree.
- *Require it.* Chosen. A node cannot tell a forecast without `trees` after a change that it has missed from one on a quiet day, so it must refuse both.
  `provision` and `change` write the fingerprints to one file, which a shell client can paste into its query string.

**A provisional forecast's trees.** At first it named its own, and so died at every change. Worse, a tree in which only provisional forecasts
were left could have vouched for itself. Now a bus that has the real forecast announces the tree that it names, along with the prices, and the
provisional one is used for that tree alone.

**Expiry.** A provisional forecast is compared with the time of issue of the session in which it would stand in, so no host's clock is involved. Fifteen
minutes allows for two skipped periods.

## Session numbers that jump

**Problem.** A bus follows the highest session that it hears of, and never goes back. One post of session 4294967295 to one node therefore
spread through the tree and shut out every later forecast.

**The first design** (until `4333dd0`) refused implausible numbers from clients and from neighbours, and had a setting, `session_limit`, with which
a restarted node forgot all sessions above it. Faults on real daemons broke it in three ways.

| fault | result |
| --- | --- |
| the runbook's procedure, with the restarts 9 s apart | the tree stayed dead: buses remembered that a neighbour's iterate had been ahead |
| every host refuses a number, but the broker retains it, and a host then restarts without its records | that host takes it, and its neighbours refuse to hear it for ever |
| the same with a standby, which has no controller to refuse it | the same, at the next takeover |

They have one root. A refusal needs a memory of the last number, and some bus always lacks it. So a wrong number cannot be kept out, and it must be made harmless.

**Options,** weighed by argument.
- *Allow only the next number.* Then there is little to undo, but a new tree or an empty disk still takes any.
- *Order sessions by their time of issue,* and keep the number as a label. It is the simplest rule. But a message on lane 0 names up to seven sessions
  and each iterate one, so every datagram would grow. Publishing a session again with a fresh time would commit it twice, and a time in the future would
  be the new thing to undo.
- *Count sessions inside the tree, and map the client's numbers to them.* Buses with different histories would count differently in ordinary operation.
- *An era in front of the number.* Chosen. It was once set aside because it "changes every message". But as the high half of a varint it costs
  nothing until the first mistake, and about three bytes for each session named after that.

Eras were removed after 0.2.0, for the second option: [they caused ten bugs](bugs/a-mistyped-number-broke-the-order-of-sessions.md). The rest of this section is history.

**The rule.** A forecast with a lower number and a later time of issue begins the next era. Every bus that knows of the
last session works that out alike. A bus that does not hears its own forecast's number in a higher era, and takes the forecast up again there.
The agreement sees only sessions that rise, as before.

The danger is one forecast being committed in two eras. Three conditions prevent it: only a bus that has caught up begins an era; only with a forecast
that was issued after its boot and that it has not taken before; and a bus that has voted ignores the same number in another era. [The model check](model-check.md) covers them.

A first version ignored a last time of issue that seemed to be in the future. To a machine that wakes with stopped clocks every one does, so its
old forecast began an era and was committed again, in 119 of 4,000 sweep seeds with such pauses.

**What went.** The setting, the rewriting of saved records, the holding back of neighbours' messages, a cause of failure and a procedure of the runbook.
A node still refuses a very large jump from a client once, so that records keep meaningful numbers. Nothing depends on that.
But a standby that took over just then refused the forecast that it held, although the client had insisted, and the session failed. So a bus now
takes a refused forecast after all once its neighbours announce that number with that time of issue.

**The price.** An old number that is published with a new time of issue is now a new session, and can appear twice in a log. And a node that is still
catching up can take a forecast whose number *and* time of issue are both too high. Until that time the client must carry on above that number.
