# Three-phase inverters and the lower bound

## The problem
On EPRI's ckt7 with added solar, nearly every session failed with "the cost is not proved". With each three-phase inverter split into three single-phase ones, the same cases applied every session.
One inverter beside a single-phase load, on four buses, failed in the same way.

**The cause.** [The bound](../docs/unbalanced.md#curvature-for-the-currents) took each leg by itself, so it let the three currents of an inverter move apart as easily as together. A single-phase inverter holds its leg's price near its own cost.
A three-phase one holds only the mean of three prices. With one phase at its limit, we saw them over 400 from that mean, against a typical price of 100. The Lagrangian then curves downwards for currents that move apart, and has no least value.

The random feeders already had such devices: on a three-phase bus, 70% are in wye or delta. But the test of tightness lets a tenth of its trees go unproved, and none was built around one large inverter.

## What we changed
The legs of a device now share one variable for the change in its injection. That needed another inequality. The old one, `u conj(di) = ds - conj(i0) du`, has the unknown `u` on its left, so it gives only the magnitude of `di`.
The new one has the frozen `u0` there, and pays for it with the greatest current `c` in place of `|i0|`. It replaced the old one on all legs. Messages are unchanged.

The tie was not enough by itself: `b` must grow with the prices too. These trials were a few lines each, and were not committed. The ckt7 case is seed 1 below, and the IEEE 123 is the one in the last section.

| | four buses | ckt7, of 6 sessions | IEEE 123, of 6 |
| --- | --- | --- | --- |
| as it was | no | 0 | 2 |
| tied, with `b` from the typical price alone | no | | |
| and 0.1, 0.3 or 1 times `\|λ\|` on tied legs | yes | 0, 4, 6 | |
| and 0.3 times `\|λ\|` on all legs | yes | | 0 |
| the typical price times `S` in `b`, and not times `\|s0\|` | | | 1 |
| and 0.3 or 3 times the spread of a device's prices | yes | 4, 3 | |
| **and once the spread** | **yes** | **6** | **2** |

The spread did as well as `|λ|` on tied legs, and needs no special case, since it is 0 on the others.

## Results
ckt7 has its loads at 40%, and solar of 1.5 times the peak load at half of its customers. About 165 of the inverters have three phases. Each seed draws their places and sizes, and six noon sessions, which ran in `sim`. Seeds 1 and 2 were for tuning.
These cases and the IEEE ones are built from files that are not in this repository. `cargo test -p feederwide-certificate three_phase_inverter` repeats the small case, in 21 variants.

| seed | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| applied before | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 1 |
| applied now | 6 | 6 | 0 | 1 | 0 | 4 | 4 | 2 |
| the weakest service's `\|Z0\| S` | 0.83 | 0.79 | 1.60 | 1.19 | 0.98 | 0.86 | 0.89 | 0.98 |

**So the mend is partial: 11 of 36 sessions on the untouched seeds, against 1.** `verify` found seed 1 within 0.08% of the central optimum.

On 39 cases of the IEEE 13, 34, 37 and 123 and the European feeder, 218 of 234 sessions were applied, against 219. The one that was lost is on the IEEE 13 with five times the solar, and is the price of `c`.
Two cases of the 8500 had the same times as before.

## What remains unprovable
**A large three-phase inverter on a weak neutral.** In the table, `Z0` is the zero-sequence impedance of the inverter's own branch, 5.4 pu, and `S` its rating on each phase. The bound knows the magnitude of a leg's current, but not its angle. So it allows
a zero-sequence voltage `du` to draw a zero-sequence current of `c |du|`, which sustains itself once `|Z0| c` reaches 1. In truth that current is of negative sequence, as [the proof of the limits](unbalanced.md#2-the-proof-of-the-limits) knows. But to use that, the bound would need
the angles at every feasible point, and no limit gives them. On seeds 3 and 4 we tried over a dozen settings of `b` and of the lent curvature, and none gave a bound. Even the unsound `c = |i0|` gave one in only 1 of those 6 trees.

**Feeders that press on both ends of the band.** `closed-loop` on the IEEE 123, with `--solar 5 --seed 2 --strategies fixed`, still fails four sessions of six. Its inverters are all single-phase. Both voltage limits bind, and a lower limit's term curves downwards.
No bound is found at all, although the setpoints cost no more than the central solver's. A larger or smaller `b` lost more sessions, and more lent curvature won none. We have not shown whether any bound of this kind exists there.
Three of seven such cases of the IEEE 13 fail some sessions too. With `--safe-but-unproved`, the two cases that we tried applied every session.

## Can the tests fail?
[The search for false certificates](unbalanced.md#7-a-second-derivation-and-a-search-for-false-certificates), on 200 feeders, made 181 searches for a bound above the optimum. The nearest was 1.4e-11 of the cost below it. Four bugs were planted:

| bug | caught by | the bound's excess |
| --- | --- | --- |
| (3) is counted once for each leg of a group | the search, on its usual 24 feeders | 0.7% |
| a group's share of a leg is `1/n²` | the search | 2.4% |
| (2) has no term in `\|du\|²` | the search | 0.007% |
| `\|i0\|` in place of `c` | the test of the inequality in `leg.rs`; the search missed it | |

The first two change nothing unless a device has three phases. We also wrote a search on the small case alone. It missed both of them, so we left it out.
