# A new token lost a replaced host's cap

Found by tests on real processes that tried to break [the keeping of orders](../keeping-orders.md).

**How it showed.** A host without standbys was replaced under a cap, and got a new token before its first start. Its inverter was freed.

**Cause.** The key that seals a host's deposit was derived from its token, so the host could not read what its neighbours returned.

**Fix.** The key is derived once, and kept in the bundle's `deposit-secret.json`. `provision` writes it, and `change` and `rotate-keys` add it to the older bundles that they rewrite.
It equals what the token gave, so it needs no rollout. A host also opens what was sealed under its present token.

**Set aside, and not built.** A key from the hosts' keys: a leaf's only neighbour could forge its orders, and a rotation would lose them. An entry in `host-keys.json`: the rotation of 0.3.0 refuses a key that only one bundle has.

**Cost.** One more secret file, which is never rotated. A bundle of 0.3.0 whose token is replaced before any rotation or change cannot open its deposit, and [loosens nothing](a-lone-host-lost-its-cap-at-the-next-session.md) until it is told.

**A wrong turn.** This was first committed as fab107b5, and reverted because its test never ended. The hosts of that test only advised, and such hosts grant no leases and keep no deposits.

**Test.** `a_host_without_standbys_keeps_its_orders_through_the_loss_of_its_disk_and_a_new_token`.
