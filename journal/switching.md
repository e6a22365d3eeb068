# Switching

Only the hosts that a change affects get new bundles. The buses add up a fingerprint of their tree, and every vote and outcome belongs to one, so a host that has missed its bundle stops its tree from committing.
The price is that a session which is under way when the change arrives usually fails.

## Fingerprints

**Problem.** Any change meant new keys and a reinstall on every host, and reversing parents by hand. That was crude, and it was safe for a simple
reason: every controller restarted, and old and new could not talk. Once only the affected hosts restart, three things can go wrong.

1. *The centre moves under running controllers.* The buses find the centre from the height, in hops, of each side of each link.
   They learn those heights from their neighbours, so opening one switch can move the centre a hundred hops away.
   While the news spreads, a vote that was made for one neighbour could be offered to another, and two buses could each think that they decide.
2. *One session could be committed twice,* once by the old tree and once by the new. Rewired buses lose their saved records, so they cannot prevent it.
3. *A host can miss its bundle without any link noticing.* Close a switch that connects bus 23 to another feeder, and leave that bus's host with its old bundle. Every link that it knows
   of is up. Its tree commits for a network that no longer exists, while the buses beyond that switch hold an older session. That breaks promise 2.

**Options.** Only the last was built. The others fell to the arguments given, and have no numbers.
- *Restart every controller of the tree,* by flooding a revision number. That is the restart of a whole tree, after which no bus is sure of its
  setpoints, and it would happen daily for one solar panel. A host that gets its bundle late would change the tree again within the same revision.
- *Put a revision number in the tree-wide settings.* Then every host needs a new bundle, which is what was to be avoided.
- *Give new keys to all the links of a changed bus.* That solves the third problem only if a neighbour is on another host, and that host gets its bundle.
- *Let the buses compute what they are voting on.* A fingerprint of the tree is the sum of a hash of each bus's own data. Each side's sum travels in the same
  message as its height, so two buses with the same fingerprint also agree on the centre.

**Choice.** The fingerprint, with three rules, one for each problem: votes merge only on equal fingerprints; a bus votes on one fingerprint in each
session; and a bus votes only on a fingerprint that the forecast names. The publisher is the one party that knows the intended network
and talks to every host in each session, so the third rule needs no new bundle anywhere. A side's fingerprint is sent only until it is acknowledged, so
the messages of an ordinary session are as long as before. The second rule has a price: a session that is under way when the change arrives usually fails.

**Outcomes belong to a version too.** At first only votes carried the fingerprint, and outcomes flooded whatever was connected. Faults on real
daemons showed three results of moving two buses to another tree. A commit crossed, and that whole tree released its setpoints for a session that it had
failed. A failure crossed, and buses reported a committed session as failed. And a centre waited for ever for a decision that a foreign commit had overtaken.

- *Let nothing about older sessions cross a new link.* A bus would have to know that a link is new, which no disk can prove. A time stamp in the bundle
  would do it, but would make the clock of the operator's workstation a matter of safety.
- *Forget all outcomes at a change.* The buses in doubt would never get a commit that was made just before it.
- *Tag each outcome with its version.* Chosen; the rules are in `agreement/src/machine/version.rs`. A tagged outcome is true wherever it is heard, so
  the only question is whom it concerns. The tags are sent only when they change.

For that, a rewired bus must remember where it has been. So it now keeps its records, and each vote names the site that its setpoints are for. That
also lets a commit get past it to the buses beyond. The fingerprints moved from the controller into the agreement, where [the model check](model-check.md) covers them.

The model check found one flaw in the first version, in 18 steps. A restarted bus took a survivor of the *other* tree, which had not voted, as proof that
its own session could not have been committed. Such an answer now proves nothing about any session so far.

The sweeps found a second flaw, in 200,000 seeds. Buses that had all lost their disks caught up among themselves, behind a line that their bundle lacked. When
the line came back they learnt the age of the running session, took it to be new, and vetoed it although it was committed. A change of the tree now counts as a possible vote.

