# Devices without timers, the probe, and fewer writes

All seven published register maps that have a control model can be driven. Four need the `control` `untimed`, and linger while they are silent.
A `revert_s` of 120 needs a tenth of the writes, but is not the default. No physical device has been driven.

*From outside the repository:* the published maps, and the script that served them.

## The problem

Three of nine published devices could be driven. Two SMA inverters and an OutBack hybrid have no revert timer, and a FranklinWH battery has none for reactive power.
The OutBack takes only per cent. The two SolarEdge maps have no controls at all.

## Who knows that a device has no timer?

The supervisor already let a device linger that it had *seen* to hold a setpoint with no timer. The hard case is a host with an empty disk and a silent device.

| option | verdict |
| --- | --- |
| Learn it from the registers, and save it | Not built. A lost disk forgets it, the device is waited out, and promise 2 breaks |
| Take every silent device without a record for untimed | Not built. A twentieth of a fleet is offline for good, and each would keep its neighbours out from the first start on |
| Let the case say so | Chosen. Every bundle, standby and simulation has that, and a node refuses the device until it does |

It is a third `control`, and no new column, since a curve needs a timer too. It also covers a timer that exists and does not work, which an owner reports of the FranklinWH.

Nothing was added to the agreement or the proof. The timer of such a device just never runs out, so [lingering and buffers](dark-sites.md) do the rest.

- **All or no timers.** With one timer of two, a lost device would keep half a setpoint, and still need renewals. So any that it has are set to 0.
- **No mark.** The mark is the timer's length. So all that rested on it is off for such a device: every write without the lease, and "unchanged" as evidence for a setpoint.
- **A cap comes free.** Only a release ends the setpoint, and that can write the cap. So even model 123 keeps a `fallback_kw`.
- **A trap.** The driver took a limit with no timer for a lasting cap. A session's own setpoint would then have narrowed the range that is proved after its release.
- **Removal waits for a hand-back.** A device that has left the case keeps its setpoint for good, while its neighbours go on. `change` only warned of that at first. It now asks the hosts, and refuses unless they show the device handed back, or `--released` vouches for it. A release as the node reloads was not built, since a silent device would miss it.

The larger SMA shows its limit and its reactive power as "not implemented", though its mode names them. The driver writes them anyway, and reading back decides. A real one may never read them back.

`sweep --untimed` takes the timers from a fifth, a half or all of the devices:

| with | new seeds | failing |
| --- | --- | --- |
| nothing else | 200 | 0 |
| `--failover` | 200 | 0 |
| `--sites --failover --layout real` | 100 | 0 |
| `--caps --device-request-ms 20` | 120 | 73 at first, and 0 on the same seeds since |

The 73 were the simulated map's mistake. It knew a cap only by its revert values, and took one that a release had written for a setpoint.

## A tenth of the writes

Two switches every 7.5 s are 23,040 writes a day. Even one write at the last moment of a 30 s timer is 2,880, so only a longer timer can give a tenth.
One write from switch to switch would halve the requests, but writes more registers, and a late one would carry a value.

These are one seed of a generated region with 1,200 buses, 502 devices and 24 sessions, under its `outages.toml`, with standbys, `bursty` links and the real layout.
It is from before `Make the generated region harder`. The writes were counted at a simulated inverter under a real node.

| timer | renewed every | writes in 240 s | served, of 11,324 | last device told, p99 | `exposed`, summed over the sessions | money |
| --- | --- | --- | --- | --- | --- | --- |
| 30 s | 7.5 s | 64 | all | 7.7 s | 2,963 | 39.72 |
| 120 s | 80 s | 6 | all | 36.3 s | 3,174 | 39.68 |
| 300 s | 80 s | not counted | 99.95% | 7.7 s | 3,024 | 39.71 |
| 30 s, and half of the devices untimed | | 0 for those | 99.91% | 8.4 s | 3,064 | 43.86 |

So there the cost of 120 s is not the served share. A lost device falls back four times as late, and lingers through a session that it could have been waited for in. Its wider range exposed 7% more.

These runs are from before changeovers were bridged. A bridge's writes were not counted.

**The default stays 30 s, so by default the tenfold cut is missed.** `Give a register's fleet a timer of 120 s by default` (`9a757d67`) was reverted.
The sweeps and the results are all for 30 s, and what ships must be what is simulated. Hand-written tables were also released with 30 s, and scripts wait for that long.

