# Four traces in the largest tree

**Where things stand.** Two causes are mended: an exporting line kept no room for a fall of its voltage, and a standby that had never been heard made buffers in a new fleet.
The rating that curtails a three-phase inverter on one phase [is mended since](dear-guesses.md#seed-941106), and [so is](price-jumps.md) the iterate that diverged after a jump in the price.

The seeds are those that [Quicker waves](quick-waves.md#at-full-size) left untraced, so they are now development seeds. Each is `generate --region --buses 40000 --trees 1 --start 11.5`, simulated with its `outages.toml`, standbys, and `bursty` links in the real layout. Each figure is from one run.

## Seed 928122 commits
Just before the mends below, its sessions were decided after 14.9, 4.2, 2.4 and 4.5 s, and `verify` found no promise broken. The first is cold, with three sites dark from the start, and a bus voted 16 times in it.
We did not find which change had ended the 52 votes. The seed has a 12 kVA inverter that is silent behind a service of over 20 pu, and so marks of 0.3 pu. [Such ranges](too-wide.md) are the likely cause.
That bus is also why the seed is outside its limits nearly throughout, by up to 0.018 pu. Only a 5 kVA battery is there to answer it.

## Outside the limits under a mark
In the first session of 928112, 928121 and 928131, one line was 1.6, 1.1 and 0.8% over its rating. Each was within its mark, and `verify` passed the two that we gave it. But **a little less power would have avoided each.**
All three lines export, and have no silent device behind them. Silent inverters elsewhere gave their fallbacks in place of their sun. That lowered the voltage, so the same power took more current.

**The swing left that out.** With up to ten steps of ranges, a bus knows how far the others lower its voltage. With more it counted the fall only for a line that imports, since an exporting line's own ranges could cause it while they relieve the line.
The allowance held it instead, and one of over four tolerances gets no room. A line with no range behind it now counts the whole fall.

| seconds outside the limits, one feeder cut out for one session | before | after |
| --- | --- | --- |
| 928112, bus 14208 | 296 | 9 |
| 928121, bus 38244 | 296 | 9 |
| 928131, bus 17023 | 296 | 296 |

Their costs rose by 0.02 at most, of 4 to 7. Sixteen new trees of 3,000 buses (771001 to 771016, two sessions each) had no such overload to lose. They had 56 marks before and after, and were decided after 1.66 and 1.67 s in the mean.
An exporting line that has ranges behind it still counts no fall. It would need the others' part of that, for which a bus lacks the impedance that it shares with them.

**The third line gives its room up.** Its inverter has three phases, and one of them binds. That phase bears the price of curtailing all three, which is about twice the typical price, and there `room::wastefulness` takes it that wasting power surely pays.
With curtailment at 2 in place of 15.7, the mark went. But the price at the limit itself is nearly the same, and the cost is proved there, so giving up gains nothing.
Judging the mean of an inverter's phases, or only the rise that the room causes, was not tried. `marks::known_issue_a_rating_that_curtails_…` has it on three buses.

## Buffers in a new fleet
A host must assume that a standby which it has never heard is holding over, and an offline device can get no mark to stop that. So such devices lingered for 500 s, and their neighbours were buffers.

| option | |
| --- | --- |
| A lingering bus's own devices go ahead. | It needs a fourth stance, and serves no adjacent bus. Not built. |
| Any bus that hears `is_first` waits for no holdover. | Hosts that are wiped just after the first commit hear it again. That broke promise 1 in the test that now guards against it. |
| **Only one that has been up since before that session, and knows of no former vote.** | Recovery's watermark already says so. It needs no new state, message or constant. |

Such a bus still waits for each device's timer. **The wait now rests on the word `is_first`,** which before only narrowed ranges. That word comes from `provision --first-fleet`, by which the operator says that no other fleet's hosts run.
A false word matters only if every other disk is lost too, which was [a known issue](../docs/known-issues.md) for the ranges already.

The first form told the supervisor after the session's probe had begun. It then says nothing of a silent device until that visit has timed out. On 70 buses the first session took 1.5 to 3.3 s longer, or was committed with its buffers. The supervisor is now told first.

| seed 928122, four sessions, both mends | before | after |
| --- | --- | --- |
| reachable devices that were left out, of 64,709 | 70 | 0 |
| served | 99.89% | 100.00% |
| decided, s | 14.9, 4.2, 2.4, 4.5 | 14.7, 3.8, 3.4, 4.8 |
| devices that were told after 20 s or more | 2 | 38 |

Of the 38, 35 are at one site that is cut off 5.0 s into the fourth session, which its commit had just beaten before. The gain is only in a fleet's first 500 s, which is half of such a run and nothing of a fleet's life.
Of 80 new seeds from 7720000 with `--sites --failover --layout real`, none failed. Of 150 from 7730000000 with `--mixed`, 7730000061 did, as it does without the mends: a modem stays congested.

## A jump in the price
The limits' gains follow the typical price, so an unbalanced bus's multipliers jump with it while its neighbours' last slopes do not. A balanced iterate is scaled as a whole.
"Scale an unbalanced iterate over a jump in the price" does the same, hinges included. We reverted it. The table has the seconds until the session after the jump was decided, on [the public feeders](first-bound.md#whole-sessions) from outside the repository.

| | as it is | scaled | soft limits, as from cold | both |
| --- | --- | --- | --- | --- |
| ckt7 (101), 50 to -1,000, two draws of the links | 25.0, 3.9 | 16.8, 3.3 | diverged, 3.2 | 18.7, 4.5 |
| ckt7 (103), the same | 7.6 | 17.8 | 6.5 | 16.8 |
| K1 (102), to 2,000 and then 15,000 | 4.3, 9.5 | 11.0, 2.1 | 5.7, 2.1 | 4.8, 4.8 |
| 24 generated trees of 400 buses, five jumps each: the mean | 1.00 | 0.92 | not run | not run |

The links' draw matters more than any option, so stale slopes are not the whole cause. Two of eight further runs failed. One blamed a voltage of 0, and the other one that was 0.014 pu too high.
None of 54 generated trees failed, 30 of them with curves and margins, so **it still has no test.**

One lead was not followed. `Limits::update` takes no evidence from an iterate whose squared voltage is not positive. That fires on a balanced feeder, but an unbalanced one squares a phasor. So it can start the search for the nearest miss from a collapse, and blame that.
