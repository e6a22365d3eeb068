# An order was confirmed while one disk had it

Found by fault tests of [the keeping of orders](../keeping-orders.md).

**How it showed.** A host answered an order with 200 before any other had its deposit, and also if none ever would. A disk that was lost just after the answer took the order along, beside a live neighbour. So a hand-back was lost, and so was a cap that the device does not keep.

**Cause.** The answer waited for the host's own disk alone.

**Fix.** The answer to a new order waits until a keeper has acknowledged the deposit, for up to 0.7 s, and not at all if no other host is heard. Without a copy it has `is_only_copy`, and `order` names the host. The cap itself waits for nothing.

**A wrong guess.** The wait was 2 s at first. A standby that had just been cut off then counted as silent under `--wait-s 2`.

**Why not a failure.** A fleet of one host could then never confirm an order, and nor could a host whose neighbours have died, which is when orders are needed. The command's log is a second copy, and goes ahead of each forecast.

**Why the host cannot mend the rest.** Take a lone host with an empty disk, and a device that has no revert values and whose timer has run out. The host reads the same from its bundle, the network and the registers whether the last write was an order's parking or a session's setpoint. A hand-back leaves the registers as they are in a device that was only ever released.
Whatever it does in one run it does in the other, so it could be safe only by driving nothing at any first start until somebody vouches for the orders. [No courier can](a-courier-ended-a-cap-that-its-log-lacked.md), and a client of 0.3.0 never would.
An old disk from just before a hand-back is likewise the same as a restart, so a silent inverter is proved at its former cap until the order is delivered again.

**Cost.** One round trip to a neighbour in the answer to each new order, and a key exchange before the first. Beside neighbours that have just died or run 0.3.0 it is 0.7 s. Over slow links the first answer has `is_only_copy`, and a later one does not.

**Test.** `an_order_is_confirmed_once_another_host_keeps_it_or_else_as_the_only_copy`. For what is open, `known_issue_a_host_without_any_neighbour_loses_a_cap_that_its_device_does_not_keep`.
