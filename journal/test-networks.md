# Test networks and their optima

The *family* is a numbered series of synthetic networks whose limits are made to bind, with no help from the controllers. Their optima come from Clarabel, which reported success with a wrong answer until
the problem was scaled with care. Where the relaxation is inexact, its optimum is still only an estimate.

*From outside the repository:* the second check's figures.

## The networks

One configuration has to work on networks that we have not seen. Random networks are a poor test of that: most are
either infeasible, or so slack that no limit binds and any method passes.

### The family

So lines are engineered around the central optimum. Each feeder is stretched until the cheapest setpoints would leave
the voltage band and the most helpful ones would not. Chosen lines are then rated between what the optimum would
send and what the devices could hold them to. A session that is still infeasible is lightened until it is not. "Just
fits" and "infeasible" come from bisecting on the load. The controllers play no part in any of this, so the family
cannot have been shaped to suit them.

Members 0 to 215 have 30 to 1,697 buses; 96 are at least 100 deep, and 25 have a diameter of 500 to 600.

| share of sessions, each tree counted | the family (1,686) | real networks (1,272) |
| --- | --- | --- |
| feasible | 97% | 100% |
| exact | 94% | 100% |
| exact, and a limit binds | 77% | 56% |
| the upper voltage limit | 24% | 25% |
| the lower voltage limit | 34% | 16% |
| a current limit | 58% | 34% |

Members with a zero loss price are mostly set in the evening, since at noon their relaxation invents losses. Of 102
such sessions, none was exact with the upper voltage limit binding.

### Real networks

Our first import kept each file's own load, added devices and used one band for all. Then 13% of sessions were
infeasible and limits bound in only 34%. Scaling each network's load to the most that its evening can serve gave the
figures above.

### Is the verifier strict enough?

We ran it and the second check on 300 simulated records of small networks, half with random faults, and nine in ten with one row
dropped, shifted or altered at random. They agreed on every one: 137 broke a promise and 163 did not, and the times
to apply were the same.

### What links allow

`check --links` samples hops from the link model and plays them over the tree. Against the simulator (300 deep, 1,800
buses, four warm sessions each) its estimate of the median is on the safe side:

| links | no method beats | estimate | simulated | verdict | applied |
| --- | --- | --- | --- | --- | --- |
| `field` | 25.9 s | 36.0 s | 32.0 s | yes | 4 of 4 |
| `uniform` | 27.3 s | 39.2 s | 35.0 s | yes | 4 of 4 |
| `bursty` | 30.9 s | 42.3 s | 37.0 s | yes | 4 of 4 |
| `radio` | 35.1 s | 54.0 s | 45.5 s | marginal | 2 of 4 |

## The central solver

Promise 5 is measured against it, so an error here is an error in every figure. We use Clarabel, with each variable
and row scaled by the apparent power below its bus. 12,000 buses take about 3 s on one core.

That agreed with the second check on the reference case at once. Comparing the two on 720 sessions (that case, and
the first 100 members of the awkward family) found two ways in which both went wrong while reporting success. A real
network found a third.

### The unit of money

Family member 57, session 3, has prices a thousand times the usual.

| the objective | iterations | "optimum" |
| --- | --- | --- |
| as given, the second check's model | | 871,831 |
| as given, our model | 200, "almost solved" | 879,106 |
| scaled so that its slopes sum to 1 | 25 | 880,338 |
| to 30 (kept) | 22 | 880,338 |
| to 1,000 | 26 | 880,338 |

So the second check's yardstick is 0.97% too low here, which leaves a perfect answer almost no room. Lowering Clarabel's
static regularisation from 1e-8 to 1e-12 was the other suggestion. It made three of six test networks stall.

### Invented losses

Where the relaxation is inexact it pours current into light lines, far beyond the size they were scaled for, and the
solver stops short. Member 60, session 6:

| scaling | "optimum" |
| --- | --- |
| natural sizes | 151.11 |
| the second check's, which caps each rated line's current | 150.36 |
| solved again with the sizes that the last answer showed, up to four times | 150.92 |
| solved again with room for each line to lose a tenth of the tree's power (kept) | 149.40 |

The third failed because the first answer never visits the large currents. Worse, where losses earn money (member 76,
session 6) the first answer looked exact at -132, and the second finds -189,686. So a session that is inexact, or whose
losses cost nothing, is solved twice and the lower answer stands. For such sessions it is still only an estimate.

Member 80363 has a tree of one line without any load, whose losses earn money in session 6. Its current is then limited by the
voltage alone, and both scalings stalled. On 3,000 random lines of that kind, whose optimum has a closed form, 1,084 stalled and 178
were called exact with a cost more than 1% off. A tree of under 1 MVA that stalls, or that seems exact although its losses earn
money, is now also scaled as if it handled 1 MVA. Then none stalls and none is called exact; 60 were still more than 1% off, until [the scaling followed the currents](bugs/the-central-optimum-was-too-high-or-missing.md).

### A cost without slopes

If only the losses of an unbalanced feeder cost anything, the objective is a sum of squares. The unit of money, which was taken from its
slopes, was then next to nothing, and the IEEE 13, 34 and 123 stalled. It now counts the curvatures too, and all three are solved.

### Barely infeasible

MATPOWER's case533mt_lo, loaded to just past its limit, stalled in all five attempts. After a stall we now solve for
the least amount by which all the inequalities must be loosened, which is well posed. If that is positive, the
session is infeasible.

### Where it stands

The two agree within 1e-4 of the cost scale on 694 of the 720 sessions, among them all 12 of the reference case, and
on feasibility wherever the second check answers. Of the other 26, 12 are inexact, and the second check stalls on one of those.
The last 14 are exact, in three networks, and differ by up to 0.98%; in each the second check's value is the lower, and ours
is the one that stays put when the objective is rescaled.
