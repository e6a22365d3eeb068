# One hung host hung `deliver`

Found by trying the operator's commands on real processes.

**How it showed.** With one host's syncs hanging, `deliver --wait-s 15` still ran after 150 s, and never tried a briefly dark host again.

**Cause.** Attempts went in rounds, and each round waited for all its logins without a limit.

**Fix.** Each host has its own attempts. A login is ended with its descendants once `--wait-s` and a minute have passed. The first fix (6820748d) gave it a process group of its own. It could then ask for no password, and outlived a closed terminal with its host's lock.

**Test.** `a_login_that_hangs_holds_up_no_other_host_and_is_ended_with_all_that_it_has_started`.
