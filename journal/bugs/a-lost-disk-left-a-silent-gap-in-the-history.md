# A lost disk left a silent gap in the history

**Found.** By removing each input of `history` in turn. Up to an hour that the archive had yet to fetch was gone, and the answer exited with 0.

**Cause.** A new file and a host that has driven nothing gave the same empty account.

**Fix.** The file records when it was begun, and the node's answer has that time. If the archive had met the host before then, each device that the host can drive gets `unrecorded` rows from its last archived hour on. An answer leaves out those of steps that other rows account for. Those are archived too, so the gap stays named after the host has forgotten it.

**Dropped.** The oldest sample cannot stand for that time: a standby with a new disk may never take one, and its gap would grow for ever. Naming every host whose file is younger than the question would fail each question about a new fleet's first day. So without an archive the gap is still silent.

**Cost.** One more table in `history.db`, which 0.3.0 ignores, and one header.

**The first version** marked only the devices of the host's last archived hour. Testing on real processes showed that this missed a standby that had just taken over, and that answers in other steps ignored the archived marks.

**Test.** `history::tests::time_that_is_lost_with_a_disk_before_it_is_archived_is_named_from_then_on`.
