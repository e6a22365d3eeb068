# A cut-off site raised a fallback cap

Found on seven real hosts with standbys, by watching the registers of 20 Modbus devices.

**How it showed.** A site was cut off from its group, but not from the operator, and was handed back. Its inverters gave 9 kW, while its standby committed a session on their fallback cap of 1.5 kW.
Likewise, when a cap of 0 expired under one of 5 kW, the site raised a fallback cap from 0 to 1.5 kW.

**Cause.** Writes for an order need no lease, on the argument that they only move a device towards the order. But a hand-back or a looser cap moves it outwards, and the standby cannot read it.

**Fix.** A host that holds over makes no write for an order that could raise an inverter's fallback cap.

**Set aside.** The standby could forget the cap when it hears the order. It need not hear it.

**Cost.** Such a site's inverters are handed back only when it returns.

**Not checked.** A holder may raise the cap in the seconds between a cut and the end of its lease, and its copy then reaches no standby.

**Test.** `a_site_that_is_cut_off_hands_no_inverter_back_since_its_standby_counts_on_the_fallback_cap`. Its devices take no fallback cap from an order, so the looser cap has no test.
