# Many machines

On 20 to 300 machines, sessions took the same time as in the simulator to within a second. The first run on 1,000 took three attempts: its cold session was late, and its record passes only if the clocks are allowed 0.2 s.
[A whole region](#the-run), with 1,000 hosts on 100 machines, lost no lease without a fault. But it served only 93.2%, and `verify` rejects two commits. A later build has neither fault in the simulator, and has not run on many machines.

*From outside the repository:* the second check's verdicts.

The reference case from 11:30, with a period of 62 s and an MTU of 1,500, as [the guide](../docs/operate/many-machines.md) describes.
Each machine is a virtual one with one core (AMD EPYC) and 4 GiB, and their traffic goes through tunnels that use that
core, so it is slower than a real network's and varies more. Each row is one run. The second check, allowing the clocks 0.1 s,
found nothing broken in any run on up to 300 machines.

## `field` links, emulated on every link

| machines | at | buses on each | cold session | warm sessions, s | a node's processor time | its resident memory |
| --- | --- | --- | --- | --- | --- | --- |
| 20 | `af8fae3` | 514 to 911 | 53.9 s | 29.5, 34.8 | 17 s in 225 s (one, with 651 buses) | 41 MB (the same) |
| 20 | `9757330` | 514 to 911 | 53.9 s | 29.3, 34.8, 29.3 | 16 s in 394 s (one, with 818 buses) | 36 MB (the same) |
| 100 | `9757330` | 100 to 229 | 53.0 s | 29.0, 34.6, 29.1 | 5 to 11 s in 304 s (three sampled) | 15 to 24 MB, median 17 |
| 300 | `775fd35` | 32 to 89 | 54.1 s | 29.6, 34.9, 29.2, 29.5, 29.6, 34.4 | 2 to 17 s in 503 s, median 6 | 12 to 17 MB, median 13 |
| `sim` | `775fd35` | | 53.9 s | 29.4, 35.6, 29.5, 29.8, 29.3, 35.4 | | |

The runs at `9757330` had a period of 65 s. All agree with each other to 0.6 s in every warm session, and with `sim` to 1 s:
time is hops, and does not depend on how the buses are spread. We expected one core to be too little for 900 controllers at
the peak. It was not.

Measured from outside the 300 machines, over half a minute each, with tunnels, feeder and operating system included:

| during | the median machine's core | the busiest | memory, median and most |
| --- | --- | --- | --- |
| the cold session | 14% | 31% | 8% and 9% of 4 GiB |
| session 3 | 7% | 20% | the same |
| session 6 | 6% | 15% | the same |

A machine with nothing running showed 5% and 7%.

## Real delay, loss and faults, on 100 machines

At `c82231b`, with no emulation, so links inside a machine are instant and their buses keep a fast [tempo](asynchrony.md#the-tempo-on-fast-links). A round
trip between machines took 100 to 400 ms, and each way 2% of packets were lost, 1% duplicated and 10% reordered.

| session | fault | applied everywhere after |
| --- | --- | --- |
| 1, cold | | 12.1 s |
| 2 | a machine loses power at 2 s, and restarts at 10 s | 10.8 s |
| 3 | the centre's machine loses power at 3 s, and restarts at 11 s | lost; 11,980 buses in doubt |
| 4 | ten machines are cut off from the rest at 1 s | failed; 2,019 buses in doubt until it healed |
| 5 | the cut heals at 16 s | 25.5 s |
| 6 | ten machines stop hearing the rest just as the centre decides, for 20 s | 26.9 s |
| 7 | the source's machine loses power at 2 s, for good | failed; 9,246 buses in doubt for a time |
| 8 | its replacement starts with an empty disk at 9 s | 18.2 s |
| 9 to 11 | | 10.1, 9.3, 7.3 s |

After every fault but that of session 3, the session that was running when it healed committed, within 10 s. Session 3 is the
price of [trusting no disk](recovery.md): the centre and both its neighbours share a machine, and the buses on both sides
voted while it was down, so nobody could rule out a forgotten commit. The 20 buses there that had not voted recorded no outcome.
Session 4 was the next, and was itself cut; session 5 committed. In session 6 the devices next to the cut were under local control for 20 s.

The replaced machine's logbook was kept on a disk that the power loss spared, and copied off first.

An earlier run, at `9757330`, also broke nothing. But we had planned its faults for sessions of 30 s, and without emulation they
take 7 to 10 s, so three of the faults came too late to delay anything.

## With standbys, on 100 machines

At `d0a2dae`, with `--failover`, the same real delay and loss, and no emulation. A 101st machine simulated the devices. A machine that is lost "for good" had its
power cut and was never started again; its disk was kept only for its logbook. The second check found no promise broken.

| session | fault | applied everywhere after |
| --- | --- | --- |
| 1, cold | | 13.6 s |
| 2 | a machine is lost for good at 2 s | 11.1 s |
| 3 | the centre's machine is lost for good at 1 s | lost; 11,968 buses in doubt |
| 4 | three machines are each cut off from all others for 35 s | 11.1 s |
| 5 | three adjacent machines, the source's among them, are lost for good | 17.3 s |
| 6 | a machine hears nothing for 35 s | 13.2 s |
| 7 | a machine is frozen for 30 s | 13.4 s |
| 8 | ten machines are cut off from the rest for 25 s | 34.6 s |
| 9 and 10 | none, with five machines still lost | 13.6 and 14.7 s |

Standbys took over 6 s after a power cut. Session 3 was the cost of losing the centre's machine in mid-session, which [has since been mended](failover.md#the-centres-host).

## 1,000 machines

At `626d072`, with `--failover`, emulated `field` links and 7 to 31 buses on each machine. Seven of the machines had eight cores. It took three attempts.

1. **The tree did not form in time.** No bus caught up until 150 s after the start, so sessions 1 and 2 failed. Session 3 was committed, with ten machines already off. The virtual network
   listed a few pairs of machines as unable to reach each other. One such link stops a tree even with standbys, but we did not prove that this was the cause.
2. **One machine simulated all the devices,** and the virtual network could not keep a thousand tunnels to it open. Sessions were committed, but some buses reported that they were in doubt, presumably
   because their devices did not confirm the release. We stopped in session 3.
3. **Twenty machines simulated the devices,** each for fifty consecutive hosts. The period was 52 s, to fit the time that we had left.

For that we edited each host's plant address by hand, which left a flaw: a standby at the end of a run of fifty would have driven its own plant's copy of the
devices, and not the ones that the lost host had driven. `provision --plant` now shares the hosts out, and tells each standby where its homes' devices are.

The records of the first two attempts were not kept, and so not judged. In the third, ten machines, the source's and the centre's among them, lost power 46 s into session 2. Their
logbooks were copied off, and they were destroyed. Standbys ran all their buses within 7 s.

| session | 1, cold | 2 | 3 | 4 | 5 | 6 | 7 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| applied everywhere after, s | 67.4, **late** | 29.7 | 33.2 | 32.0 | 30.3 | 31.8 | 34.6 |

In the cold session 98% of the buses had applied by 39 s, and 46 applied after the deadline; [see below](#the-slow-start-and-the-late-session-simulated). One machine was also about a minute late to start, and its standby covered for it.
The worst cost was 0.18% above the optimum. The median node used 10 s of processor time in 395 s and 16 MB, and the greatest 19 s and 19 MB. Some machines were also running simulations, at the lowest priority.

**The clocks.** Allowing the clocks 0.1 s, as in all earlier runs, the second check reports a broken promise: devices were told setpoints before their bus applied them. Allowing 0.2 s, it finds nothing. We read this as the
offset between the clock of a host and that of the machine with its devices, for two reasons. The lead is at most 0.168 s, and at each of the 116 buses concerned it is the same in all seven sessions to within 0.035 s. And at the one that we traced, the devices
logged the setpoint before the bus logged the release that it has to wait for. We did not measure the offsets directly.

## A rehearsal with measured clocks, on 100 machines

At `f6a0cc7e`, with standbys, emulated `field` links and a period of 65 s. Four of the machines also simulated the devices. There was one attempt.

    feederwide generate case --start 11.5 --sessions 8 --seed 9101

`scripts/clock-offset` found offsets of -16 to 13 ms before the run and -17 to 32 ms after it, each to within 2 ms. From those we fixed the allowance at 0.052 s, and only then merged the record.
Neither `verify` nor the second check found a broken promise, and the worst cost was 0.54% above the optimum. The tree formed in 41 s.

| session | fault | applied everywhere after |
| --- | --- | --- |
| 1, cold | | 39.1 s |
| 2 | | 29.7 s |
| 3 | ten machines, the source's and the centre's among them, lose power at about 15 s, for good | 55.2 s |
| 4 | | 29.9 s |
| 5 and 6 | from now on, two adjacent hosts cannot reach each other | 30.4 and 30.6 s |
| 7 and 8 | from now on, one disk is full | 30.5 and 35.5 s |

Standbys took over about 6 s after the power cut. **The full disk tested less than we meant:** the store reused space that it already had, so no write failed.
The median node used 42 s of processor time and 46 MB, and the greatest 67 MB.

## The slow start and the late session, simulated

The logs of the first attempt were not kept, so we tried to make the simulator show both symptoms. On that network, a machine's first packet to a peer that it had not sent to for half a minute was
delayed, and machines started up to half a minute apart. `3ae2e30` adds both to the simulator, and prints when the tree has formed:

    feederwide generate CASE --buses 1200 --depth 200 --sessions 1 --seed 3
    K_spread_s=30 K_setup_s=15 K_first_s=-1 feederwide sim CASE --out OUT --machines 100 --failover

| machines start within | 0 s | 30 s | 30 s | 30 s | 30 s | 30 s |
| --- | --- | --- | --- | --- | --- | --- |
| an idle path opens within | 0 s | 0 s | 5 s | 15 s | 30 s | 60 s |
| the tree has formed after | 26 s | 57 s | 55 s | 68 s | 93 s | 139 s |
| starts of a shard, for 100 shards | 100 | 144 | 148 | 171 | 179 | 174 |

**Nothing of ours amplifies a slow start.** We had suspected the takeovers and handbacks that it causes, but a tree forms about as soon as its last machine and its slowest path allow. Delays of a few seconds
cannot explain 150 s. It takes a path that is dead for a minute or more, like the pairs that the network listed as unreachable. Standbys now [forward round such a cut](../docs/operate/failover.md#a-cut-between-two-hosts).

**The late session was not the links' doing either.** Nine cold sessions, with such starts, paths that open within 0 to 15 s and one machine a minute late, were all applied in 27 to 44 s. What does give the
symptom, a few buses that apply half a minute after all others, is a takeover during the changeover by a standby that cannot reach the devices. It cannot know what they were last told, so it waits for a
late write and then for their revert timers. With `--faults examples/faults/standby-without-devices.toml`, 11 buses applied late, the last at 72 s, and all others by 39 s. With the devices out of reach for only 5 s, all
had applied by 36 s. The second attempt did have trouble with the paths to the devices, so this is the likely cause, but it is not proved. That wait is what keeps the second promise, and we left it.

**A second look found no more.** It had more machines, and `c80038b` also delays a standby's first request to a device.

    feederwide generate CASE --buses 3000 --depth 300 --sessions 1 --seed 3
    K_spread_s=30 K_setup_s=5 K_late_host=9999 K_s0=20 K_first_s=-1 feederwide sim CASE --out OUT --machines 250 --failover

That tree forms after 38 s if all machines start and all paths open at once, and after 73 s as above, so again the delays add only once. On 360 buses and 30 machines (`--depth 160`, `K_spread_s=15 K_first_s=60`), we
started one machine 45 to 74 s late, which is around the start of the cold session, with paths that open within 5 or 15 s. In all 16 runs the handback waited for the changeover, and no bus applied more than 8 s after the decision.
When a machine was killed 15 s into the session, the last bus applied at 31 to 33 s in eleven of twelve runs, and at 37 s in one with paths that open within 15 s. So the last bus applies about 17 s after a lease is lost,
and a slow path adds a few more. A tail of half a minute needs devices or hosts that are out of reach for longer.

## The runs side by side

The reference case at noon, with the shipped daemon, UDP and synced disks, on `field` unless it says otherwise. All the machines
are virtual. The runs on one machine had 32 Xeon cores (EPYC for `lan`). In the runs on many, each had one EPYC core.

| | warm sessions in 60 s | median | worst | cold | cores busy | memory each |
| --- | --- | --- | --- | --- | --- | --- |
| the baseline, 32 processes | 0 of 2 | failed | failed | failed | 12.2 | 35 MB |
| the simulator, for comparison | 12 of 12 | 30.7 s | 35.9 s | 52.4 s | | |
| 32 processes, held to 12 cores | 12 of 12 | 31.7 s | 35.9 s | 52.3 s | 2.2 | 24 MB |
| 12,000 processes, one for each bus | 4 of 4 | 43.2 s | 46.8 s | failed | 9.7 | 0.9 MB |
| 32 processes with no added delay (`lan`), the worst of three runs | 12 of 12 | 0.8 s | 1.0 s | 1.2 s | 1.9 | 13 MB |
| 20 machines | 3 of 3 | 29.3 s | 34.8 s | 53.9 s | | 36 MB (one sampled) |
| 100 machines | 3 of 3 | 29.1 s | 34.6 s | 53.0 s | 13% of each | 17 MB |
| 300 machines | 6 of 6 | 29.6 s | 34.9 s | 54.1 s | 6% to 14% of each | 13 MB |
| 1,000 machines with standbys; ten are destroyed after the second session | 6 of 6 | 31.8 s | 34.6 s | late, 67.4 s | 3% of each, for the node alone | 16 MB |

    feederwide run CASE --out DIR --processes N --period-s 62 [--links lan] [--solver plain]

Each row but the one for `lan` is a single run, and those without standbys are from `e2e055f` or earlier. [The daemon's entry](daemon.md) has the runs on one machine.

## A whole region, with a zone that loses its power

### The question

This was written before any machine was borrowed.

**Do groups that are spread over a whole fleet keep their leases on a real network, with real unsynced writes lost, when a zone loses its power at the busiest moment of a session?**
We will count the leases that hosts without a fault lost against their will. The answer is yes if there are none, every dark shard is taken over, and `verify` finds no promise broken.

One machine cannot say. There, 12,000 buses on 100 processes served every reachable device through an area outage. But its `power_loss` is a plain kill, which keeps the page cache.
Its datagrams never leave the kernel, and all its hosts share one clock and one disk. Nor can it carry the target's 120,000 unbalanced buses on 1,000 hosts in real time:

    feederwide generate CASE --region --buses 6000 --trees 1 --start 11.5 --sessions 2 --seed 770002
    feederwide run CASE --out DIR --processes 50 --failover --links bursty --layout real --period-s 62 --faults CASE/outages.toml

In the development build, a host used 2.8 s of processor time on average, and 4.3 s at most, for a cold session, a warm one and three idle minutes. The cold session took 7 s.
So 1,000 hosts want about 1,000 core-seconds within 7 s, which is 150 cores. On 32 they would queue for half a minute, against a lease of 5 s, and a lost lease would say nothing of a real fleet.

### The smallest size that answers it

All 1,000 hosts run, ten to a machine, on **100 machines of two cores**. Four more simulate the devices. That is 208 cores, for about half an hour.

- The cores are those 150, and a third more for the tunnels that carry the machines' traffic, the feeders and the takeovers.
- A zone must be whole machines, since only those can lose their power. The region has twenty zones of 50 hosts, so each gets five.
- Traffic inside a machine has no delay, so no two neighbours and no two members of a group may share one. Five machines a zone leave room for that.
- Fewer, larger machines would take as many cores. One machine a host would take five times as many, and put no further link or lease on the real network.

A power cut, a split and a slow network cannot be rehearsed on one machine here. So four machines of one core will try those steps first, for a few minutes.

### What had to be built

A run on many machines had no site outages, and its record did not say what had failed, so it could give no served share.

- **Outages go by the wall clock.** `feederwide outages` turns a script into a list, and each machine and plant carries out its own part. We did not have a coordinator send the faults, since it would have to cross the very split that it makes.
- **Congestion is still emulated.** The network can be given a steady delay, jitter and loss, but no spells on single links. So it has the calm 50 to 70 ms and the 2% loss of `bursty`, and the nodes add only what exceeds 70 ms.
- **A single site's outage is no real power cut,** since it shares its machine with nine others. It is a kill, or its datagrams are dropped by their senders. The zone's, the split and the full disk are real.
- **The disk is filled before the first session.** Last time a warm store reused its own space, and no write failed. An empty store has to grow.

### The rehearsals

Both used the development build, a lead-in of 20 s, and one of each real fault.

| | seed | served | takeover after the power cut | leases lost without a fault | promises broken |
| --- | --- | --- | --- | --- | --- |
| 3,000 buses on 25 processes of one machine, five sessions | 770003 | 100% | 5.7 to 5.8 s | 0 | 0 |
| attempt 1: 1,080 buses on nine hosts and three machines, with a fourth for the devices, four sessions | 770004 | 73% | 6.1 to 7.6 s | 1 | 0 |

In attempt 1 the split took a third of the hosts while another was cut off. So four of one group's seven members were gone, its home lost the lease as it must, and that session was lost.
1.8% of the datagrams went missing, and writes did fail on the full disk. A file that we wrote without a sync just before the power cut was gone after it. The cluster was held a quarter of an hour longer than it was needed, and cost 1.4 core-hours.

We had guessed that a session is busiest two seconds in. It was the first second in seven of these nine sessions, so the power is now cut at 0.7 s.
The plant's machine used 3.5% of a core for 390 devices. Each is to have 12,500, so they get four cores, which makes 216 in all.

Attempt 1's stores had the same checksums before the power cut as after it, so they lost no write. The script had killed their nodes half a second earlier.

A third rehearsal tried a new kit with the release build: 2,520 buses on 21 processes of one machine, seed 770101, three sessions. It served every reachable device, lost no lease and broke no promise. A dead zone was taken over in 5.9 to 6.0 s.

### The run

**The groups kept their leases.** No host without a fault lost one, and every shard whose holder failed was taken over. But by the test that we set, the answer is not a full yes: **`verify` rejected one commit, and a later version of it rejects two,**
for a reason that has nothing to do with leases. **And we could not show that a store lost a write.** The served share also misses its target.

There was one attempt, with the release build of `88483213`. It held 104 virtual machines (AMD EPYC) for 29 minutes, which cost 104 core-hours. Their traffic went through tunnels that use their own cores, with an MTU of 1,500, and their speeds may differ twofold.

    feederwide generate case --region --start 11.5 --sessions 5 --seed 770100
    feederwide provision case --hosts case/hosts.txt --failover --out draft
    scripts/place.py draft MACHINE... > hosts.txt
    feederwide provision case --hosts hosts.txt --bench --failover --plant PLANT... --links bursty --emulate --layout real --real-delay-ms 70

A round trip between the hosts' machines was set to 100 to 140 ms, and 1.9% of the datagrams went missing at rest. The paths to the devices were not slowed. The period was 300 s, and we stopped 120 s into the fifth session.
The faults were those of `outages.toml`, with 14 site outages in that time, and these three. We drew their places at random beforehand, with the dark zone and one of the split ones among the largest tree's.

| fault | hosts | when | standbys had the leases after |
| --- | --- | --- | --- |
| one machine's disk is full, and saves fail | 10 | from 120 s before session 1 until 200 s into it | 5.4 to 7.9 s |
| a zone loses its power, and its devices go dark. That is 15% of the largest tree | 50 | 0.66 to 0.82 s into session 2, for 400 s | 5.5 to 7.6 s; in the simulator, 5.5 to 7.0 |
| two zones are split from the rest | 100, one of them dead already | from 1.2 to 32.1 s into session 4 | 5.8 to 7.5 s |
| site outages | 14 times one | | 5.5 to 7.0 s |

The first second was the busiest of every session: the nodes used 121 to 130 core-seconds in it. The script, and so the simulator and `verify`, had the split from 0.7 to 30.7 s.

**The clocks** were -29 to 17 ms off before the run and -58 to 30 ms after it, each to within 3 ms. From those we fixed the allowance at 0.092 s, and only then merged the record.

**The leases.** The logbooks have 282 that ended. For 114 the host was split off, cut off or out of disk space just then. The other 168 were a standby's, and the home had the lease within 2.0 s, or 0.4 s in the median. No two live hosts held one at once, and no node ended by itself.

| | on the machines | `sim`, with the same build and script |
| --- | --- | --- |
| served, of 234,502 reachable | **93.2%** (99 asked, or 95 with an area outage) | 94.2% |
| on the largest tree | **78.7%** (97 asked) | 82.0% |
| on the other nine | all but 2 devices | all but 2 |
| served by a commit with a mark | 50.5% | 51.2% |
| tree-sessions committed | 49 of 50 | 49 of 50 |
| the last device was told after: median and p99 of the commits | 5.2 and 53.0 s | 5.0 and 63.1 s |
| the same in the largest tree's five sessions | 7.3, 25.1, 48.0, **failed**, 53.0 s | 11.0, **failed**, 50.6, 21.5, 63.1 s |
| that build's `verify` rejects | one commit: session 5 declares a current 153.5% over its limit | one commit: session 3 declares 29.5% |
| outside the limits, summed over the trees | 1,022 s | 881 s |
| a host's data: mean, median and most, in GB a month | **6.8** (5 asked), 5.6, 32.9 | 6.5, 5.4, 45.4 |
| a node's processor time | 9.0 s on average in 1,320 s, and 19.8 at most | 3,802 s for all 1,000, with the plant |
| a node's greatest resident memory | 41 MB in the median, and 73 at most | 17.9 GB for all |

The p99 of 49 commits is the slowest. The data has no forecasts or monitoring, and the last 180 s are filled in at the rate of the last 40. A node's processor time includes its logbook and a request for its status each second.

| a whole machine, with its tunnels and scripts | cores busy on average | in its busiest second | memory in use |
| --- | --- | --- | --- |
| ten hosts on two cores: the median, and the most | 0.16, 0.24 | 1.8, 2.0 | 638, 822 MB |
| a plant on four cores: the most | 0.37 | 1.4 | 390 MB |

- **The rejected commits overstate an exposure:** no left-out device comes near the declared current. [The simulator had shown that before](accepting-a-region.md#new-seeds-after-that-mend). The `verify` of `1e744636` also rejects session 2, which declares 17.5%. Neither found anything else. No second checker read this record.
- **The largest tree lost the session of the split,** as "not converged". All but 141 of its buses had voted by 12.1 s, and those were on the source's host and one next to it. So the takeovers were not what it waited for. We did not trace it further.
- **The simulator lost another session,** that of the power cut. Its split also differs, since `cut` parts each of the hundred hosts from the others too. So it foretold the totals well, but not which hard session fails.
- **The other trees' slowest sessions, of 34 to 39 s,** each had two late buses, at a device that dropped out within seconds of the forecast. The simulator has the same three.
- **Limits were exceeded for 263 s after the setpoints had been reached,** on three lines, by up to 20% of a rating. Each time, a device beyond that line had dropped out after the commit.
- **No store was seen to lose a write.** The power cut itself ended the nodes this time, their disks were held to 1,000 operations a second, and a watcher took each store's checksum as it changed. Afterwards 42 stores were as it had last seen them, and 8 were longer.
  None was shorter. A node syncs as soon as it writes, so that disk was probably still too fast. Only the simulator and `run`'s damaged folders test such a loss.

### The same script on a later build

The large trees' slow votes and their declarations were mended while the machines ran, without this seed. So we simulated the same case and script once more at `1e744636`. **That build has not run on many machines.**
This simulation took the trees in parts of 40,000 buses, so its groups are less widely spread. The first had `--buses-at-once 120000`. Many changes lie between the two, and we did not measure each.

| `sim` at | `88483213` | `1e744636` |
| --- | --- | --- |
| served | 94.2% | all but 3 of 234,502 |
| served by a commit with a mark | 51.2% | 57.0% |
| the last device was told after: median and p99 | 5.0 and 63.1 s | 4.4 and 43.7 s |
| the same in the largest tree's sessions | 11.0, failed, 50.6, 21.5, 63.1 s | 8.5, 24.7, 43.7, 21.4, 11.1 s |
| `verify` | rejects one commit | passes |
| a host's data: mean and most, in GB a month | 6.5, 45.4 | 5.2, 20.8 |
