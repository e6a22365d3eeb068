# A split in a changeover left it unfinished

Found by a tester of the core's promises. It is open.

**Seen.** With standbys, no host heard another for 20 s during a changeover. All twelve devices stayed under local control after the links were back, and no bus showed `proof_void`. After 10 s the changeover was finished.
With forecasts in quick succession, 7 s were enough. No wrong session was applied. A restart of all hosts was survived for 3 s and not for 11 s, where the manual promised 16 s.

**Cause.** A shard's controllers stop with its lease, and the next lease starts new ones. If that happens to every shard, the tree has no survivor, and [only a boot in the lull](a-restart-of-the-whole-tree-stranded-a-changeover.md) shows that its records are current.
A boot counts from the lease, which a process gains 5.75 s after its start at the earliest.

**Why the boot cannot count from earlier.** A standby may have run the shard meanwhile, and voted in a newer session. The host's own records would then be old, although its process never stopped.

**What could mend it.** The first round of a claim can show that there was no such holder: a majority whose processes have run since the last lease know of no higher epoch. The boot could then count from the end of that lease.
It would not help after a restart of all hosts.

**What was tried.** A host that regained a lease in its holdover counted the boot from the end of the old one, without that evidence, to see what could be gained. On five simulated hosts, splits of 20 and 60 s then left 10 of 10 changeovers finished, and none before.
With forecasts in quick succession there is no lull, and it was still none. It was not kept, since the evidence is not enough either. A claimant that is paused with its clocks between its two rounds can be overtaken by a holder whose clock, and so whose epoch, is lower.
Its second round is then granted, and says nothing of that holder. Closing that changes the model-checked lease, where a mistake applies an old session, while this bug costs the time until the next commit.

**It now shows.** Since [another fix](a-setpoint-that-was-only-found-was-not-watched.md), each bus that is left without setpoints shows `proof_void`. The test checks that too.

**Test.** `hosts::known_issue_a_split_in_a_changeover_leaves_it_unfinished`. The manual now gives the times with standbys.
