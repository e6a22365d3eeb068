# A new import renumbered the devices

Found by a tester of the operator's tools, on real daemons.

**How it showed.** A pandapower network whose case has no switches was imported again after a transfer. Its two inverters exchanged their numbers. `change` and `validate` said nothing, and the next session gave
each the other's setpoint: 1.094 pu against 1.05, with no `proof_void`. Nor did `change` print an order of switching, since it went only through switches.

**Cause.** `from_pandapower` numbers devices in the order of the tree, and `from_opendss` numbers buses so, and devices in the order of the circuit. `units` go by number. From the bundles alone, a new number looks like a move.

**Fix.** `provision` and `change` keep the case's `name` or `element` of each number in `names.json`, beside the bundles. `change` refuses a case in which a device's number has another name, if either name is also in the other case.
A move, a corrected name and a device that the command itself removes pass as before. `provision` only warns, since the old bundles may be another network's. Both warn of renumbered buses, since importing again is the only
way to enter some transfers in an OpenDSS circuit.

The tester's case is now refused. With the units renumbered and the file deleted, as the error says, it commits at 1.0505 pu.

**What was not done.** Numbering by table and index would have renumbered every fleet's devices at its next import, and an element that is added or loses supply would still shift the rest.

**Cost.** One more file, for cases with names. After such an import, the case or the units must be renumbered by hand.

**What the tester of the fix found.** Regulators and capacitors were left out, so a new import shifted their numbers in silence: 1.087 pu. They now count as devices (`steppers_that_have_moved_up_are_renumbered`).
And `provision` refused a case with a column that is not UTF-8. Such a case now has no names (`a_column_in_another_encoding_does_not_stop_provisioning`). Correcting a name that several devices share is refused too, until the file is deleted.

**Left over.** Bundles of 0.2.0 have no names to compare, and the devices of `add_devices` have none at all. Two devices of one element are not told apart. The test is `known_issue_bundles_without_names_...`.

**Tests.** `an_import_that_renumbers_devices_is_refused` and `a_transfer_in_a_case_without_switches_has_an_order_too`, in `crates/cli/tests/processes/switching.rs`.

A [register](../register.md) now binds each number to its bus, kind, rating and name. Without one, devices that have no names are compared by the first three, and that test is `devices_without_names_that_exchange_their_numbers_are_noticed`.
