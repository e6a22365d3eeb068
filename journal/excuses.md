# What the checks excuse

The checks had gained excuses faster than arguments for them. [The table](../docs/study/simulation.md#what-the-checks-excuse) claimed to be complete, and was not.
A reader who had written none of them went through `verify`, the simulator's watches and its registers, and the audit's `holds`.

## Recent changes, read again
| change | verdict |
| --- | --- |
| More slack for the optimum with room, and less room between two bounds on a flow (`f4e2a6c2`) | As strict. Both only lower the optimum. |
| A setpoint of 0 counts as one in a device that rests at 0 (`7dea44db`) | Stricter. |
| No lapse in a device that is too small to pass its cap (`c2b07332`) | As strict: it cannot pass it. |
| Three narrowings (`0e1627f4`) | Stricter, and two still left too much. They are the first two rows below. |
| `holds` takes the end of a curve from `most_injected_q` (`06c78bb9`) | **Looser.** Nothing bounded that field, so a vote could have widened its own check. |

## What was narrowed
| was excused | is excused | test |
| --- | --- | --- |
| A short lapse of a cap, by a fault of any host, if the device had ever had a second order. | Only under a hand-back, or just after another order has ended. | `a_second_cap_lets_another_host_s_fault_excuse_a_lapse_only_as_it_ends` |
| A late bus and all its devices, if one of them was handed back. | Only that device. | `a_hand_back_does_not_excuse_its_bus_for_applying_late` |
| A range that holds the last setpoint, for ever after a restart, or where no bus nearby has a device. | For a holdover, two timers and a minute. | `a_restart_long_ago_does_not_excuse_a_range_that_holds_the_last_setpoint` |
| Any limit of model 123 with a timer of 0 counted as no setpoint. One that never ends would have passed. | Only at a cap that was given for the device. | `a_limit_of_model_123_without_a_timer_is_a_setpoint_unless_it_stands_at_an_order_s_cap` |
| Shedding the wrong way, by an order that had yet to be given. | Only from the order on. | None of its own. |
| A curve's end, wherever the vote put it. | Within `most_q`, and `curves_spare_real_power` holds it to the rating's circle. | That check's doctored record. |

The first two tests were seen to fail with the former checks. Of 500 seeds from 6200000000 with `--mixed --orders --further-orders`, five failed with the narrower checks, and each of those with the former too.

## The audit had fallen behind
We ran two of its trials (`soft=1`) at `653986ac`, on a machine with several times more work than cores. The one with standbys and curves broke four checks.

| check | cause | now |
| --- | --- | --- |
| `registers_hold_a_commit`, and through it `fleet_carries_on` | It allowed for a register's step as a share of `most_q`. That was 44% of the rating, and can now be almost 0. | It allows the same share of the rating as it did in 0.3.0. |
| `shortfalls_are_shown` | A status now includes the proof's tolerance in an excess. | It demands exactly that. |
| `only_the_holder_acts` | After a pause of every host, two former holders showed `in_doubt` with no session applied: one for 2 s, and one for 19 s of a new cut. | **Still broken.** The check allows that only to a host that has been cut off throughout. We did not widen it. |

## Why the others stay
| excuse | why no design can do without it |
| --- | --- |
| A late commit, doubt, or a late report beside a fault | A bus that is dead, paused or cut off can neither learn nor report. One that has voted and then hears nothing cannot tell a commit from a failure. |
| A bus that may have lost its vote releases, or never applies | The vote was the only copy of its setpoints. |
| Doubt without a vote | A bus with an empty disk cannot know that it did not vote, unless a survivor or a trusted clock rules that out. |
| A former copy or a woken holder | Until it hears of its successor or reads a mark, all that it sees is as in a run without one. Its neighbour is as blind. |
| A cap that has not arrived, or has lapsed while no host runs | Nothing can write to the device. |
| A lapse of up to 10 s without the lease | The host cannot tell a setpoint within the cap, or a tighter parking, from one that another host renews. It could only overwrite what may be a newer order. So it waits for the timer, and sees that at its next reading. |
| A range that holds the last setpoint | The last write may have landed or not, and a host beyond a cut may renew it for a holdover. |
| The plant beyond a limit | The promise is for the forecast and for devices that obey. |
| A setpoint outside its range | The register has no step within it. |

These arguments cover the kind of each excuse and not its edges. The minute for which a fault bears after its end is a round figure for timers and handbacks. Without standbys a record does not name the witnesses, so any host of the tree counts as one.

## Excuses without such a reason
They are marked † in the table. Each hides a cost that the known issues list, and taking it back would fail so many seeds that a sweep could show nothing else. We did not measure how many.

| excuse | what a better design could do |
| --- | --- |
| A needless or overstated mark, and the cost of an outer bound on the room | Prove the exact swings. Bounds on flows are held to the same half of a swing as the other limits. |
| A silent battery with a curve counts at its full export | Its own host knows how far it has had it shed. Only a successor does not. |
| A whole rating after a damaged disk or a change of the bundle | Neighbours or standbys could keep the last setpoints. |
| Any fault of its host lets a device fall back | Most faults are shorter than its timer. Other tests hold the product to that. |
| A cap parks a device whose setpoint a restarted controller has only found | It could lower what it has found. |
| A second copy releases what the former has applied | It could adopt that from the device. |
| Any session but the last may fail | Nothing says how many a given fault must cost. |

## A second reading
Another reader went through every check, test and generator that changed after `0f9f2957`, and through the changes that bear on the proofs.

### What was weaker, and is restored
| change | why it was weaker | now |
| --- | --- | --- |
| Two new assumptions: a silent inverter is not replaced, and a device with one register stays in reach | A design can prevent each. It can trust no silent cap, or park at an order's cap. That costs room or sessions, which are not promised. `order status` even shows the second beforehand. | Known issues again. Their tests had stayed. |
| `verify` let a connection *rise* to its floors after a failed session | That excused the very bug which "Never raise a capped connection to its floors for a failed session" had mended. | Only a fault excuses that. Seed 7950000347 is a test, and fails without that mend. |
| A failed session took connections to their floors, whichever way the limit was passed | Nothing judged that state. With loads five times as large at noon, the homes lost the export that relieved the line, and its overload rose from 68 tolerances to 76. | Only a connection whose price says that it strains the network falls back. The overload stays at 68. |
| That mend's test asked only that most connections are at their floors | Its known issue had asked it of all. | No excess may be left that the floors would end. |
| No simulated device had a step just at its cap's tolerance | The generator was kinder, although the bench was indeed at fault. | Such devices are drawn again, and rest at either count. |
| `two_copies` sorted its runs, and asked no recovery of one kind. A test of wrong nominal voltages no longer looked at currents. 6400000160 was dropped. | | All three are asked again. |

Afterwards 300 new seeds from 7990000000 and 7990002000 passed with `--connections --orders`, and 60 from 7990001000 with `--untimed --caps`.

### What is still weaker
| | why it stays |
| --- | --- |
| Promise 3 for a connection reads "raises no limit". No limits are proved for the floors that follow, and `verify` lets any connection of the tree take them. | The former reading left limits that were known to be too high. The price is a guide to which ones help, and no proof. |
| `verify` allows floors above the proved limits after a fault | A client's default control does that. The promise had said so, but the check had been stricter. |
| The sweep skips the cost and the recovery once a bad sensor has got a connection distrusted | It is the known issue of a device's false meter, on a new kind of device. |
| Promise 2 rests on `is_first`, for a dark site beside a tree that has lost every disk | It takes `--first-fleet`, and that word sent a second time. It is a known issue without a test, and no assumption. |
| `two_copies` lets an old disk take the iterate of a former copy that had not caught up | The one seed had passed by luck. Those runs are a known issue's test. |
| A timer that runs out in a changeover beside a dead witness (6100002598) | The scripted test has the lost lease and the released devices, but no sweep seed shows the timer. |

### The others
| change | verdict |
| --- | --- |
| The plant under wrong records | Stricter, since it was not judged at all. Runs with right records are judged as before. |
| A lost sensor gives two minutes of readings first | As strict. No controller had polled its one reading, so none could name it. |
| The plant holds an inverter under a cap beside its setpoint | As strict. The register does that. |
| Regions in lockstep, and the inspector's comparison of iterates | As strict. Each actor sees the same events in the same order. |
| `--mixed` draws connections and sensors | Stricter. The named seeds keep their features. |
| The line before a regulator | Stricter. The first form asked for a mark where the proof rightly refuses, and so failed. The second tests both verdicts. |
| The handback's gaps, the windows' bounds, four known issues that became tests, and Python's fleet without `--first-fleet` | Stricter. |
| The message for a clock that goes ahead | As strict: the same script fails the same session. Its reason no longer names the slow link. |
| An overload that is "reactive" is now 5% real, not a third | As strict. A third now sheds, and has its own test. |
| A node's 77 series, and Python's planning rows and steps | As strict. The count must still not grow with the buses. |
| `history` exits with 1 after a host was down | It can break a program of 0.4.0, so the changelog now has the step. |
| Only late votes forfeit their credit | Sound. Credit is kept only under the name that the centre finds to be current. |
| Corrected votes, narrower parabolas, less allowance, a restart after a collapsed search | Sound. They choose setpoints, multipliers or room, and the certificate trusts none of those. |
| An iterate is saved once a minute between sessions | Sound. No promise rests on a saved iterate. |
| A beat tells of rest | Sound. Its tag covers the whole message that the receiver fills in. |
| A standby inherits its own legacy | Sound. A handover never resumes, and a majority must still name that lease as the last. |
