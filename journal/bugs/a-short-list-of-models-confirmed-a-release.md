# A short list of models confirmed a release

Found by tests on real processes.

**Seen.** An inverter refused the addresses of model 704 for 20 s, and kept session 1 beside session 2.

**Cause.** Each visit chose its controls anew, and found nothing in force in model 123.

**Fix.** The driver's saved memo says that it had model 704 or 705. Their absence is a fault.

**Cost.** Firmware that drops one leaves the device out for 15 minutes.

**Test.** `a_list_of_models_that_ends_early_is_a_fault_until_that_has_lasted`.
