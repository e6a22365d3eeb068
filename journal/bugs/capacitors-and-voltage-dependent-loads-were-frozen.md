# Capacitors and voltage-dependent loads were frozen

Found by the review of 0.2.0's importers and inputs.

I4. With a pandapower capacitor of 3 Mvar a commit gave 1.0615 pu against 1.05, and a load of constant impedance put its line at 106.8%.

**Cause.** A balanced case has only constant powers, so the import fixed both at the network's own voltage. It compared itself with pandapower in that same state.

**Fix.** `_pandapower/room.py` bounds what shunts can do within the band, and narrows the limits by that. If that is over 5% of a band or rating, or a load depends on its voltage, the case gets three equal phases,
which hold shunts and load laws exactly. A device at the bus of such a load is refused, since pandapower scales its power too.

**Cost.** MV Oberrhein's limits, in a band of 0.9 to 1.1, are narrowed by up to 0.0045 pu and 2.6%. A case with phases has no switches, and takes the slower unbalanced solver. Of 15 random ones, one failed to prove its cost.

**Switching.** The room was at first sized only for the switches as they were imported, and a commit gave 1.0552 pu after `feederwide change` had moved a capacitor onto a long line.
Now `buses.csv` keeps what each bus's shunts can do, and its limits without room. `change` takes the room out, switches, and sizes it again with the importer's own code, `grid::shunts`.
So switching can affect more hosts: all whose limits move.

A switch also moves its own line's charging, which the forecasts have where it was at the import, or lack if the line was open at both ends. Closing such a cable gave 1.0598 pu.
`switches.csv` now has the charging, and `change` adds what has moved to the swing at each end. That room is for the whole of it, so it is wide for a long cable; importing the network as it is now switched takes it back.

**Tests.** `test_a_capacitor_is_allowed_for_at_other_voltages_than_the_networks_own`, `test_a_capacitor_is_allowed_for_after_it_is_switched_to_another_line`, `test_the_charging_of_a_cable_is_allowed_for_after_its_switches_have_moved`, `tests/test_commits_hold.py`, and `test_a_load_that_depends_on_the_voltage_keeps_its_law`.
