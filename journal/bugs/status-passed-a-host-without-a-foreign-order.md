# `order status` passed a host that lacked an order from elsewhere

Found by testing the operator's tools on real processes.

**How it showed.** The bundles were restored from a backup, and the log of orders with them. A cap for the whole fleet, given since, never reached a host that had been away. `order status` listed it as given from elsewhere, and exited with 0.

**Cause.** The audit expected only the log's orders of the hosts.

**Fix.** A host says whether an order that it keeps is for the whole fleet. With that, and with the devices and subtrees that hosts already report, the audit finds each host that lacks one, and the command exits with 1.

**Set aside, and not built.** Passing such an order on. One compromised host could then [cap the whole fleet](one-hosts-order-spread-to-other-groups.md).

**Cost.** None. A courier sends each host only its own part of a list, so a host whose part no other has is still missed.

**Test.** `status_fails_while_a_host_lacks_an_order_that_the_log_lacks_too`.
