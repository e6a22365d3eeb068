# The live view gave a device its bus's figures

Found by using the pages in a browser.

**How it showed.** A device that was planned at -0.483 kW showed 7.7 kW. One that was capped at 0 showed 10.4 kW.

**Cause.** A node's summary had nothing of a single device but its problems.

**Fix.** It has each device's state, setpoint and order. The bus's figures are named as totals.

**Cost.** That list is sent whenever it changes. A node of release 0.3.0 sends none, and the page says so.

**Test.** `test_a_device_shows_its_own_setpoint_and_its_order`.
