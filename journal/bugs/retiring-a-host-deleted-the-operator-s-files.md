# Retiring a host deleted the operator's files

Found by a tester of the operator's tools.

**How it showed.** A `change` that took a host's last bus said only "switch it off", and deleted the host's folder: the only copy of its TLS key and its `units`, and its `data` if it ran from there. A hand edit that lost rows did the same.

**Cause.** `Update::write` had the transaction remove the folder with all that was in it.

**Fix.** The transaction renames the folder to `.retired-N-NAME`, with the first `N` that is free, and the report says so. No command and no `bundles/*/` takes a hidden folder for a bundle, and the host's name is free for a new host.

**Cost.** The retired host's keys stay on the workstation until the operator deletes them.

**Tests.** `the_folder_of_a_retired_host_is_kept`. `a_change_survives_every_fault` interrupts a retirement at each step.
