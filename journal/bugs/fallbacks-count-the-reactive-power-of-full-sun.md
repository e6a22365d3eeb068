# `fallbacks` counts the reactive power of full sun

**Open.** Found by comparing the study with OpenDSS. Inverters with a power factor of 0.95 got caps of 42 kW where 400 is safe, and the warning blamed the loads.

**Cause.** A forecast's `q_kvar` does not say whether it follows the real power, so the proof keeps it under any cap.

**Not taken.** Scaling it with the cap would be unsafe for a plant with a fixed `kvar`. A mend needs a column that tells the two apart. The warning now names this cause.

**Test.** `known_issue_a_plants_own_reactive_power_does_not_shrink_with_its_cap`.
