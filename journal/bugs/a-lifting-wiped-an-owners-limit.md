# A lifting wiped an owner's limit

Found by tests on real processes that tried to break [the keeping of orders](../keeping-orders.md).

**How it showed.** A cap below one bus was given and lifted. Hosts then wrote to inverters elsewhere that were handed back, and those lost their owners' limits.

**Cause.** To stay short, a lifting dropped the list of a subtree, and any list of more than four. It so covered every device, in each shard of each host that had it. A host that first heard of the cap in that form repeated its hand-backs, since another host might have left the cap in those devices.

**Fix.** A new lifting first lists just what its order covered of the shard. In a shard that it did not touch, it covers nothing.

**Cost.** A list of more than four within one shard is still dropped. A host that has missed such a cap altogether, and has its lifting only from another host, repeats all that shard's hand-backs.

**Test.** `a_lifting_leaves_the_owners_setpoints_of_other_devices_alone`. `known_issue_a_long_lifting_covers_its_whole_shard` shows what is left.
