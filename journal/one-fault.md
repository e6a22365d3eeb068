# What one fault did to a device

Seven wrong answers needed only default settings and one fault. Six are mended here. A cap on a device with one register is not, and the last section says why.

*From outside the repository:* the scripts on real processes, which all pass now.

## A cap without revert values

An inverter with a setpoint of 4 kW under a cap of 5 fell silent, and gave 18 kW after 26 s. The cap now stands in `WMaxLimPct` with no timer, beside `WSet`.

That looks just like an installer's limit, so the lifting must know whose it is. The memo is lost with a disk, and a standby without the lease saves nothing. So the device keeps a receipt, as for a borrowed ramp.
The receipt also names a displaced limit, which mends the loss of that with a disk for less than a copy at the neighbours would cost. Whoever has neither, as release 0.4.0, keeps to the limit.

## A client's ramps

A silent client came down at a sixth of its rating a minute, and the voltage was 1.060 pu under a commit with no mark. Sending a rate mends that for a client which obeys.
For one that reports a slower rate all the same, there were two ways to count it.

| | verdict |
| --- | --- |
| Let its setpoint linger for that long | Its neighbours would have no setpoints for six minutes, although no control is in force. And the range forgets an old setpoint at the next release. Not built |
| Add what it was told to what it may be doing | Chosen. It is not cut down to the sun, so it is wide for a free inverter |

## Half a renewal

A kill between two writes left a battery with its reactive power alone for 7 s. Each write moves one deadline, so a half of at most a second takes two writes a second, or [a burst](bugs/a-kill-left-half-a-setpoint.md).

Bursts everywhere would cost nothing, but a woken machine could then make two late writes where the guarantees allow one. So renewals come every 0.75 s where the half can go further than both the setpoint and the fallback.
That is so if the two powers move the voltage in opposite ways. It is ten times the writes for such a battery. An inverter's sun is not known there, and taking its rating for that would have renewed nearly all so.

## A holdover that breaks a limit

A site that is cut off now leaves a setpoint to its timer if a meter or the device shows a limit to be passed. It does so only if the fallback moves the right way, since that of a curtailed inverter without a cap is worse.
The old test of this has no meter, and its voltages are well within their limits. So nothing at that site can tell, and it stays a known issue.

## Regulators behind a commit

Each step waited for a new confirmation of the lease, which a stopped neighbour never gave (seeds 7700000857 and 6400002109). Without standbys, steps now go on for 60 s after the lease was last held, after 2 s of listening.
A confirmation before the release would not have been enough, since a lease lasts 5 s and a step 10. The price is that of a setpoint: a replaced machine that wakes and hears nobody can make a step.

## Three seeds

- **6400006623.** A displaced host capped nothing. It now caps as a standby without a lease does.
- **6400003470, 6400004665 and 7700000689.** Best effort assumed a load at 0, and the lifting freed it. Ending the commit would send every other device to its fallback too, and relieve nothing. So the load stays parked until the next commit.
- **7700000212.** We took this for a fault of the client's server. But releases of switched-out buses began only together, and the earlier ones were still waiting for their clients.

## A cap in a device with one register

In models 123 and 124 one register holds both the setpoint and the cap, and its timer can only switch it off. A setpoint below the cap can then have two of three things.

| | the cap lasts | sessions can curtail | promise 2 |
| --- | --- | --- | --- |
| with its timer, as now | no | yes | kept |
| parked at the cap while an order stands | yes | no, so a loose cap on a whole feeder ends its voltage control | kept |
| with no timer while an order stands | yes | yes | broken if it falls silent, the order is lifted, and its host loses its disk |

The last needs every later host to know that a silent device may have no timer. Only the case outlasts all disks, and that is the `control` `untimed`. None of these was built.

For a while this was an assumption of the contract, as was an inverter that is [replaced while it is silent](winning-back.md#not-mended). Both are [known issues again](excuses.md#a-second-reading).

## Shedding behind a weak line

Each step of shedding moved the voltage by 12 times the inverter's reach for each unit of excess. So it swung from a reach of 0.17 pu on.

| | verdict |
| --- | --- |
| Halve the gain whenever the excess changes its sign | Noise would leave it slow for the next real excess. Not built |
| Go no further than between the last two readings | It forgets the slope, so each small fall of the voltage would overshoot again. Not built |
| **Measure the slope, and give power back only as far as that allows** | Shedding is as quick as before. In the unit test's linear model, the excess stays under 0.001 pu up to a reach of 0.6 pu |

## Time that a history lacks

An old disk and a host that was down leave the same gap, and in both the energy curtailed is unknown. So a start marks any gap of a quarter of an hour, whatever its cause.
Marking shorter ones would make nearly every question to a large fleet exit with 1. Asking the neighbours whether the disk is old would miss a full disk, and a host with standbys.

## Marks for ranges that a restart has widened

A restarted bus tells its ranges anew, and its former vote stands. Its neighbour counted only a shrinking as a withdrawal, so it could be marked and credited for ranges that the commit did not list.
It now counts a growth too, unless the tree is deep. No seed showed this, and the test is of the ledger alone. What it costs in time was not measured.
By the code, a balanced tree can still do the same without a restart, if a range grows just after its bus's vote. Counting that too would cost each such session a round trip.

## What one fault can still do

| | why it stays |
| --- | --- |
| An inverter that was never read keeps its own power factor or curve | Room for that [doubles the marks](too-wide.md#an-inverter-that-has-never-been-read), and left one line over its rating for a period. `verify` would have to allow the wider range too |
| A commit beside a silent device costs up to 2.8% more than its room needs | The swing is credited at the commit's own setpoints, and other setpoints have another |
| An old disk that has missed no commit brings a client's old rating back | Only a copy at the neighbours would show it. The device then misses its setpoint, which voids the proof |
| Hand-written addresses without serial numbers are swapped | [As before](winning-back.md#not-mended) |
