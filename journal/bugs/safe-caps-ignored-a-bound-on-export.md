# Safe caps ignored a bound on export

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** Under the caps a bus exported 549 kW, with an `export_max_kw` of 200.

**Cause.** The proof knew only voltages and currents. It also left out a session's jump factor.

**Fix.** The enclosure bounds real power too, from the polygons of voltage and current, and uses each session's own limits.

**Test.** `the_caps_keep_a_bound_on_export`.
