# Curves behind a tap were for the wrong voltage

Found by the review of 0.2.0's importers and inputs.

I1. Behind a pandapower transformer on tap +1, an inverter followed its curve to 1.0598 pu, with a limit of 1.05.

**Cause.** A balanced case refers the voltages behind a ratio to the other side. The curve's corners were in those voltages, and the inverter measures real ones.

**Fix.** `buses.csv` has the factor, as `referral`. Devices there get fixed setpoints, and reading a case refuses a `curve` there. A case with phases keeps the ratio itself, so it needs no referral.

`change --add-bus` then still left the cell empty, so a new bus behind a tap could have a curve. A tester of the operator's tools saw that in the code. The bus now takes its parent's, also if it is named before that, which the fix's tester found (`a_bus_that_is_added_behind_a_tap_gets_no_curve`).

**Cost.** Those inverters of a balanced case have no curves. A meter there needs its `base_v` divided by the factor. Cases that were imported earlier must be imported again.

**Tests.** `test_an_inverter_behind_a_tap_gets_no_curve_for_voltages_that_it_cannot_measure`, and `tests/test_commits_hold.py`.
