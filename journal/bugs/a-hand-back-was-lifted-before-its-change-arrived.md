# A hand-back was lifted before its change arrived

Admitted in [the entry on devices without timers](../devices-without-timers.md#a-hand-back-that-is-lifted-too-early), and shown on real processes (K33).

**How it showed.** An `untimed` device was handed back and removed, and the order was lifted before the host had its bundle. The next session drove the device. The host then started with the new bundle and an empty disk, and the setpoint stayed for good.

**Cause.** Only the node's own record stood against that, and it went with the disk.

**Fix.** `order lift` asks the hosts before it ends a hand-back. It refuses if one still has, under no other order, a device without a timer that the roster has taken from it.

**Still open.** A hand-back can expire, be given or lifted through the API, or be lifted while its host is silent. To refuse for any silent host would let one dead host block the lifting for a fleet.

**Cost.** One more round of requests for the lifting of a hand-back, and up to 3 s if a host is silent.

**Tests.** `the_hand_back_of_a_removed_device_without_a_timer_is_lifted_only_once_the_change_is_delivered`. The three tests of the node's own refusal now lift through the API, and `known_issue_an_empty_disk_abandons_a_removed_device_whose_hand_back_was_lifted_too_early` is one of them.
