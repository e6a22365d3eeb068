# A cap whose notification failed was counted on

Found by tests on real processes.

**Seen.** An inverter was proved at 3 kW and gave 9.

**Cause.** Making a notification counted as a fetch.

**Fix.** A higher limit counts from the attempt, and a lower one once it is accepted.

**Cost.** None.

**Test.** `a_lower_default_control_counts_only_once_its_notification_is_accepted`.
