# One record, one authority and a neutral interface for devices

All that outlasts a visit is in one saved `DeviceRecord`. One `Authority` says what a host may do to a bus's devices. Drivers are asked for claims, and know their own timers.

## The problem

A device's past lay in five places: its serial number and the states that it had shown in one slot, its cap and limits in the controller's checkpoint, `former_caps` for a reload, `former_serials` for a bus that was switched out, and earlier caps in the bundle and a slot of their own.
Each had its own rule for a reload, a takeover and a replaced device, and each had forgotten one of them at some time. The controller had seven methods to be told of it all. A stepper's doubt was in the checkpoint, which a change of its bus drops.

## The record

A host has one map from a device's number to its record. A reload only drops the devices that have left, so nothing has to be gathered and shared out. The supervisor owns a record's contents, and the controller gets `DeviceFacts` from it in one call.

**How old is a cap?** It counts for 15 minutes after it was read. Saving the time of each reading would write to the disk every 7.5 s for each device. So the record has only the minutes for which the device has been silent, which is 0 for a healthy one.
At a start the host adds the time since its last supervisor ran, or since the last commit was issued. That can be too much, which only makes a cap unknown. A cap lapses only as a session begins, or it would void a commit in force although nothing had happened.

The minutes were at first rounded down, so each restart lost up to one, and a node that restarted every 40 s kept a cap for ever. The record now has the last second of the minute, which bounds the age until the next write.
Saving exact seconds would have cost a write for each failed reading. A restart can now only shorten a cap's life, by up to two minutes, and a device that falls silent costs one write at once.

### Counting on no cap

An inverter that has been replaced and has yet to answer is proved at its predecessor's cap, for those 15 minutes. Silence looks the same from both, so only one rule ends that: a session counts on no cap that it has not just read.
We built that (`Count on no silent inverter's cap`, `4eb36c29`), and ran six sessions on 300 buses from 11 o'clock, with caps of 1.5 kW and `devices-lost-at-each-forecast.toml`:

| seeds 8151 and 8152 | money | curtailed, in kWh | devices served by commits with `assumed` |
| --- | --- | --- | --- |
| a cap counts for 15 minutes | 16.87, 14.45 | 58, 48 | 0, 0 |
| it never counts | 18.79, 16.18 | 81, 70 | 182 of 1,107, and 0 |

It was reverted. Every short outage would pay for a replacement that was made against the procedure, and one session of the twelve lost the proof of its ranges altogether. The median outage of a site is two minutes, so a region would lose nearly all use of its caps.

## Steppers

Each step is saved before it is sent, which costs a write and one more reading. The doubt and its step back are saved too.

| after a restart | before | now |
| --- | --- | --- |
| a step that shows after `write_delay_s` | repeated or undone, and at some times of restart nothing showed that | waited for. No commit is wrong unseen in 234 runs (`a_restart_neither_repeats_nor_undoes...`) |
| a frozen indicator, before the step back | stayed a tap off for good | stepped back, at each of five times of restart |

The search through all orders of events found a case that the first version had missed. A restart between a step back that had shown and the return from it left the stepper a tap from its order. That order is now saved too, and is pursued only if the controller gives it again.

`travel_s` is optional, since old cases must open. A default for every step would make each jam wait that long before it is doubted, and the doubt already copes with a step that shows late. So the default of 30 s counts only where nobody knows whether a step was sent.

**Not done:** doubting a stepper at the end of its range after an empty disk. A first start looks the same, a capacitor that is only on or off is always at an end, and a doubted stepper gets no step. So every new fleet would begin void, and stay so until someone went there.

## Claims

A host marked a device by giving its revert timer another length, and the core did arithmetic on that length. It now writes a `Claim`, which is only a number, and the driver answers with the claim and with how long a setpoint `lasts`.
The numbers are chosen as before, so SunSpec keeps them as the timer's length and writes just what it did. A device whose setpoints never end is not taken to have lapsed once it has been given one.

Letting each driver choose the next claim was considered and not built. The proof that two hosts never share a claim would then have to be made again for each protocol.

## Authority

A supervisor's `Terms` were begun in one file, and changed in three more. One function now picks one of five cases, and one `match` makes the terms. The digests of the simulated hosts did not change.

## A stall made a holder wait nine minutes

While a standby is unheard, a holder must assume that it renews a lost device for 500 s. A stall of 2.5 s copied that time into the device's own timer, where it stayed after the standby was heard. So a tree stayed under local control for 542 s.
A stall now puts the former holders' last write off by no more than its own length (`a_stall_puts_off_the_wait...`). Adding the length alone would be wrong the other way: after a pause of an hour, a new lease would be followed by another hour.

## Harmful facts and displaced settings

What a device did without a setpoint, and whether its timer works, lay outside the record. Silence or a restart reset both to the harmless value. They have tags of their own, which 0.3.0 passes over and drops.
The SunSpec driver keeps its knowledge in the record's `memo`, which a 0.3.0 standby does keep. A test tries every history of three steps, with silence or a restart after each.
The supervisors that only cap, or release a bus that is switched out, still save nothing.
