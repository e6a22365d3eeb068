# The region on real machines

## The question

This was written before any machine was borrowed.

**With every link slow, does a whole region of real hosts serve 99% of its devices, and what do its hosts wait for?**

One machine cannot say. The simulator needs about 6,000 core-seconds for one such session of the region, and its processors and disks take no time.
Real hosts spend those seconds within the 40 s of a session, which takes 150 cores. They have also shown faults that the simulator did not.

The smallest cluster that answers it has ten hosts on each of 100 machines of three cores, and four more for the devices. With two cores the hosts of the largest tree would queue, which gateways of their own would not.
The faults are the case's ordinary outages, and its area outage from the end of the fourth session. A rehearsal on twelve processes had dead sites, a site that was cut off from its first start, and silent devices.

## The answer

**No: it served 83.6%, and 54 of its 60 tree-sessions were committed.** Eight trees served every reachable device. One tree of 16,000 buses failed five sessions of six for one street, and the largest failed the first after its area outage.
The simulator fails that street's tree in the same way, so the cause needed no real machine. What it needed was a whole region: the proxies and single trees had shown nothing like it.

There was one attempt, with the commit "List the slow session after an area's devices fall silent". It held 104 virtual machines for 33 minutes, which cost 177 core-hours. Their traffic went through tunnels that use their own cores, and their speeds may differ twofold.

    feederwide generate case --region --start 11.5 --sessions 6 --seed 951001
    feederwide provision case --hosts hosts.txt --bench --failover --first-fleet --plant PLANT... --links bursty --emulate --real-delay-ms 70

A round trip between the hosts' machines took 100 to 140 ms, and 2% of the packets were lost each way. The period was 300 s. The area outage was a kill of 50 hosts, 35 s before the fifth forecast, and no real power cut.
The clocks were -84 to 4 ms off before the run, and -96 to 59 ms after it. From those we fixed the allowance at 0.16 s, and only then merged the record.

| tree, buses | commits, of 6 | the limit, s | decided, s: median; worst | 99.9% told, s: median; worst | a bus's votes: mean |
| --- | --- | --- | --- | --- | --- |
| 40,000 | **5** | 24.0 | 24.4; 29.2 | 43.5; 47.7 | 34 |
| 24,000 | 6 | 19.5 | 23.0; 34.9 | 36.7; 49.0 | 36 |
| 16,000 | **1** | 16.6 | 25.4 | 38.8 | 53 |
| 12,000 | 6 | 14.8 | 16.8; 26.1 | 30.3; 39.3 | 31 |
| the six of 1,000 to 9,000 | 6 each | 5.5 to 13.2 | 7.9 to 16.7; 27.2 | 14.2 to 27.8; 39.2 | 22 to 33 |

The limit is 50 ms for each hop across the tree. The two largest trees are within twice that, and the small ones take two to three times as long.

| seconds from the forecast, in the median commit | half of the hosts | 90% | the last | the last, in the worst commit |
| --- | --- | --- | --- | --- |
| have voted once | 4.6 | 11.5 | 15.9 | 34.9 |
| have cast the vote that counts | 10.9 | 14.3 | 15.9 | 34.9 |
| have applied | 23.0 | 24.6 | 28.4 | 56.2 |

| until 90% had applied, the average host's process was | % in the median commit |
| --- | --- |
| computing | 12.2 |
| in the kernel, which includes sending | 2.8 |
| on disk, in a thread of its own | 23.8 |
| queueing for a core, which it shared with nine hosts, the tunnels and the samplers | 38.0 |

**Three cores were too few.** In 32 of the 54 commits, the longest step before the decision was at a busy machine, and it lost 3.9 s in the median. In 14 it was a fault, and in 8 a bus had to vote again.

| a host without a fault, in the fourth period | the session's minute | the 240 s at rest |
| --- | --- | --- |
| processor time, s | 5.8 | **7.0** |
| MB in and out | 5.6 | **5.0** |

That is 92 GB a month. A host's greatest resident memory was 92 MB in the median, and 191 at most.

`verify` found one breach. In the first session of the tree of 7,000 buses, left-out devices could take the line to bus 102608 10% over its rating, although other setpoints protect it.
The trees were outside their limits for 1,173 s in all. The worst was the first changeover, from the fallbacks, when lines were up to 19% over for up to 18 s.

## One street spoils the bound of its tree

The failing tree's votes came in time, and its iterate was at rest. Its gap stood at 1.1 to 1.4%. In the real layout it commits with 0.9%, of which the setpoints have only 0.2.
Each of its five feeders alone showed where: four had next to no gap, and one had all of it until the centre asked for the solver's own multipliers. Those prove it to 0.002%. A deep tree never asked, since it changed its way only after a session with no bound at all.

An inverter of 64 kVA is behind a street cable whose rating binds on one phase. Its bus evened out its prices, as it must [behind a small transformer](three-phase-inverters.md), because its model of the rest of the tree had a stiffness of only 2.
The bus with the rating used 20 in the same model, since an earlier mend for the same kind of street. So the two disagreed, and the bound paid for prices that nobody needed evened.

| the stiffness behind a rating | the gap of three trees of 3,000 buses, % | twelve feeders behind a small transformer |
| --- | --- | --- |
| 4 | 0.66, 0.45, 0.92 | are proved |
| 7 | 0, 0.45, 0 | are proved |
| 10 | 0, 0, 0 | are proved |
| **14, which the rating now uses too** | **0, 0, 0** | **are proved** |
| 20 | 0, 0, 0 | not all are |

Those three are the ones of 160 trees (seeds 952000 to 952159, at rest, 60 deep) that lost over 0.15% with the old value. Of 63 further trees from seed 953000, none loses 0.1% with the new.
**This is a tuned value with a narrow window, and no cure.** A bus cannot know the stiffness of the rest. What makes a wrong guess harmless is a deep tree that [tries another way](slow-links.md) after a gap.

Our first guess was that the rating's own spreading was too dear. We refused any that costs more than the margin and the room leave of the tolerance. Nothing changed, since the loss was already in the form that the rating's bus had heard.

## A false reason

The largest tree's failure was reported as a congested link between two buses of one host. In fact every bus had voted after 27.6 s, and the centre's finding was hidden by that report.
A link counted as congested if its iterates had all been late for 20 s. A leaf may send only two in that time, and on `bursty` links both are late once in 2,500 times. A tree has tens of thousands of leaves.
Now the late iterates must have been on their way for 20 s in all. That is the likely cause, but the logs do not show those iterates, nor what the centre had found.
