# Judging a device by what it is measured to do

Each reading of a device is held against its setpoint. A miss of 20 s is a problem, and later sessions ask no more than the device gave. This replaced guessing from state bits whether a device would wake.
`crates/core/supervisor/src/delivery.rs` judges, and `ability.rs` learns.

## The problem

A battery that showed RUNNING, read back −295 kW and measured 0 was believed through three commits, with its feeder at 1.061 pu against 1.05. The node read that 0 at every visit and showed it in the status. Nothing compared it with the setpoint.

Meanwhile the driver had grown a table of 15 rules about state bits, with timers for waking and a saved memory of which bits a device had ever shown. [Each rule mended one make and broke another](bugs/a-tripped-device-was-counted-on.md), because the bits cannot tell a battery that will wake from one that will not. Only telling it to can.

## What counts as a miss

| question | choice | why not otherwise |
| --- | --- | --- |
| how far off | 5% of the rating | IEEE 1547 demands no better of a device's meter. Less would blame meters that meet the standard |
| how long | 20 s and three readings on one side. Up to 60 s while it closes in | the plant's flexible loads need 20 s for their range, and a first plan of 14 s would have blamed a battery that takes 18 s to wake |
| from when | the reading just before the write | it costs no request. Counting from the first reading after the write would add up to 7.5 s |
| a curve | anything from the proved point to the curve at the measured voltage ± 0.01 pu | the device lags its voltage by 10 s, and may measure another phase than it steers by |
| too little sun | only under 1% of the rating, where over 12% was proved | a cloud leaves a quarter in the simulated weather, and less in real storms |
| no meter for reactive power | `unverified`, and real power is still judged | the driver gave 0 for a missing point, which would have been a miss |

A dead battery is found 19 to 21 s after its setpoint is written (`a_dead_battery_is_found_in_twenty_seconds...`).

**The 5% is a blind zone.** The first test of an inverter without reactive power failed, because the optimum had told it less than that. The feeder stood at 1.0513 pu, and the inverter showed `verified`.
Many small misses can add up. Only a measured voltage shows those, which is why `beyond_limit` exists beside this.

## No false alarm

The plant's devices now have dead times of 0 to 8 s. Their meters lag by up to 3 s, are off by up to 2% and 0.005 pu, and have noise of 0.5% of the rating. The lines and the source differ from the case, and the loads wander.

A whole day on 40 buses with 30 devices is 2,592,000 device seconds. `nor_do_they_in_a_whole_day` runs it, and twenty minutes of it are an ordinary test.

| control | sky | seconds verified | seconds with an alarm |
| --- | --- | --- | --- |
| curves | broken | 2,580,059 | 0 |
| curves | fronts | 2,580,644 | 0 |
| curves | dull | 2,580,235 | 0 |
| fixed | broken | 2,578,920 | 0 |
| fixed | fronts | 2,577,663 | 0 |
| fixed | dull | 2,575,272 | 0 |

The rest were changeovers and settling. No simulated cloud takes over 75% of the sun, so this does not test the threshold for a dead inverter. A test with 3% of the sun does.

## What is learnt

**One direction at a time was not enough.** A dead battery that is barred from charging is next counted on for reactive power, and then for discharging, and each voids a commit. So one that gives nothing at all is told 0 in every direction.
That had been tried with the state bits, and had stopped a tree whose full battery was needed for discharging. So the directions that were not tested are only *presumed*, and open again when a session finds no solution. The old setpoints are then breaking limits anyway, so trying costs nothing more.
The same rule lets a sleeping inverter be asked for reactive power. Both cost one failed session.

That went too far at first. A full battery that is told to charge gives nothing too, so it was told 0 when energy had become dear, where it used to discharge 20 kW. Each trial at noon then doubled its wait towards the evening peak.
So real power the other way now stays open, and a dead battery can void one more commit if a session wants that. A battery that delivers again is tried at once.

Two more healthy devices were blamed. One that ramps by 1.5% a second was still on the wrong side 60 s into a reversal, and stayed left out after it had arrived. Arriving now ends that.
And a miss that went on under one old setpoint, as at sunset while sessions fail, doubled the rest without any trial. Only a new miss does now.

An inverter that gives no reactive power at night also gives nothing at all. Presuming its real power away would cap it at 0 at dawn, for a rest that had doubled all night. So its sun is closed only by a miss of its sun.

**A full retry would void a commit with the full error.** A trial asks for 15% of the rating more than was delivered, which is three times the tolerance. In `a_dead_battery_is_tried_with_little...` a battery of 40 kVA is told 6 kW in sessions 4, 9 and 18, and has its whole setpoint again from session 19, having been mended in session 10.
The cost is that wait: with rests that double, it is at most about as long as the fault had lasted.

**A device that gives too much cannot be narrowed,** since each range holds 0 and it is already beyond its order. It is left out, without its cap, and its range is widened to what it was measured to do.

**So is what a device does without a setpoint.** At first only a miss widened the range. A battery that refused writes and ran its own 18 kW was proved for 0 in three sessions, at 1.061 pu. Now each reading from 20 s after its last setpoint counts, if it is over 5% outside the range.

**A restart keeps what was learnt,** and begins a rest of ten minutes. Forgetting would void a commit at each restart, and keeping a rest of a day would leave an operator no way to say that the device is mended.

## Measured limits

`beyond_limit` first held each device's voltage against its site's band. Behind a tap, an imported case has that band multiplied by the bus's `referral`, and a device measures the real voltage. With a referral of 1.05, a healthy 0.981 pu raised the alarm for good, and 1.09 pu raised none.
The bundle now has the referrals beside its sites, so that no fingerprint changes. An earlier bundle has none. There the middle of the band may be the referral, and a voltage must be beyond the limits on both readings.

## What it costs

- **A meter that lies is believed.** A device that obeys and measures 0 is told 0. Registers cannot tell it from a dead one, and this side is safe. The sweeps' erratic meters would have lost healthy devices their places in this way, so each lies about its device for only 12 s in every 144. At first that was 12 s in every 24, which passed only because a missing reading ended the count.
- **The first commit is still wrong,** for 20 s unseen, and then until the next.
- **A device that is switched off, and has shown only zeros since its driver started,** is counted on until it misses, unless its record says that it was off.

## A device that misses only now and then

A device that hunted between 0 and its setpoint every 8 s stayed `settling` for ever, since each good or missing reading ended the count. So did one that swung from one side of its band to the other.
The time outside the band is now a leaky bucket: a second of being right takes off a ninth. By arithmetic, it fills to 20 s within a period if the device is wrong for 16% of it.

- **The first arrival empties the bucket.** Otherwise a device that takes 18 s to wake would have 2 s left for the rest of the period.
- **A miss that has come back outlasts the next right reading.** Otherwise each right reading would end the limit that was learnt, and the next session would count on the device again.
- **Its rest doubles although it delivers in each trial.** A right reading ends a limit, and with it the count of rests, so an erratic miss takes that count up again.

An inverter that is over its cap for 3 s in every 45 s raises no alarm in 50 minutes, and nor do the twenty minutes under clouds. A device that is wrong for under a tenth of the time is never found.

## Not mended

A healthy device that answers two writes too late is still rested for 30 minutes. It gives the same answers as one that hangs whenever it is switched on, and no measurement is taken of a setpoint that never lands.
A shorter first rest would only trade this for more void commits with the second kind.
