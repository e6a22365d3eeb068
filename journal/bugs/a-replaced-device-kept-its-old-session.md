# A replaced device kept its old session

Found by trying the operator's commands on real processes.

**How it showed.** An inverter was replaced under its own number. For 19 s the old one held session 1, while those at both adjacent buses held session 2.

**Cause.** `change` found lost devices by bus and number alone, so nobody was told to wait for the old one's timer.

**Fix.** A number stands for other equipment if the change removes it, or if the register gives it another serial number. Without both serials it goes by the address. Such a device counts as lost, and its successor as new. A replacement now costs one `revert_s` of waiting, as a removal does; a first register costs none. A `units` entry that is edited by hand still goes unnoticed, since `change` never sees what it was.

**Test.** `a_bus_waits_for_a_device_that_is_replaced_under_its_own_number`.