A second look found what that region had hidden, since few of its devices are lost in any session. With a tenth lost at each forecast (300 buses, seeds 8151 and 8152), 120 s served **84%** of the reachable devices where 30 s served all, and cost 20 and 26% more.
A lost device lingers, and its neighbours are left out. For the same reason nobody waits for it, so the time outside the limits fell from about 200 s to under 60 s.
And a lost device would keep its [bridge](changeover.md#a-bridge-outlasted-its-minute) for 120 s, where promise 2 says 60.
A tenth of the writes needs renewals 75 s apart, so any timer that allows it has that fault. So the default cannot reach the cut and keep that promise.

### The holdover

The inequalities of `timings.rs` are unchanged. But they allow only three renewals under a timer of 118 to 120 s, and the last one before a split can now be 80 s old.

| a holdover renews when this is left | outcome |
| --- | --- |
| a fifth of the timer, as before | By arithmetic the setpoint can end after 328 s of the 360 |
| 8 s, and then 10 s (`Leave a long timer ten seconds in a holdover`) | An old test lost the setpoint in an unseen pause of 20 s. We first blamed the count, wrongly |
| **a fifth, or as little as 6 s if the renewals that are left would not cover the rest** | Chosen. It changes nothing for 30 s |

A renewal just after the lease's last confirmation still uses one of the three. By arithmetic the setpoint then ends after about 340 s, which is the known issue of long timers.

## The probe

It runs the driver's own discovery, first with all that a case could ask for, and then with less until that succeeds. So it cannot disagree with a node.
It sends nothing while the timer runs, since a make may restart that at any request.

Its first version shortened the timer without renewing first. The tests' devices count from the last renewal, and dropped the setpoint between two writes.

It also lifted an installer's limit or a fallback cap while the timer ran out, though it put the registers back. It now refuses to test such a device.

## Not done

- Model 802 has no power setpoint, so a battery needs 124 or 704. A hybrid by model 124 is judged by a meter that also sees its sun.
- `VarSetPri`, `VarRmp` and `WRmpRef` are still not set, and the least power factor of model 120 is not read.
- The simulated maps have neither per cent nor model 124, so only the driver's own tests cover those.

## A hand-back that is lifted too early
`change` looked for the hand-back once. If it was lifted before the bundles arrived, the next session gave the device a setpoint, and the reload then forgot the device. `provision` did not look at all.

| option | verdict |
| --- | --- |
| Release the device as the node reloads | Not built. A silent device misses it, and a node that starts with the new bundle no longer has its address. |
| The node refuses the bundle | Chosen. A device's record says that it is untimed, and whether it is handed back. The node checks that at a reload, at a start, and in a former fleet's store before it sets that aside. |

A plain refusal would keep a node down whose disk is from before the hand-back, against promise 4. So the bundle says when `change` saw the hand-back, and a start ignores older records.
That compares two wall clocks. A host whose clock is behind by more than the time from `change` to the lift, and that is restarted and not reloaded, misses the lift. So does one that loses its disk just then.
`change` keeps its own check, since it is the source of that time, and since a retired host never reads a new bundle.

The first version (`59959fe8`) was reverted for want of tests with standbys. Those found two faults:

- A standby that had been down during the hand-back refused to reload, although the operator had done all that was asked. A reload now ignores older records too, but for the devices that the host is driving.
- The refusal said to hand the device back again. That could not be done, since `order` knows only the devices of the new roster. The device must first be put back into the case, and a test does that.

## Refusals that came too late, or for nothing
The node's refusal was the only check of a new serial. `change` and `install` both passed such a bundle, so the node ran on, and exited with 2 at its next start, perhaps months later.

| option | verdict |
| --- | --- |
| Put the old bundle back if the reload is refused | Not built. Some settings rightly wait for a restart, and a node that is down refuses nothing. |
| Only `change` checks | Not enough. If the register says `unchecked`, only the node knows the serial. Nor does `change` see a hand-back that is lifted later. |
| **`change` compares the two registers, and `install` checks a copy of the store** | Chosen. All three use one rule. |

The packaged service overrides its bundle's `data_dir`. So `validate /etc/feederwide`, as the procedure has it, had found no store and checked nothing. Both commands now look where the service keeps it. No test runs them at that path.

A new fleet's nodes checked the former fleet's store by their own bundles alone. That refused three sound things: a device that is switched out, one that `--released` had removed, and one that goes to another host, which is the very reason to provision anew.
Our first guess was to record the release as a section is switched out. But such a section is usually dark, so the release is usually not seen.
`provision` now carries over what the former bundles knew. A device that is switched out stays listed in the new bundles until it has supply, since otherwise a later `change` could have removed it unasked.
If the former bundles are lost, the refusal stands.

Provisioning anew also ended every order, while `order status` exited with 0. The nodes set their stores aside, and the log stayed beside the old bundles. `provision` now copies that log. The nodes still have no order until it is next delivered.
