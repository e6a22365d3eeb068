# What a dark site holds

A device holds only what its bus has voted for in some commit. So a standby needs no more than an unbroken chain of commits, and each vote now names the one that it follows.
The chain begins at [the session that the publisher calls the first](winning-back.md#a-new-fleet). That costs no message and no wait, and shows no machine anything that it did not see before.
A regulator or capacitor that had never been read still failed its tree, and so could one very weak service, until [those were proved too](too-wide.md).

## The problem

A bus that cannot tell which setpoint a silent device holds takes its whole rating as the range. That failed the first three sessions of the largest tree on 1,000 real hosts.
It was also behind 12 of the 17 seeds that release 0.4.0 fails among 1,500 from 8100000000 with `--mixed`. It happened in three ways:

| way | what the bus lacked |
| --- | --- |
| The site dies just after its vote. | Nothing but evidence. The standby had the last commit and the new vote. But it heard of the new commit before it had caught up, and so could not rule out a third between them. |
| The site is dark before the first commit. | Evidence that the tree had no earlier life, in which that host was cut off. |
| A host has never heard one of its standbys. | The same, for its own offline devices, since that standby might be holding them over. |

Simulated hosts always met before a site went dark, which hid the third. `from_boot` in a fault script now starts them as real ones were.

## The options

| option | |
| --- | --- |
| The commit names its predecessor. | It is one fact for the whole tree. But every message on every link would carry it, and a host of 0.4.0 would drop it on the way. Not built. |
| Each vote carries the hull of what its devices may hold. | It needs no commit record, but repeats four numbers for each device in every vote. Not built. |
| A vote waits until a standby has acknowledged it. | That adds a round trip to each slow hop, and the copy was there in the runs that we looked at. Not built. |
| **Each vote names the commit that it follows.** | Chosen. It is a dozen bytes in a record, and none on the wire. |
| `provision` bounds the reactive power of weak services. | See [below](#weak-services). Not taken. |

A vote says so only if no session that the bus may have voted in since is still open. That is a little more than the bus needs for itself, since the vote is read later, by another incarnation.

**The first commit.** A tree that has lost every disk it can reach, while one site is cut off and holds over, sees just what a new fleet with a dark site sees. Only the client can tell them apart.
Its session 1 was already believed for devices that lapse within 50 s. It now counts through a holdover too, so a client that starts counting again after such a loss is exposed for ten minutes in place of 45 s.
That is a known issue and no assumption of the contract, since a design could prevent it: the client could say once, and remember having said, that the fleet is new.
It would need a field in the forecast and state in every client, and was not built. Three things limit it:

- It spares no release. The neighbours remain buffers, so promise 2 does not rest on it.
- It does not count for a device whose timer is long, dead or missing. That may hold a setpoint of a former fleet.
- Without `--first-fleet` or the former bundles, `provision` marks every device as come from another host, which overrides it.

**Curves.** Two of the twelve seeds had another cause. Only the iterate said that an inverter had been given its curve, and standbys get no iterates in the real layout. The device's record says so now.

## Figures

All are single simulated runs in the real layout, with standbys and `bursty` links.

One site of 25 dies 0.7 to 1 s after the second forecast, on a region's tree of 3,000 buses at noon. This is the session after that:

| build | seed 9102 | seeds 9111 to 9115, which were not used before |
| --- | --- | --- |
| 0.4.0 | fails, and 312 s are outside the limits | not run |
| with `Let a vote say which commit it follows` alone | applied after 12.7 s; 27 s outside | not run |
| also with marks that the commit narrows | 4.1 s; 18 s outside | 3.2 to 7.0 s, and `verify` passes |

### Weak services

These are the six feeders of region 811002 that have its weakest services. The weak one's site is cut off. One build ran the first three columns, and a mistyped session number took the client's word away.

| bus | from the start, whole ratings | from the start, on the client's word: decided after, s | after a commit | the same, with narrowed marks | and with bounds on reactive power |
| --- | --- | --- | --- | --- | --- |
| 116868 | both fail | 19.4, 15.2 | **fails** | **fails** | **fails** |
| 27473 | both fail | 3.9, 1.7 | 3.8 | | |
| 91986 | both fail | **both fail:** the site has a capacitor | **fails** | 3.0 | 3.0 |
| 36689 | both fail | 17.5, 6.5 | 9.7 | | |
| 96079 | both fail | 14.1, 10.8 | 7.8 | | |
| 51237 | both fail | 30.5, 13.0 | 10.0 | | |

The bounds kept each street's reactive swing to about 0.1 pu. They changed no outcome, since the setpoints were within them anyway. They would also change the problem that promise 5 speaks of, so `provision` sets none.
Bus 116868 exports 10 kW over 10 + 15j pu and absorbs 4 kvar. No bound is proved for a range that wide.

### Real processes

Nine nodes ran 840 buses for three sessions. One site was cut off from the start, 5% of the devices were offline, and a second site died 1.5 s into session 2. All three were committed, none of 436 ranges was a whole rating, and `verify` passed.
Of 621 reachable device-sessions, 33 were left out. Every host is in a group with a dark one in so small a fleet, so many are buffers.

### The sweep

Of the twelve seeds, eleven pass. Some of that is the check: `verify` now excuses a whole rating after a restart of the whole tree, or in a session that stays in doubt, since the bus then sees what it would with an old disk.
It no longer excuses one for a mere start before the first commit. Others may pass by a change of timing. Of 600 new seeds from 8200000000, four fail, and none for a range. None fails of 150 from 8300000000 that also have `--sites --failover`.

### The model check

A new property demands that no commit allows for just any setpoint while no disk is lost. Both searches that have it fail if votes name no commit.

| search | tree | states |
| --- | --- | --- |
| a takeover with a whole copy, at any moment; narrow | chain of 3 | 73,139 |
| the same before the first commit; narrow | chain of 3 | 71,200 |
| two sessions from the start, and any disk | pair | 300,987 |
| deep: two lost disks or old copies, from the start | pair | 569,284 |
| deep: a whole copy in two sessions | pair | 76,572 |

The last with old copies too finds an outcome that does not spread. It needs no dark device, and the code from before this change has it. With that one property switched off, its 790,951 states pass.

## Two fixes that were weighed and not taken

Both were imitated by scripts, on trees of 3,000 buses at noon with 5% of the devices offline. The seeds are 4401 to 4403, and every session was applied.

**Trusting a silent inverter's cap for one period only** would shorten the time in which an unannounced replacement is misjudged from 15 minutes to 5, and not end it.
With four sites dead, a session had 2, 0 and 0 exposed limits with their caps trusted, and 38, 3 and 145 with them aged. So the 15 minutes stay.

**Room for 44% of the rating as reactive power, for a device that has never answered,** would cover an installer's power factor. It cost 0.3 to 0.5% more money, up to 4 s more outside the limits, and about a second to decide.
But with the inverter of bus 116868 offline, every session failed, where all commit now. Three other weak feeders passed. A tree would stay without control for as long as one such device is silent, so this must wait for a proof of wider ranges.

## Still open

- **A stepper that has never been read** fails every session of its tree. The region has 39 capacitors and 21 regulators on 1,000 sites, and `from_boot` now lets the simulator show it.
  A capacitor could be one more range, of reactive power. A regulator that may be under its own control needs a range of turns ratios.
- A vote whose copy was lost on all three paths still leaves whole ratings, and so does a client that does not count from 1.
