# A faulty bank was counted on

Found by tests of the drivers on real processes.

**Seen.** A battery with a fault in model 802 or 713 was told 26 kW.

**Cause.** Only the inverter's state was read, which was standby.

**Fix.** Either fault takes it out of service. A bank that is only disconnected may be idling, and does not.

**Cost.** None.

**Test.** `a_fault_of_its_bank_takes_a_battery_out_of_service`.
