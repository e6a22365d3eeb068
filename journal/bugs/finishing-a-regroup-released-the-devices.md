# Finishing a regroup released the devices

Found by trying the operator's commands on real processes.

**How it showed.** With a register, `--finish-regroup` released 9 of 13 inverters, although no row had changed.

**Cause.** A host that no longer stood by for a bus had lost its rows, so the bus counted as altered.

**Fix.** Only the hosts that can still run the bus are compared. It costs nothing.

**Test.** `a_bus_that_loses_a_standby_is_not_altered`.
