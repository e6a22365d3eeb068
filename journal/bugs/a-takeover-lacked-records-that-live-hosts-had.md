# A takeover lacked records that live hosts had

Found by a review of the mend for old bundles, and reproduced by the review of 0.2.0's storage.

S10 and K18.

**How it showed.** In three orders of reloads, a host ran a shard without some records, and released those buses' devices until the next commit: the holder died just as the home
reloaded; a home with an old bundle reloaded while it held the shard; a new standby reloaded before the holder.

**Cause.** In the first two, the home had acknowledged and dropped the copies for a bus that it did not know yet, and their sender was gone when it did. In the third, the holder
sent everything again only when a peer's revision changed, and that had happened before it knew the peer as a standby.

**Fix.** A host keeps the copies for unknown buses, and saves them when its bundle brings those buses. A holder sends every record again after a reload of its own.

**Cost.** Up to 16 MB of records in memory for each shard, and one more copy of all records at each reload. A host that *restarts* with its new bundle has lost those in memory,
and gets them only from a live holder.

**Tests.** `a_home_that_missed_a_change_has_the_new_buss_records_although_their_holder_has_died` and `a_host_that_becomes_a_standby_gets_the_records_although_it_took_its_bundle_first`.
