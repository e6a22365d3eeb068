# Bundles from a backup used a revision again

Who found it was not recorded.

**How it showed.** After the folder of bundles had been restored, `change` gave a bus a revision that the tree's commit already had. The bus took its new site for one from before the commit, and kept setpoints that were proved for the former.

**Cause.** `change` counted on from the bundles that it found. So it did for the revisions of shards, by which standbys tell the newer bundle.

**Fix.** A revision is the time of its change in milliseconds, or one more than the highest in the bundles if that is later.
A digest of the site would not do: a bus that is moved and moved back has the same site.

**Cost.** A revision takes six bytes instead of one, once a tree or shard has been changed. There is one in each commit, up to four in a recovery reply, and one in a heartbeat for each changed shard that both hosts can run.

**Tests.** `bundles_from_a_backup_use_no_revision_again` and `a_clock_that_has_gone_back_lowers_no_revision`.

**What is left.** A revision is still too low if the bundles are old and the clock is before an earlier change's date, because it is behind now or was ahead then.
`change` sees the same bundles and the same clock in a run where the backup is the newest, and no number is sure to be above one that it has never seen.

`change` then [asked the hosts](../register.md#revisions), which left this only where it cannot.

**Second fix.** The bus no longer trusts the order. One that has its vote compares sites anyway. One that has lost it, and whose site has ever been altered, compares its tree's fingerprint with the commit's.
If they differ and no revision in the tree is above the commit's, it releases at once. If some revision is, it cannot tell, and waits for a forecast or six minutes like any other bus that cannot.
A mark outside the folder of bundles was considered, but the backup of a whole workstation takes that back too.

**Cost.** A bus that was once altered, and loses its disk between another bus's change and the next commit, may release its devices for nothing.

**Test.** `a_bus_that_is_changed_under_a_used_revision_releases_too`. The expected failure that showed `change` using a number twice is gone, since it still does so and the release no longer rests on that.

## They also forgot caps and curves

Found by a developer, and shown in the simulator. Only the bundles knew which caps and fallback curves a lost inverter may still have. With bundles from before it got one, a restarted host proved it without that, and showed no `proof_void`.

**Fix.** A host saves what its bundles have given the devices of each changed bus, and adds it to what a new bundle tells.

**Cost.** One more record for each such bus, written when a cap or a limit changes. Like the bundles, it holds for a device's number.

**Tests.** `hosts::a_host_remembers_a_cap_that_its_new_bundle_has_forgotten` and `..._a_curve_...`.

**What is left.** A host that has lost its disk too has nothing to tell by, like [a new fleet without the old bundles](the-proof-counted-on-a-cap-that-was-never-written.md), whose test shows it.
