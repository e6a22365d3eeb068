# Operators were told that too much was well

Found on seven real hosts with standbys, by comparing what the commands said with the registers of 20 Modbus devices.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| With two sites dark, `publish --outcome` said that 21 of 21 buses applied a session. Twelve did. | A buffer's part in the commit counted as applied. | The outcome `buffering`, which is final and is not counted. | `the_buses_at_and_next_to_a_dark_site_are_not_said_to_apply_a_session` |
| `drain` said of four hosts in turn that each might be stopped. Stopping them stopped every bus. | It counted only the hosts that were down already. | It counts the drained ones of its groups too. | `a_host_is_not_said_to_be_spare_while_another_of_its_groups_is_drained` |
| A battery that had been handed back followed sessions again, and showed `complied`. | Any cap, such as a loose one on the whole fleet, replaced the hand-back. | Both hold: it is parked, and left out. | `a_cap_does_not_bring_a_device_that_is_handed_back_into_a_session` |
| `order status` listed a cap of 0, said that all had complied, and exited with 0. The devices gave 2.3 kW. | That cap had been lifted from another folder, and they complied with a second order. | It names a listed order that no device has, and exits with 1. | `a_hand_back_leaves_no_setpoint_cap_or_curve` |
| A site that was cut off took a cap only after 16 s. | A host that holds over visits a device only to renew it. | An order that is not yet met is a reason to visit too. | `a_host_that_holds_over_does_not_wait_for_its_next_renewal_to_cap_a_device` |
| A battery under a cap of 0 gave 5 kW, and showed `complied`. | Its site was cut off, and had been paused past the timer. It visited no more, and repeated its last reading. | A reading that is older than `revert_s` shows `unreachable`. | `a_cap_that_has_run_out_at_a_site_without_a_majority_is_not_said_to_hold` |

**Open.** An inverter that was added under "all solar off" was told 2.4 kW, until `order status` delivered the order again. A host keeps each device's share of an order, and not the order.
Keeping the open-ended orders on the host would mend it, and was not tried. The test is `known_issue_a_device_that_is_added_lacks_the_orders_until_they_are_delivered_again`.

**No bug.** A cap on a battery or load ends when no host reaches it, but that makes no proof wrong. The cap narrows only the published limits, and the range of a device that is left out does not rest on those.