**Rings.** A host that misses two changes can close a ring of old and new links. Heights then rose for ever, and the links ran at full rate. A cap of 4,096 hops on heights was too slow: real daemons were still counting ten seconds later,
at 1,460 datagrams a second. Now each height names a landmark on its path, and a bus that hears its own name has found the ring.
That alone left 1,390 a second, because the solver never settles in a ring either. So it rests until the ring is gone.

**What the tests show.** `crates/core/controller/tests/controller/switching.rs` makes a change at 64 moments of a session, in all 6 orders of the three
restarts, with 3 gaps between them. Those 1,152 runs passed without rule 1 and without rule 2, so they are weaker evidence than their number suggests.
The sweeps give hosts old bundles for a while, with another limit, other devices or a line less, under all their other faults. They never
commit on such a network and never move a bus between trees, because a record is checked against one case.
`crates/cli/tests/processes/switching.rs` makes changes on eight real nodes, also with an old bundle, and with standbys and a dead host.

**The runbook, tried.** pandapower's `mv_oberrhein` imports with all its 322 switches. It ran on 12 daemons with a broker, and with signals in place of
`systemctl`. `--open 99 --close 48` moved load from one substation to the other. It affected 3 hosts and rewired 14 of the 179 buses. The other 165 showed
their setpoints when asked 5 s later, and the next session was applied everywhere. So was the one after a bus with a solar device had been added on a thirteenth host. The switched
`buses.csv` had exactly the values that `import` gives after moving the same two switches in pandapower.

**Found on the way.**
- A bus could draft a vote, become the centre while the disk was saving it, and then take that vote for a decision, although it stood on only part of the
  tree. Such a vote is now dropped.
- A saved iterate holds its line's impedance and its limits, but a record's key covers only the neighbours and the device numbers. A bus whose line alone had
  changed would have resumed solving for the old one. The checkpoint now names its site.
- The first test of the dropped vote passed without the fix. Its restarted buses had voted on a fingerprint that was still half old, and rule 2 then kept them
  from voting again. A forecast that names its trees avoids this, since no bus votes before it sees the intended tree.

**The case is edited as text.** `Case::write` rounds to nine digits. Writing a hand-made case through it would alter every line a little, and so affect every host.

## A section without supply

**Problem.** The commonest switching of all, isolating a fault, was refused. The only way was to delete the section's buses and devices, which retired their hosts,
and with standbys that was refused too. Meanwhile the tree waited for buses that had no power, and committed nothing.

**Options,** weighed by argument.
- *Keep the section as a tree without a source.* Every tool and the controller would need a kind of tree that never solves, and its hosts are off anyway.
- *Move its rows to other files.* Outside tools would then see only the live network, but five files would have twins, and the section's rows would drift from the rest.
- *Leave the rows where they are, below an open switch,* which used to be an error. Chosen. Reading a case drops those buses in one place, so the solver, the simulator, the verifier
  and the report needed no change. The price is that a program which ignores `switches.csv` takes the section to be supplied.

The section's hosts keep their groups, with shards that have no buses. Taking them out of the groups would let the rest bear more failures, but they come back with their old
bundles when the power does, and [that is the unsafe case](failover-groups.md#hosts-that-come-and-go). The roster remembers whose the buses are.

That exposed the groups at the ends of the list of hosts, whose members were all on one side. The first host has the substation, and its group lay in the first feeder. So opening
that feeder's breaker would have stopped all the others. Its witnesses now come from the other end of the list, and its standbys are as before.
`a_section_of_any_length_may_lose_power_if_twelve_hosts_remain` holds it to that.

Unbalanced lines became switchable by moving a line's cells as text, and not as three numbers. Reversing a regulator is refused: its taps are in the forecasts, at a bus that
it would no longer feed.

## A change in a large fleet

The aim was 5 s for one device among a million buses, and it is missed by far. We made the work on keys, sites and comparisons parallel, and handled each bus once where its four copies had been.
At 120,000 buses with standbys, on four threads of a busy machine, that took a change from 14.6 to 13.1 core-seconds, and from 27 s to between 15 and 17. The profile is flat, with nothing over 6%.
What is left is reading the case three times and every bundle once. To avoid that, `change` needs an index by which it reads only the tree that it touches.
