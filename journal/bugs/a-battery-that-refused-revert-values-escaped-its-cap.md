# A battery that refused revert values escaped its cap

**Found** by tests on real processes, with a battery whose `WSetEnaRvrt` stays 0.

**Symptom.** Under a cap of 2 kW it went back to its own 7 kW, although its host was up and it obeyed every setpoint.

**Cause.** Under a cap the driver has a battery revert to no power. Those settings are written before the value, so their refusal failed every write.

**Fix.** The driver notes the order under which they were refused, and holds the battery by renewals alone. The order then shows as not lasting. Another order, or a restart, tries them again.

**Cost.** Such a battery gets its cap one retry later, after 2 s. A passing refusal counts like a lasting one.

**Test.** `a_battery_that_refuses_revert_values_is_held_to_a_cap_by_its_host`, of the SunSpec driver.
