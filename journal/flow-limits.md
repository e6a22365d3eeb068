# Limits on import and export

A session's bound or target for a flow of real power is a price on that flow in the solver, and one more condition in the proof. [The manual](../docs/operate/flow-limits.md) says how to use it.

**Problem.** A pilot could not hold its substation to an export limit. A rating is fixed in the case, bounds the current both ways alike, and cannot be 0. A column for such a limit in a forecast was ignored in silence, and the session was proved without it.

## What is bounded

| option | why, or why not |
| --- | --- |
| **the power that arrives at a bus** | chosen. One definition serves a line and a source, and the bus has that flow in its own subproblem |
| the power at the line's sending end | needs the line's loss in the bound's multiplier, which changes `kappa` in the balanced dual |
| a rating for the session | cannot tell import from export, and counts reactive power |

## How it is solved

| option | why, or why not |
| --- | --- |
| two more kinds in `Limit::ALL` | would bring margins, best effort and exposure. It changes every vote, the wire and the store, and a corner rests up to a width beyond its limit. A tolerance that is a share of a bound of 0 leaves no width |
| **a toll, by the method of multipliers** | chosen. It rests on the bound however soft it is, so it can be as soft as the subtree is large. A target is two bounds at one place. No message or summary changes |
| an outer search on the energy price | each trial would take a crossing of the tree |

Only the toll was built, so there are no figures for the others. Its constants were set once by argument, and not tuned.

- The toll ends at 100 typical prices. So a bound that cannot be kept gives way before any voltage does, the iterate settles at the nearest flow, and the bound itself is named.
- In the balanced lower bound the toll only shifts a subtree's price. The copper plate's bound is for the energy price, so a source with a toll does without it.
- A source used to send no range half, since no flow moves its voltage. With a bound, one feeder's silent devices take room from the others, so it must.
- On an unbalanced bus the power is bilinear. The solver lags its term in the voltages by a step. The proof bounds the product of the two changes by their squares.
- The central solver's elimination has no place for a term that ties a bus's voltage to its current. Each bounded flow borders the system instead, at the cost of one more solve a step.

## Measured

`sim` on generated cases, four sessions each, with a new bound or target in each. Slow links unless it says otherwise. One run each.

| case | sessions | decided after | worst true gap |
| --- | --- | --- | --- |
| 100 buses at noon, balanced and not, seeds 1 to 4, at the source or at bus 1 | 28 of 32. The central solver finds the other 4 infeasible too, and the reason names the bound | 0.7 to 6.0 s | 0.86% |
| the same at 17:00, bounds on import, five cases | 20 of 20 | 0.7 to 3.9 s | 0.28% |
| 1,000 balanced buses, 100 deep | 4 of 4 | 7 to 30 s | 0.90% |
| 600 unbalanced buses on 40 hosts with standbys, real layout | 4 of 4 | 0.9 to 5.3 s | 0.61% |
| 1,500 balanced buses, 250 deep, the first three sessions | 2 of 3. **The cold one found no proof of its cost** | 20 and 19 s | not taken |
| 12,000 balanced buses, 100 deep, on 1,000 hosts, real layout: no export, and then a target | 2 of 2 | 23 s cold, and 10 s | 0.13% |

With 5% of the devices silent, 2 of 16 sessions were committed only after 35 s, with their ranges assumed. Those two were not traced, but a like case was.

On real nodes, with ten buses and two silent inverters, sessions under a bound of 15 kW took 35 s and assumed both. Under 25 kW the tree then exported 28.4 kW.
The toll aimed inside the bound by the ranges' linear room, and by 8% of that as the proof's allowance. Only the first is credited in the lower bound, and each later try raised the second.
The bound's tolerance now counts towards the allowance. The same sessions take 0.6 to 4.2 s, assume nothing, and export 24.4 kW.
Of 57 simulated sessions with a bound and 5 to 30% of the devices silent, 14 assumed some before, and 6 do now. Those six have 15% silent, and were not traced.

The same run told "room to export 16 kW" while 0.6 kW was left, since the room was that of the expected point. It is now less the linear room, even in a session that assumes its ranges.

## Where the cost cannot be proved

Behind a bound on export, the price falls to minus the cost of curtailing. If `loss_price` does not make up for that, losing power pays, and the problem is not convex. On 60 buses at noon with no export allowed, under "safe but unproved":

| `loss_price` | balanced: over the relaxation's optimum | unbalanced |
| --- | --- | --- |
| 0 | 15%, unproved | at the local optimum, with no bound |
| 10 | 7.0%, unproved | the same |
| 20 | 0.8%, unproved | the same |
| 25 | 0.3%, proved in 3.9 s | the same |

The bound itself held in all. Bounding the flow *without* the losses would be convex, and safe. It was set aside unbuilt: it curtails by the losses more than the user has asked for, and each line would need the toll in its messages. This is a known issue.

## Wrong guesses and bugs on the way

- A test found the unbalanced lower bound 0.025% above the central optimum. The bound was right: the central solver may use a hundredth of a tolerance, and a toll makes that worth money.
- The toll was first left out of the saved iterate, to keep the stored form. The simulator then saw a restarted bus resume from another estimate than it had saved. It now follows the solver's bytes, where there is one.
- `verify` held a target against the corners of silent devices' ranges when a limit was exposed. Targets are now left out there.
- A first test with silent devices found no lower bound on an unbalanced case. The same case has none with a bound that is far from binding, so the test took another case, and the first was passed on as a fault of that bound.

## Unknown columns

Refusing every unknown column would break tables that the manual had allowed. So each gets a warning. Only one whose title has a word such as "export" beside a unit, "max" or "limit" is refused, since a warning in a service's log would not save that limit.
