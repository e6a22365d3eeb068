# The changeover

Between two sessions a device is released onto a *bridge*: local settings that keep it between its old and its new power. That holds a solar inverter's real power and any device's reactive power.
It cannot hold the real power of a battery or a load, since nothing but a setpoint does that. Those are [changed in place](in-place.md) where the neighbours allow it.

*From outside the repository:* the audit and the script with two Modbus inverters.

## The problem

A released inverter went to its fallback cap. Two inverters with 8 kW of sun and a `fallback_kw` of 1.5 were cut to that in every changeover, although no session curtailed them.
Without a cap, a curtailed inverter jumped to all its sun and dropped its reactive power.

## What promise 2 allows

The referee reads the logs: no bus logs `apply` while a neighbour's last `apply` of another session lacks a `release`. Any option below passes that.
The audit reads the registers, and is stricter. A device counts as holding an older session if `WSet` or `VarSet` has been on without a break since before the new session was issued, **whatever its value.** A value that changes while its switch is on is a finding too.
So even a device whose order does not change must be switched off and on.

## Options

| | | verdict |
| --- | --- | --- |
| A | Keep the setpoint on, at the midpoint of old and new | It holds every device, under any driver. But a check of the registers cannot tell it from an old setpoint. It would have passed the audit only if it were kept from devices without meters, which the audit's happen to be. A make that takes a limit only as that is switched on would also stay at its first one. Not built |
| B | Switch the setpoint off, under local settings: the separate limit, and a slow curve | Chosen |
| C | Let a bus whose neighbours have no devices release last, and apply at once | It would shorten a battery's gap to a few requests, and not end it. The bus could no longer save before its order, so a crash would release what it had just applied. Not built |
| D | Hold a battery by the two rate limits of model 124 | Those are how older batteries are given their setpoints, so it is A under another name. Not built |

We put every device of 200 buses at noon into each state for two seconds, in the plant (`cargo test -p feederwide-plant --test stages bridge -- --nocapture`). Each cell has the worst excess of a voltage,
and then by how many kW the inverters, and the batteries and loads, moved.

| | released | B | A |
| --- | --- | --- | --- |
| fixed setpoints | 0.0217 pu, 7.7, 21.1 | 0.0072 pu, 0, 21.1 | 0, 0, 0 |
| with a `fallback_kw` of 1.5 | 0 pu, 150.4, 21.1 | 0.0072 pu, 0, 21.1 | 0, 0, 0 |
| and with curves | 0.0023 pu, 283.9, 2.9 | 0 pu, 0, 2.9 | 0, 0, 0 |

**The dip had been hiding the batteries' jump.** With the sun held, batteries that stop charging now raise the voltage for those seconds. Curves give them a slow ramp.
On Modbus, the lowest output of those two inverters after any write is now 8.00 kW.

## The design

- **Each power is the one nearest to 0 between old and new.** For an inverter that is a limit which both sessions imply.
- **The order of the protocol is unchanged.** The agreement only tells which setpoints will follow a release, if the bus can apply that commit and has not been rewired.
- **To all but that one release, a bridge is something in force.** It runs under the revert timer, and neither a successor nor a holdover renews it. Its own host ends it after 60 s, and the release for a later commit waits for its end.
  So a changeover that a cut holds up ends at the fallback.
- **Under a timer of over 47 s a bridge can linger.** It lies in the box between 0 and the new setpoint, but not in the slanted range of a lingering setpoint. So the range is that box for as long as a bridge can outlast the neighbours' wait.
  A successor that cannot reach the device must assume one, for about 90 s with a timer of 120 s. At first such timers got no bridge at all.
- **A function that the case does not use is borrowed:** the limit of an inverter without a `fallback_kw`, and model 705 of a device with a fixed `q`. The driver's clearing of leftovers switches it off again.
- **An inverter that absorbs, and has no curve to go on with that, gets its fallback cap** as before. All its sun without its reactive power is an overvoltage.
- A device that refuses a bridge would have delayed every changeover. It gets only the limit from then on.

Two first attempts were caught by the simulated registers as "two different setpoints". One replaced a session's curve while `WSet` was still on. The other rounded a lifted limit up by half a watt, which is several steps of a small inverter.

