# A cut-off site raised a fallback cap

Found on seven real hosts with standbys, by watching the registers of 20 Modbus devices.

**How it showed.** A site was cut off from its group, but not from the operator, and was handed back. Its inverters gave 9 kW, while its standby committed a session on their fallback cap of 1.5 kW.
Likewise, when a cap of 0 expired under one of 5 kW, the site raised a fallback cap from 0 to 1.5 kW.

**Cause.** Writes for an order need no lease, on the argument that they only move a device towards the order. But a hand-back or a looser cap moves it outwards, and the standby cannot read it.

**The first fix was too narrow.** A host that held over made no write that could raise a fallback cap. That left the seconds between a cut and the end of the lease, in which the holder may write and its copy reaches no standby.

**Fix.** The record now promises only what no order can take back without the standbys' knowledge.

- Once any order has been for an inverter, its saved and copied record has no lower cap than the case's. So a cap may be loosened at any time, also by a site that is cut off.
- Under a hand-back the record has no cap. The inverter loses its setpoint at once, and the case's cap only when every standby has acknowledged that record.

The first fix is deleted.

**Set aside.** The standby could forget the cap when it hears the order. It need not hear it. A lease that is confirmed after the order does not show that the copy has arrived either: a majority need include no standby.

**Cost.** While a standby is away, such an inverter keeps the case's cap for up to 15 minutes, after which no standby believes a cap. A successor that cannot read a capped inverter allows for the case's cap, and not for the order's.

**Tests.** `a_site_that_has_just_been_cut_off_keeps_no_higher_fallback_cap_than_its_standby_proves_on` and `an_inverter_loses_its_fallback_cap_once_no_standby_counts_on_that`, both through the SunSpec driver.
