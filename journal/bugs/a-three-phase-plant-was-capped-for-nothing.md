# A three-phase plant was capped for nothing

Found by running the studies on small cases, and checking their answers by power flows.

**How it showed.** A plant of 1,400 kW that breaks no limit at any power got a cap of 905 kW.

**Cause.** Each leg had a range of its own, so the proof covered full power on one phase and none on the others.

**Fix.** A fifth polygon carries the part of each deviation that is balanced. `verify` sizes its room with the same code, so its check of the cost became stricter. The enclosure takes a quarter more memory.

**Test.** `a_three_phase_plant_that_harms_nobody_gets_all_its_sun`.
