# An old disk brought a client's rating back

Found by tests of the drivers on real processes.

**Seen.** A battery of 0.5 kW was told 4 kW, at 1.063 pu.

**Cause.** The saved settings were believed, and a client cannot be asked for them.

**Fix.** A bus whose tree has committed a later session than its last vote knows that its disk is old. Its clients are then left out until they send their settings. That doubt is saved.

**Rejected.** Doubting after every start would leave each client out after each restart. Forgetting the settings would take an operator's cap from a client that takes only shares.

**Cost.** Such a client must be restarted. A disk that has missed no commit, or has no vote, still passes for a current one, and then only the measurements show a changed rating.

**Test.** `settings_from_an_old_disk_are_not_counted_on_until_the_client_sends_them_again`.
