# A metered client counted as capped before it had measured

Found by tests on real processes.

**Seen.** `order cap` ended with 0, and said that the inverter could not measure. It went on at 9 kW under a cap of 0, and its readings said so.

**Cause.** A reading from before a new control is withheld, and a device without a reading passed for one without a meter.

**Fix.** The record says whether it has measured in the last 30 minutes. Such a device is `pending` until its first measurement under the cap, and one that has exceeded the cap stays so between two readings.

**Cost.** The command waits for a client's next reading, and exits with 1 if that comes after `--wait-s`.

**Test.** `a_cap_waits_for_a_measurement_of_a_device_that_has_a_meter`.
