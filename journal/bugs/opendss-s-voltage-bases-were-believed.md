# OpenDSS's voltage bases were believed

Found by importing published feeders, and solving their setpoints in OpenDSS.

**Seen.** A circuit of 33 kV said `calcvoltagebases` and listed no bases. OpenDSS took 34.5 kV from its own list, the commit left 1.098 times the nominal voltage, and `verify` passed. A street of 400 V got a base of 480 V, and a home at 279 V was proved to be within its limit. Other published feeders were refused for having no base.

**Cause.** OpenDSS gives each bus the nearest base of a list, however far that is. A base changes none of its own results, so files are careless with it. For us it is the limit.

**Fix.** The import solves the circuit with no load, no taps and the source at 1 pu, which gives each level of voltage as its nameplates have it. A base stands if that, a winding or a customer of the level is within 1% of it. Any other bus gets the commonest rating of the level's customers, or else of its windings.

**Wrong guesses.**
- *Compare with the no-load voltage alone.* That refuses every British and Australian street, whose windings give 433 V for a nominal 400. So the customers count too, and a base that the file lists may be up to a tenth below a low-voltage winding.
- *Take each bus's own voltage to ground.* An open delta's nodes float, and so do those of a spur behind a delta: two tests of the import got bases that were 20 to 40% off. The voltage between phases now comes first, and the bus with the most phases speaks for all that lines join to it.

**Checked.** No base changes in the IEEE 34, 37, 123 and 8500, the European LV feeder, or EPRI's ckt5, ckt7, ckt24 and K1. It adds about 0.3 s to reading the largest of them.

**Test.** `test_limits_are_shares_of_a_voltage_that_the_equipment_is_rated_for`.
