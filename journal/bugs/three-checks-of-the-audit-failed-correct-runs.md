# Three checks of the audit failed correct runs

Found by an auditor, with `audit/run --seed 472600`: all four `switching` trials failed, and one of eight `fleets`. The nodes had done nothing wrong. Each cause was confirmed from the records.

**A lease that was not logged.** A host that gains the lease of a shard without supply releases its devices. It starts no controller, so its logbook had no `lease_gained`, and `only_the_holder_acts` took 68 writes
for those of a host without the lease. Now it logs that as it begins the release, and the check is unchanged. The forgery `release_without_the_lease` shows that such writes are still judged.

**A release that was taken for a commit.** An unreported release, by a host that is struck just then, counts as a sign that the centre's newest vote was committed. Three rewired buses released for a change, and the vote
was of a bus that is the centre only in another layout. So `every_bus_voted`, `limits_hold` and `decided_in_time` judged a session that nobody had committed. Now a rewired bus's release is no such sign, and in a trial with
several layouts the vote must stand on all neighbours. `commit_unreported_without_a_vote` shows that the sign still counts otherwise.

**A successor that died at once.** A standby handed a shard back, and the home was killed 2 s later. The standby showed `in_doubt` until it returned, as [the guarantees](../../docs/operate/guarantees.md) say.
`only_the_holder_acts` allowed that only if the standby itself had been cut off throughout. Now it also does if the successor was struck within 6 s, and no holder could be heard since.
Two of the `NEAR_MISSES` show that a later kill is no excuse, and nor is one that is over.

**Result.** The records of the last two pass when checked again. The first needs the new entry, so the four `switching` trials were run again, once, and kept every promise.

**Cost.** None in a node, which keeps a logbook only on a bench. A commit whose only sign is the release of a rewired bus goes unseen.
