# The register of devices

One CSV file beside the bundles has each device's bus, serial number, address and driver, and the fleet's timers. `provision` and `change` write every
`[devices]` table from it. A node refuses any other table, and a bus whose rows have changed is another site, so a tree with a stale host commits nothing.
The price is that such a bus is under local control until the next commit, and that a move to another host takes two changes.
Tables that are written by hand still work, and so the code that defends them stays.

## The problem

Facts that must be the same on several hosts lived in a file on each, which was edited by hand. Seven known issues came from that, three of them after a single slip:

| slip | what followed |
| --- | --- |
| two addresses swapped, with no serial numbers | [each device got the other's setpoint](bugs/swapped-devices-took-each-others-setpoints.md), and showed `following` |
| a device moved, and its former host reloaded late | [it showed `released`, and then had its old setpoint again](bugs/a-moved-device-kept-its-former-setpoint.md) |
| a new import | [the devices were renumbered under their units](bugs/a-new-import-renumbered-the-devices.md) |
| a timer raised on one host | [a standby](bugs/a-standby-waited-out-its-own-timer.md) or a moved device's new host waited too short a time |
| a standby left `advisory` | [it showed `applied`, and drove nothing](bugs/an-advisory-standby-committed-for-driven-devices.md) |
| a short timer with standbys | [a paused holder found its mark again](bugs/a-paused-holder-finds-its-mark-again.md) |

Each earlier fix had made a node remember more, and each left the case in which the disk is lost too.

## Where it lives

In the case's folder it would be lost with each new import, which is just when it is needed. So it is the fleet's, in `bundles/register.csv`. No command rewrites it: it may have the operator's own columns.
The timers are two columns that may be filled in on any row, so that there is one file, and a spreadsheet can hold it.

A standby may reach a device by another address than its home does, and the test rigs' standbys all do. Without the column `host`, such a fleet could not have been given a register.

## How hosts come to agree

Only the last option was built. The others fell to the arguments given, and have no numbers.

- *A digest of the whole register among the tree's settings.* Every replaced inverter would need a new bundle on all 1,000 hosts.
- *Each node hashes its own `[devices]` into its fingerprint.* The publisher could not name that for tables that are written by hand, nor for a standby with other addresses. And a digest cannot say what differs.
- *A node reads its devices from `sites.json`.* It would then have two ways to read them.
- *A copy, and a date.* `sites.json` has a copy of the table, and the node refuses a bundle in which they differ, naming the first difference. A site has the revision in which its rows last changed, and none before that.

The date needed one field and no rule. Fingerprints, revisions, the shards' revisions by which a stale standby gives way, and the restart of a bus's controller all follow from a site's being different.
A site without a date keeps its fingerprint, so a running fleet takes its first register with no change of tree and no release. Adding the serial numbers that were left out does not count as a change for that reason.

A lowered timer seemed to need "the longest timer that the fleet has ever had" in each bundle. One mistyped 3600 would then hold up the neighbours of every lost device for an hour, for good.
But such a device is just like one that has come from a host with a longer timer, and the wait for those ends with the first commit. So it is entered as moved.

## Moves

A former host that has not heard of a move takes a release for a dropped setpoint. Nothing that its successor writes can tell it otherwise, and the two may be in different trees.
So `change` refuses to give a device to another shard in the change that removes it. It refuses afterwards too, until each former host's status shows a bundle from that revision on, or the operator vouches for one that does not answer.
The serial number tells which device it is, so no bus is suspected on a guess. An earlier rule that guessed made unrelated buses release.

`change` need not wait for the timer as well. The new bus does that already, if it cannot reach the device.

Without a register, a move in one change is documented and stays allowed. There the new host now shows `released` only once the device has stayed so for half of the longer timer, in which a live former host visits it twice.
That changes only the status, and no release waits for it. A former host that is down for that long, and then starts with its old bundle, still undoes a release that was shown.

## Revisions

Since `change` asks the hosts anyway, it numbers its change above the highest revision that any of them runs. A host that is ahead of its bundle shows that [the bundles are from a backup](bugs/bundles-from-a-backup-used-a-revision-again.md).
All its buses then count as altered, since nothing tells what the lost changes did.

At first `change` asked whenever the hosts were on loopback. The test that fails each `write` in turn then hung, presumably at the runtime's own wake-up, which is a `write` too. Asking also costs 5 s while a host is paused.
So without a register it asks only if it is told how to reach the hosts.

## A paused holder's mark

The register refuses a `revert_s` under 30 with standbys, so no two hosts share a mark. Two cases were left: a machine that replaces the paused one has its rank, and a new holder can be paused just before it marks.
A change was tried for each, by itself, against the supervisor's 48 tests of visits and the 102 simulations of whole hosts. Both are in "Try a third mark for each host, and count a mark only once the lease is confirmed", which was undone.

| change | result |
| --- | --- |
| three marks for each rank, and not two | The paused holder found its mark after its replacement's third start, and not after the second and the fourth. The shortest timer falls from 23 s to 19 s. Any finite number of marks comes round |
| a mark counts only once the lease has been confirmed since | `a_mark_that_no_other_host_can_choose_is_held_over_although_it_got_no_answer` failed. So a split alone would drop a setpoint, to mend a case that takes a pause, a cut and a lost device |

Neither changed the outcome of a simulation. A real fix needs a register that can hold the lease's epoch. `WSetRvrt` of model 704 might, while reverting to it is switched off. But it is optional, and model 123 has nothing like it, so that was not tried.

## Figures

The reference case has 9,000 devices. On 1,000 hosts with standbys, a host's table had 10 to 93 of them. Replacing one device affected 4 hosts.
On a busy machine, with a development build, `provision` took 8.7 s and that `change` 2.1 s, with no host up. Fleets of five nodes that 0.2.0 and the release after it had provisioned took a register while they ran, and kept their fingerprints.

## What did not become dead

The plan was to delete five files. Tables that are written by hand still need what those do: without `host/src/timers.rs`, for one, a standby that merely restarts would forget a longer timer again.
`provision/src/moves.rs` also notes removals, which a register needs as much. `cli/src/names.rs` became `provision/src/numbering.rs`, and now notices devices without names that exchange their numbers.

## What went wrong

A draft has the timers in its first row. A tester removed that device and deleted its row, and the whole fleet's timers fell to their defaults with no word. Now a register that gives no timer is refused if the fleet has had another, and `change` names new timers.

The register worked out the trees' fingerprints again after dating the sites, and so lost the identities that the sites of 0.2.0 keep. Such a fleet would have committed nothing after taking a register.
Reading the code found it (`the_publisher_gets_the_fingerprint_that_the_hosts_will_have`).

## Can a node make up for a table that is written by hand?

We went through the five known wrong answers again, asking what more a node could learn by itself. Each has a safe twin that looks the same to the node, and must commit.

| wrong answer | what the node does already | the twin | what is left to try, and why not |
| --- | --- | --- | --- |
| swapped addresses | saves the first serial of each device, and copies it to the standbys | two like devices, rightly addressed, at a first start | A trial setpoint, watched on a meter. Most buses have none, and it would be a setpoint that nobody has proved. |
| a moved device's longer timer | reads the timer from any device that it reaches | the same move with equal timers | Hosts could tell their whole tree their timers. The former host may be in another tree, or off. |
| a standby's short wait | hears the home's timers, and saves them | a dead home with the same timers | The other members could pass them on. That fails if the timer was raised while the home was cut off. The longest allowed timer, an hour, would be safe. |
| an advisory standby | hears that the home drives, and saves that | an advisory fleet whose home has never been up | The same, with the same gap. Refusing both fails a test of the released behaviour. |
| a short `revert_s` | marks each device with its lease, in the spare seconds of the timer | none: a short timer has too few spare seconds | Refusing timers under 23 s, which files of the last release may have. |

The members now do pass on the timers of a silent host, to a standby that has shorter ones and has not heard that host since its start. That mends both standbys' rows for a single lost disk, and costs a fleet with equal timers one byte in a full message.
What is left needs every member to have forgotten, or never to have heard.

So the register stays the remedy.
