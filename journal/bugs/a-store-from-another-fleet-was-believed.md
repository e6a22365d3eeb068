# A store from another fleet was believed

S3, and with it A8 and the second half of X8. A spare host still had its store from a trial of the same case. It gave its devices the trial's setpoints, and if the trial had got to a higher session,
every other bus released.

**Cause.** A record was bound only to its bus, and a vote to its site. Nothing named the fleet.

**Fix.** `provision` draws a number for the fleet. It is in `sites.json`, which `change` keeps and nobody edits, so it cannot be carried over with the settings.
A store keeps the number of the node that made it, and a node of another fleet sets it aside. A running node refuses to reload a bundle of another fleet.

**A bus that is moved into the centre's shard** (A8) could let a session be committed twice: the restarted centre no longer asked that bus whether it had taken the decision. Buses are moved by
provisioning anew. That now restarts every controller of the tree, and a tree without a survivor never commits a forecast from before its boots.
What remains is to remove a bus and add it on another host, in two changes within one session, which the procedure for changes forbids.

**Cost.** A table in the store. Provisioning anew needs a restart of each node, which starts with an empty store.

**Tests.** `the_store_of_another_fleet_is_set_aside` and `a_bundle_of_another_fleet_is_not_reloaded` in the node, and `each_fleet_has_a_number_of_its_own`.
