# Letting formats differ

Saved records are tagged, so any release reads any other's. The wire stays positional and its version is negotiated. Both earlier releases' stores and bundles open in place,
and on real processes no device lost its setpoint through that upgrade or its undoing. Leases and copies grew from 59 to 61 kB a session for each bus, and sessions took no longer.
[Wire 7](#wire-7) is the first second version, and has a real field for each thing that wire 6 hid.

## The problem

Wire, store and bundle each accepted one version, and internal structs were saved and sent by position. So any new field stopped the fleet: the runbook's upgrade had nine steps, new keys and tokens, empty stores, and
devices at their fallbacks. A record of 0.2.0 did not open at all. A tree's fingerprint hashed the serialised `Site`, so a new field could rename every tree. Seven other changes of saved or sent structs were under way at the same time.

## The disk

Only the last was built. The others were set aside for the reasons given, without measurement.

| option | why not |
| --- | --- |
| a frozen set of structs for each version, with conversions to the internal ones | Each new field takes a struct, two conversions and a version, and an earlier release cannot read the result |
| CBOR with the fields' names | It needs no table. But a vote's names are longer than its values, and every vote is copied to each standby. A rename would change the format unseen |
| protobuf messages beside the internal types | It has the tags, but every type is declared twice and converted both ways |
| **CBOR with numbered tags, from one table** | A field takes one entry, and the compiler refuses a struct whose table lacks one |

The first tags are the positions that store 5 had. So its frozen types are written straight into the tagged form, and depend on nothing that is in use. They live in the daemon, since only a disk can hold an old record.
That paid at once: the commit lost two fields and votes changed three while this was written, and none of that touched the frozen types. Only merging the devices' records needed a new conversion.

The solver's state is some 15 nested types, and can be computed again. It stays one string of postcard bytes, and a bus that cannot read it starts cold. It has since gained five fields, each of which silently made every upgraded bus start cold, until the tests of the releases showed it. The upgrade now writes zeros for them.

**Cost.** On 300 buses and 12 machines with standbys, the release before and the code with tags and negotiation, which also had other changes:

| | before | after |
| --- | --- | --- |
| median and worst of four sessions | 2.3 s, 3.8 s | 2.3 s, 3.8 s |
| a link, a session | 252 kB | 248 kB |
| leases and copies, a bus and session | 59 kB | 61 kB |

The gains of tags and of negotiation were not measured apart. Neither is meant to save time.

### What went wrong with the earlier files
- **Comparing the two releases' struct definitions was not enough.** They showed `SessionId` in both, but in 0.2.0 it is an era and a number, and later a time of issue and a number. Every vote was unreadable until the test on real files showed it.
  The real time of issue is on disk only for the newest session. Using it where known would let two buses name one commit differently, and one of them would release its devices. So every old session is dated 1970, in its order.
  A broker's repeat of the last forecast then [passed for a new session](bugs/an-upgrade-put-an-applied-session-in-doubt.md).
- **We expected the upgraded fleet to show its setpoints as applied.** The wire's break restarts the whole tree, so there is no survivor, and the buses rightly only renew what the devices hold. The tests read the commits from the store instead.
- **0.2.0's fingerprints leave out which neighbours share a host,** and one node cannot work out its whole tree's new one. Rewriting every bundle and roster was set aside, as it is a further step. A site of such a fleet keeps the old rule until it is altered.
  The register of devices at first worked the trees out again without that rule, which a test now catches.
- **A record that opens can still be misjudged.** We verified 16 simulations of each release with today's program. All of the later release passed. Those of 0.2.0 with weather were blamed for their excursions, since they do not note the weather. That is mended.
  Those with margins fail the cost by 4 to 31%, because 0.2.0 did not charge a commit for the margin that it used. That verdict stands.
- `half` 2.7, which the CBOR library takes, adds comparisons to `u32` that broke type inference in 13 places of the tests. The lock file keeps 2.6.

## The wire

The largest vote had three bytes to spare, so tags were out.

| option | why not |
| --- | --- |
| only append fields, and ignore trailing bytes | It needs no agreement, but nothing can ever be removed or shortened. It is kept for the hello alone |
| stamp each value with its version | A neighbour can restart with another release while a value waits for it. Every lane's owner would have to offer again, even the one that tells a section that it is switched out |
| **write each value in every version that the host speaks** | The link picks one for each incarnation. With two versions a value is encoded twice |

A link takes the neighbour's range from the hello that it accepts. That one answers a fresh request, so a replay cannot lower the version. A hello grew by two bytes, an announcement by one, and data by none.

Hosts have no such moment, so each datagram between them names its version, at three bytes a message. A host that was rolled back cannot read its peer, so it cannot echo anything, and would look like a replay for 3 s.
So any authentic message from another process may lower the version. A replay gains only that, until the next message.

A tree's version is the least over its hosts, and travels with the clocks' reports. News of a rollback takes time to spread, so the version is part of each vote's digest, and a commit cannot mix two.
A neighbour's last word outlasts its restart. Otherwise every restart would make the whole tree vote again twice.

## Showing it

Two builds cannot share one simulator. So a test bench can give a host a further version, in which every struct has one more byte that the others refuse. `sweep --upgrades` changes a host's release at each restart.
Of 300 seeds with standbys none failed. Of 300 without, three did (5056, 5204 and 5229), and each failed in the same way without the versions.

On real processes, with 24 buses, a broker and SunSpec devices, on a loaded machine:

| from and back to | how | result |
| --- | --- | --- |
| 0.2.0, and the release after it | four hosts without standbys, all down for 5 s | no device moved or fell back, and every record was read |
| the same two | seven hosts with standbys, one every 8 s, with no session meanwhile | the same |
| the same two | with standbys all down for 5 s, and without them one every 5 s | the same |
| a second build with wire 7 | a host restarted in every session | 8 of 8 sessions applied without standbys and 14 of 14 with, after 6.7 to 18.6 s |

That second build had a field `since 7` in the middle of the announcement and another at the start of a host's state, and a new tag in every vote and iterate. Its trees went over to 7 with their last host.

The first scripted upgrade in the simulator lost a session in three runs of eight, and we blamed the versions. It also happened without them, and in the release before. Each bus had a host of its own there,
and the script restarted the centre with all its neighbours. With hosts as `provision` makes them, none was lost.

The test on real processes then lost a session in three runs of five with standbys. It restarts the next host some 50 ms after that has handed a shard back. The new lease had been won with that host's grant.
The third member's came a moment later, and such a grant counts only after the next renewal, which waited up to 500 ms for a heartbeat. So the lease ran out, and the centre restarted together with its neighbour.
The holder now renews at once, which leaves a window of one round trip. Six runs of six then passed.

## Following the manual before the release

The changelog's steps were followed on seven running hosts with standbys, a broker and 40 Modbus devices, from each earlier release. No device moved, and every row of history was kept. The runbook had two faults.

- Its `validate` lacked `--data-dir`, so on an installed host it would have found no store to check.
- Going back left the setpoints alone, but the old node then recorded no history. It inserts 13 values by position, and 0.3.0 has added four columns to that table.
  The way back now drops those columns, and with that step all rows were kept and new ones were added.

0.3.0 inserts by position too. So a later release must put any new columns in a table of their own, or a rollback will meet the same fault.

## Wire 7

**The problem.** The steps for a new version existed, and yet release 0.4.0 avoided one. It hid its news where 0.3.0 would not look: in a padded varint, in the top bits of a version and of the shortfall, in numbers divided by 10¹², and under
seven shards that do not exist. Each new field needed a new hiding place, and a reader had to know the phases of a cut to find where one list ended. Several changes needed fields at once.

**The choice.** Wire 7 was raised once, with fields for all of those. Wire 6's forms are converted at the border, in one file each of the controller and of failover, so nothing else knows of them. The rehearsed version is gone, since sweeps now mix 6 and 7.

| option | what came of it |
| --- | --- |
| keep the hidden forms in both versions, and only add fields | Not built. They could then never be deleted |
| tell a balanced path's impedance from the edges of a cone by its size of 10⁻¹² | Not built. Both come as ten numbers, and a guess by size fails on a long enough line. The reader is told which way the message goes |
| turn wire 6's remarks into the new list as they arrive | Not built. A beat's tag covers the bytes of the last message, and 0.4.0 interleaves the kinds, so the receiver could not make those bytes again. They stay as they came, and are parsed when asked for |

**Cost.** A spread has five more bytes, and a message between hosts one. Each value for another host is now encoded in both versions. In a profile of 360 unbalanced buses with every link slow, all encoding of iterates took 0.5% of the samples, so that was left.
The other lengths shifted the draws of one `known_issue` seed, which then missed its bug. A second listed seed still shows it.

**Beside the real 0.4.0.** The simulator's hosts of wire 6 are this build, so they cannot show that it still speaks that rightly. So three of seven real nodes were killed in session 1, came back as 0.4.0, and changed back in session 4, with a tenth of the devices silent.
A balanced feeder of 200 buses and a region's tree of 400 with standbys each applied all six sessions. A third feeder failed all six, and fails in the simulator on either release alone (`generate --buses 200 --depth 20 --unbalanced --curves --start 11.5 --seed 771`).

### The saved solver
It was one string of postcard bytes in the order of its types. So no field could be added, removed or moved, and 24 were skipped instead.

| option | for | against |
| --- | --- | --- |
| a numbered tag on each of its fields | one kind of record | Not built. It has hundreds of numbers, each a tag longer. It needs the old shape frozen anyway, and every host that is rolled back starts cold, for no gain in this release |
| **freeze 0.4.0's shape as a list of names, and save any other field beside it under its name** | Today's bytes are those of 0.4.0, so both directions stay warm. The types may gain, lose and reorder fields | The value passes through a tree of names: 1.9% of the samples in the real layout and 0.7% with every link slow, in the same profiles. The first added field makes a rollback to 0.4.0 start cold |

Removing textbook ADMM was its first use: two fields went, and the iterates of all four recorded releases still load. If a host's processor time comes to matter at that scale, write straight from the serialiser.
