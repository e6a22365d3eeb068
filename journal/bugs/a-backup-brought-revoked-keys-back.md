# A backup brought revoked keys back

Found by trying the operator's commands on real processes.

**How it showed.** After a rotation the bundles were restored, and `change` and `deliver` exited with 0. A host was back on the revoked keys.

**Cause.** Only revisions of the network were compared, and a rotation has none.

**Fix.** The node remembers the secrets that it has left. [The options](../delivery.md#keeping-a-backup-from-taking-a-host-back) are in the entry on delivery. It costs a small file and a thread.

**Test.** `no_step_of_a_rotation_is_undone` and `revoked_keys_are_refused_by_an_installation_a_reload_and_a_start`.
