# A removed inverter stayed capped

Found by following the manual on real processes.

**How it showed.** An inverter that was removed under a cap of 0 stayed off after the lifting, and nothing said so.

**Cause.** The cap had become its fallback, and a removal writes nothing.

**Fix.** `change` refuses to remove a capped device, unless `--released` names it.

**Set aside.** Releasing it as it is removed, which would end a cap that nobody has lifted.

**Cost.** One more refusal.

**Test.** `a_device_under_an_order_is_neither_renumbered_nor_removed`.
