# A restarted standby passed no order on

Found by fault tests on real processes.

**How it showed.** The operator reached only a standby, which had the cap on disk. Its holder left the inverter at 8 kW.

**Cause.** A standby told of an order only as that changed its book, since an old disk could otherwise bring a lifted one back.

**Fix.** Liftings are kept, so the whole book is safe to tell, with its hand-backs.

**Cost.** None.

**Test.** `a_standby_passes_on_what_it_has_from_its_disk_and_hand_backs_too`.
