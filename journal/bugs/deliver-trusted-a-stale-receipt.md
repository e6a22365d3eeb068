# `deliver` trusted a stale receipt

Found by trying the operator's commands on real processes.

**How it showed.** A delivery of `best_effort` was interrupted after its installations, and the edit was taken back. The next run logged in nowhere and said that all was well.

**Cause.** The former receipt stayed valid during an attempt. One from a backup was believed too.

**Fix.** The receipt is removed, with a sync, before each login. It names its own inode and time of creation, so a copy is void. The first delivery after the upgrade, or from a copied folder, logs in to every host. A snapshot of the whole workstation still brings valid receipts back.

**Test.** `an_edit_that_an_interrupted_delivery_has_installed_can_be_taken_back`, `a_receipt_from_a_backup_is_not_believed` and `every_delivery_that_succeeds_in_a_random_series_of_commands_is_true`.
