# A lifted order came back

Found by fault tests on real processes.

**How it showed.** A home missed a lifting and 32 later ones. On its return it capped its inverter again, and `order status` listed nothing.

**Cause.** A book kept 32 ended orders, and dropped a lifting whose scope was empty.

**Fix.** A book keeps 8,192 liftings in a short form, whatever their scopes. The courier lifts any order that a host still reports.

**Cost.** Each lifting stays in the store.

**Test.** `an_old_disk_brings_no_lifted_order_back_however_many_were_lifted_since`.
