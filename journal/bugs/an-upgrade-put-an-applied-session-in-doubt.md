# An upgrade put an applied session in doubt

Found by testing the upgrades on real processes.

**How it showed.** After an upgrade from wire 4 with a broker, every bus solved the last session again, and reported it as `in_doubt`, while the devices held it.

**Cause.** Store 4 named sessions without their times of issue, and [the upgrade dates them 1970](../formats.md). The broker's retained copy of the last forecast therefore looked newer.

**Fix.** A node passes over a retained forecast that was issued before its store left version 4. The copy that the upgrade leaves has that time.

**Cost.** None, since publishing stops for such an upgrade. If the copy is deleted before the next session, a restart shows the doubt again.

**Test.** `a_forecast_that_was_retained_before_an_upgrade_from_store_4_starts_no_session`.