**Model check.** Where devices can go dark, a bus now keeps its bridge until its next confirmed order, and each commit must cover the session that it leads to. The four such searches that run with the tests end, the largest at 720,637 states.

## A device that is lost in a session

Its neighbours still wait until its timer has surely run out, which is 34 s, and so are late if it is lost after 26 s. Promise 2 leaves no choice: the device may be alive, and holds the old session until then.
A shorter timer during sessions would shorten that, but the timer's length is also the mark that fences former holders, and a restart in a session would then drop setpoints.
What has changed is the cost. Their inverters wait on their bridges, and do not move (`changeover::so_does_one_that_waits_for_a_neighbours_lost_device`). No other bus waits.

## A silent regulator under its own control

It still fails every session, as does one that has never answered. We moved each of the seven regulators of the IEEE 123 through its 33 positions, under the committed setpoints of four sunny cases.
The limits held in 3 to 16 of them, and the worst position was 0.053 to 0.130 pu outside. No setpoints can mend that: the positions span 0.2 pu at the regulator's own terminals, and the limits 0.1 pu.

| option | verdict |
| --- | --- |
| Prove all positions | Impossible for a regulator, as above |
| Prove those that its control can choose | Needs the control's band and compensation, which a case does not have, and a range of turns ratios in the certificate |
| Hold it at its last position, with `proof_void` | That is an assumption, and false for a control that is doing its job |
| Give a capacitor a range of reactive power, like a silent device | Possible, and not built. Ranges, the record and `verify` know only devices, and its power goes with the square of the voltage |

## A bridge outlasted its minute

The sweeps checked neither a bridge's powers nor its age. Writing that check (`watch/bridges.rs`) showed that the 60 s were not kept. The host ended a bridge only at its next visit, and renewed it until then.
So a device that was lost after 32 s on its bridge still had it at 60 s, and by arithmetic for up to 90 s. A bridge is now renewed only if its timer would still end it in time, which leaves it over 48 s. The wait for a neighbour's lost device is 44 s at most.
A timer of over 57 s could not do that, until bridges got [timers of their own](bugs/a-bridge-outlasted-a-minute-under-a-long-timer.md).
None of 990 new seeds from 815000000 on failed, of which 240 ran the SunSpec driver and 190 had standbys.

## A slow ramp for batteries and loads

Their jump is the 0.0072 pu above. Promise 2 allows no setpoint meanwhile, but `WRmp` is a local setting. In the plant, with their rise held to 1% a second on a bridge, they moved by 2.9 kW for 21.1, and **no limit was exceeded,** with or without caps.

The driver still does not borrow it. `WRmp` has no revert timer and no switch. A host that dies on the bridge would leave it slow for good, with the installer's value lost, and a successor cannot tell our 1% from an installer's.
The found value would have to be saved in the device's record first, and a lost disk would still lose it. A case that gives these devices the `control` `curve` hands that register to the node, and has the slow ramp today.

Reading that code showed another fault. Giving a borrowed curve back set `WRmp` to 100%, and so undid the slow ramp that the manual advised. Only a ramp of 1% is now taken for ours.

## The ramp is borrowed after all

Tests on real processes had a battery that holds a line at its rating, and answers in 40 ms. With the same forecast twice, each changeover took it to 0.

The device's record now has a memo of the driver, which is saved and copied to the standbys. `WRmp` is noted there at every visit, and so long before a changeover slows it.

| | the line's excess | for |
| --- | --- | --- |
| released | 47% | 0.8 s |
| with `WRmp` at 1% a second | 1% | 0.25 s beyond the tolerance of 0.5% |

- The next setpoint or parking gives it back, and so does the first visit after 50 s, under an order, or by a successor.
- The driver first writes the found value over itself, so that it borrows none that it could not give back. A device that refuses is released as before.
- A ramp of 1% that appears under an unchanged claim, with no changeover since the last visit, is the installer's.

**It does not close the gap.** The standard has `WRmp` only for a rise, so that a battery which discharges may still drop at once. That of the test heeds it both ways. 1% is the slowest ramp that the register can hold, and the rest of the excess is the time
that the changeover takes. A disk that is lost within those seconds leaves the ramp slow, which shows as a late or missed setpoint. It costs two writes a changeover.
