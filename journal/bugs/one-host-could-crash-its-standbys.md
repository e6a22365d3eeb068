# One host could crash its standbys

Found by the review of 0.2.0's security.

H7.

**How it showed.** A compromised host sent fragments for buses that do not exist, and a standby's memory grew by 217 MB. Then it sent one record of 51 MB.
Each standby saved that, and aborted at every takeover from then on.

**Cause.** A copy could have any bus, slot and length, and the sender of copies asserted that no record was over 50 MB.

**Fix.** A fragment is taken only if its record fits the room of its bus and slot, which grows with the bus's neighbours and devices (`host/src/copies.rs`).
Buses that the host does not know share 16 MB for each shard. A record that is too long to copy is left out. A false version no longer outlasts the next lease,
where it would have kept all true copies out.

**Cost.** A true record that outgrew its room would not be copied. In 400 seeds with standbys, curves and meters, and the tests of failover, none took over 30% of it.

**Tests.** `a_standby_saves_no_copy_that_a_controller_could_not_have_made`, `a_record_of_any_length_on_the_disk_does_not_stop_its_host` and
`the_room_for_unknown_buses_is_bounded_for_each_shard`. The fuzz target `hosts` covers the messages between hosts.

## Again, with the stream of copies
Reading the stream's limits for tests showed three ways round them. None was tried on a real process.

- A frame of a few bytes could copy a record of 1 MB, and one datagram holds dozens of frames. Each copy of a device's record was queued for the host.
- An entry could name such a record as its base and make nothing of it, 2,048 times in a frame. That is 2 GB of copying, in the loop that renews the standby's own lease.
- What earlier streams had left was bounded by its records' bytes alone, so millions of records of one byte fitted.

A standby now handles at most 32 MB a second for each shard, and keeps at most 64 MB for it in all. `replication/hostile.rs` has the tests. The fuzz target `hosts` had stopped compiling, and now covers beats and frames.
