# A store from another fleet was believed

Found by the review of 0.2.0's storage.

S3, and with it A8 and the second half of X8. A spare host still had its store from a trial of the same case. It gave its devices the trial's setpoints, and if the trial had got to a higher session,
every other bus released.

**Cause.** A record was bound only to its bus, and a vote to its site. Nothing named the fleet.

**Fix.** `provision` draws a number for the fleet. It is in `sites.json`, which `change` keeps and nobody edits, so it cannot be carried over with the settings.
A store keeps the number of the node that made it, and a node of another fleet sets it aside. A running node refuses to reload a bundle of another fleet.

**A bus that is moved into the centre's shard** (A8) could let a session be committed twice: the restarted centre no longer asked that bus whether it had taken the decision. Buses are moved by
provisioning anew. That now restarts every controller of the tree, and a tree without a survivor never commits a forecast from before its boots.

**A bus that is removed, and added again on the centre's host,** did the same within one fleet (the rest of A8, X8 and K28). A tree's fingerprint now covers which neighbours share a home, so the forecast
names only the old tree, and the new one can neither commit nor close that session. A reload restarts a controller whose neighbour has entered or left its shard.

**Cost.** A table in the store. Provisioning anew needs a restart of each node, which starts with an empty store.

**Tests.** `the_store_of_another_fleet_is_set_aside`, `a_node_opens_its_store_for_the_fleet_of_its_bundle` and `a_bundle_of_another_fleet_is_not_reloaded` in the node, and `each_fleet_has_a_number_of_its_own`.
`switching::a_bus_that_comes_back_on_the_centres_host_does_not_let_it_decide_again` in the controller, and `hosts::a_tree_commits_after_a_bus_has_come_back_on_its_neighbours_host` in the simulator.
