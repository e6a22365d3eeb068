# After a change, a handed-back device could fail every session

**Found.** By sweeps with several orders, where the calm last session of seeds 2310030094 and 2340000089 did not converge. Under best effort the commit showed why: a handed-back inverter of 28 kVA had a range of ±12 kvar.

**Cause.** After a change of its bus, a device may have a former site's curve until it has been ready once. One that is handed back is never ready, so it kept that range for as long as the order lasted. On a weak line no proof covers it.

**Fix.** A hand-back removes the curve and reads that back. The supervisor now tells the controller so, which then drops the allowance. A device that is under a cap too is not cleared, and keeps it.

**Cost.** None.

**Test.** `a_change_of_its_bus_gives_a_handed_back_inverter_no_range_for_a_curve`.
