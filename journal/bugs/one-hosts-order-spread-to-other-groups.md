# One host's order spread to other groups

Found by a mock of a faulty host among real processes.

**How it showed.** After two reloads, one copied cap held 8 of 15 inverters at 0.

**Cause.** At each reload, a shard without a book got all the host's orders, and passed them to its own group.

**Fix.** A book notes which orders it has only from another host, and no other shard inherits those.

**Cost.** A field in the record, which 0.3.0 passes over.

**Test.** `an_order_from_another_host_does_not_leave_its_shard`.
