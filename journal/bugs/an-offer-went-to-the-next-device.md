# An offer went to the next device

Found by judging commits on real processes by a separate power flow.

**How it showed.** One of a bus's three batteries was removed, and the bus voted on provisional rows from before. Two batteries swapped their parts, and the commit was 161% too dear.

**Cause.** A held forecast's ranges were put in the new order of the devices, and its offers were not.

**Fix.** `Forecast::for_devices_at` moves all that is kept by place.

**Tests.** `an_offer_stays_with_its_device_when_another_is_removed`.
