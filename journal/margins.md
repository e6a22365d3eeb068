# Margins: spending the cost tolerance on feasibility

## The problem
In many slow sessions the true flow or voltage comes to its limit from the wrong side, over hundreds of hops, while the cost is already
right. The fifth promise allows 1% of cost. Could that buy setpoints that are within the limits sooner?

## How it was measured
With `feederwide-study --hops 1000`, on the 84 slowest or deepest of `generate --family 216 --first 3000`, and on 18 networks of 4,000 buses and depth 300.
Each cell has two numbers. For example, "107, 183" means that 107 warm sessions were in time, and that the proof came after 183 hops on average.
At noon, in time means 130 hops, which is about 40 s. A few sessions either way is noise.
At `bf91cc3`, every variant can be chosen with an environment variable: `bi=0.5` in the table stands for `K_bi=0.5`.

First we loosened the certificate, to see what any margin could gain. With no test of cost at all, the deepest class went from 93 to 102 of 122. With four times
the tolerance on limits it also went to 102. So the proof of the cost and that of the limits are both late, and trading one for the other cannot gain much there.

| variant | diameter 200 to 500, of 115 | 500 to 600, of 122 | noon, of 54 |
| --- | --- | --- | --- |
| none | 107, 183 | 93, 165 | 51, 37 |
| **A.** a rating tightens by half of what the true flow exceeds the iterate's (`bi=0.5`) | 98, 231 | 96, 150 | 51, 37 |
| the same, at most 1.5% and fading slowly | 100, 226 | 94, 148 | 51, 37 |
| the same for voltages too (`bv=0.3`) | 99, 218 | 94, 176 | 51, 39 |
| **B.** all limits tighten, scaled by the source to cost 40% of the tolerance (`ev=0.006 ei=0.02`) | 106, 171 | 89, 198 | 51, 19 |
| the same at 15% | 105, 170 | 94, 160 | 54, 23 |
| **C.** a wide, weak penalty on each voltage, weighted by the bus's own share (`mv=1`) | 105, 188 | 93, 167 | 51, 37 |
| twice the weight, and wider (`mv=2 sv=0.006`) | 106, 189 | 91, 172 | 51, 34 |
| four times the weight, on currents too | 104, 204 | 89, 192 | 53, 25 |

A needs the true flow in every message. It halves the time of some sessions, but it is feedback with a long delay, and networks with linear costs then fail. B needs two more numbers.
**C at twice the weight was kept at first, in deep trees only,** because it sends nothing and helps where the setpoints are only a little late. On 120 more noon sessions it had 118
in time against 115, the same as B. In `sim` on three networks of 12,000 buses, with [scenarios](scenarios.md):

| | without | with |
| --- | --- | --- |
| noon on `radio` | 19 of 45 | 25 of 45 |
| noon on `field`, worst of 57 | 52.9 s | 46.6 s |
| the family, diameter 500 to 600 | 96 of 122 | 94 of 122 |

## One margin for both formulations
[Deep unbalanced feeders](deep-unbalanced.md) needed B, and two kinds of margin are one too many. So C is gone. Every message now carries the sums over its sender's side, in both
directions, and each bus works out the margin for itself. The source's scale no longer travels either, and a new energy price changes the tolerance at once. The method of these
measurements is in [the entry on corrected votes](corrected-votes.md#how-it-was-measured). At `056725f`, `K_soft` is C's weight and `K_budget` is B's share of the tolerance.

| warm sessions in time, mean hops | twins, of 176 | long feeders, of 94 |
| --- | --- | --- |
| C | 149, 138 | 60, 263 |
| B with 0.4 | 146, 141 | 62, 239 |
| B with 0.7 | 144, 153 | 66, 218 |

By itself that is no gain. With corrected votes, on the 39 slowest members, no margin missed 56 sessions, C 57, B with 0.15 missed 55, and B with 0.3 missed 50. A balanced tree spends 0.4.
The price is that its setpoints cost that much more, and that it sends about a fifth more messages while the margin moves. The four further numbers made a message 69 bytes in place of 53, and a small,
deep network at noon then carried 528 kB a link in place of 450. With three bytes for each number of scale and the soft limits below, it is 60 bytes and 482 kB.

**Soft limits.** Once votes enforce the limits, the solver can treat them more gently. On members that had played no part so far, with cold sessions counted too:

| limit penalties | sessions missed, of 566 |
| --- | --- |
| as in a shallow tree | 97 |
| a quarter of the gain | 93 |
| and twice as wide | 83 |
| and four times as wide | 75 |
| **and three times as wide, added to the widening by oscillation** | **80** |

Four times would let a limit come to rest at half its tolerance. **Three times went wrong at first:** on member 50068, a chain with a flat voltage profile, the soft corners and the margin together
cost 1.3%, and all six sessions failed. The corners' complementarity gap is now charged to the margin, which shrinks to make room, and the five warm sessions are proved.
On member 50314 the corners alone cost 3%. So the voltage's corners now narrow as the margin falls below one unit. Of 590 sessions, that misses 83. Corners that stay wide miss 86, and widening only the ratings misses 91.

## One allowance for a subtree
Member 1017 of the [family](test-networks.md) never proved four of its six sessions. A limit's *complementarity gap* is its multiplier times the
distance from the limit, and it counts against the cost tolerance. Sixteen limits each had a gap within [its allowance](wall-retreat.md), and
their sum was over the tolerance. Summing the gaps would need another number in each message. But a bus already knows `m`, the sum of the voltage multipliers below it.
So its allowance is now scaled by its own part of `m`, and by at least a tenth. All six sessions commit.

## Wrong guesses
- That measuring the true flow would give a margin only where one was needed, and so cost nothing. Member 3195 went from 1 to 336 hops to no proof at all.
- That a voltage summed down from the source's true one would serve in the same way. It is a round trip old, and made cold starts and clouds slower.
