# A host reloaded a bundle from before a refill

Found by a tester of the operator's tools.

**How it showed.** After `change --refill-groups`, 8 of 8 running hosts reloaded their former bundles. That is the step back with which [a retired host can make a second majority](two-hosts-can-believe-in-one-lease.md).

**Cause.** `Failover::is_newer_than` compared only the revisions of the shards that a host can run, and a refill changes no site.

**Fix.** It also compares the number of each group's last refill, and then its vacant seats, at witnesses too. A newcomer whose older bundle differs only in lacking the group still takes it, and is then like a member that is down.

**Cost.** If the workstation's bundles are restored from before a retirement or a refill, running hosts refuse them until that has been repeated. A restart takes any bundle, as before.

**Test.** `a_bundle_from_before_a_retirement_or_a_refill_is_older_also_for_a_witness`.
