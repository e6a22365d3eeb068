# A restored rotation changed no key

Found by testing the operator's tools on real processes.

**How it showed.** The bundles were restored from a backup that was taken during a rotation, and the hosts' own keys were copied in. The next `rotate-keys` ended after two steps, said that old keys are refused, and had changed none.

**Cause.** The command went by its note of the last step, which had come back with the backup.

**Fix.** Each step also notes a digest of the keys that it leaves. If any link has others by now, the rotation begins anew. At first one link with the noted keys was enough to go on, but a stolen host's bundle can only come from the backup.

**Cost.** One more file beside the bundles during a rotation.

**Test.** `a_rotation_begins_anew_if_its_progress_is_from_a_backup_and_its_keys_are_not`.
