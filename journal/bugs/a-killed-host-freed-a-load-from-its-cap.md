# A killed host freed a load from its cap

Found by tests on real processes.

**Seen.** It drew 18 kW under a confirmed cap of 0, 28 s after the kill.

**Cause.** `WSet` reverted to off.

**Fix.** Under a cap it reverts to 0 W. One that is found resting so without an order is switched off. Models 123 and 124 have no revert values, so for them this is open.

**Set aside.** Parking without a timer would erase the mark that fences former holders.

**Cost.** A lifting must reach the device. Under a cap its two powers go on in two writes.

**Test.** `a_battery_under_a_cap_reverts_to_no_power_until_the_cap_is_lifted`.
