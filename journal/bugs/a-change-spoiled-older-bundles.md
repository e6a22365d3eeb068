# A change spoiled the bundles of an older version

Found by following the upgrade from 0.2.0. Who did that was not recorded.

**Seen.** `change --bundles` of this version ended with 0 on bundles of 0.2.0. It had rewritten `sites.json` so that 0.2.0 refused it, under a `node.toml` that this version refuses.
It had also dropped keys, and put tokens into `tokens.json` that the running nodes did not know. The bundles are the only copy of the keys.

**Cause.** Only `node.toml` names the version, and `change`, `rotate-keys` and `access-list` did not read that.

**Fix.** They check the version of every bundle before they write.

**Test.** `bundles_of_another_version_are_left_alone`.

**Cost.** Until its upgrade, a fleet must be changed with its own version's tools.
