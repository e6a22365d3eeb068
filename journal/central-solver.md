# A central solver that is fast enough to judge with

**The problem.** `solve` and `verify` took 44 s for one session of 12,000 unbalanced buses, and four minutes for one without a solution. So no large run could be judged.
A profile put nearly all of it in Clarabel. Each round linearised the circuit and solved a cone program from cold, and most rounds only confirmed the last.

**Options.**
- Keep the rounds, and drop limits that are far from binding, the iterative refinement, and some accuracy. The profile allowed about a factor of three for that, so it was not built.
- Linearise in each step of *one* interior-point run. No crate offers that without Ipopt's Fortran, so it is written out. On a tree Newton's equations need no sparse library: each bus eliminates one block of 4, 8 or 12 unknowns. This was chosen. It needs 20 to 30 steps in all.

It shares the circuit's model with the controllers, as before, and none of their solver.

**Results.** Both builds are the optimised development profile, on a busy machine, one run each.

| | rounds of cone programs | one interior-point run | answer |
| --- | --- | --- | --- |
| 2,000 buses at noon | 4.4 s | 0.7 s | the same to six digits |
| IEEE 8500 at noon | 25.3 s | 1.4 s | the same |
| 12,000 buses at noon | 44.4 s | 5.2 s | the same |
| `--start 18 --seed 510002`, to find that it has no solution | 119 s | 7.2 s | bus 10130 at 30.0%, where the rounds had stopped at 35.5% |
| 720 tree-sessions of 20 to 250 buses with quirks, used in development | 522 s | 20 s | 18 cheaper, 1 dearer by 0.012% |
| 735 more, on new seeds | 520 s | 27 s | 19 cheaper, 2 dearer by at most 0.023%; one least excess of 44 tolerances for 38 |

The two agreed on which sessions have a solution in all 1,455, and the new one never stalled.

**What went wrong on the way.**
- *Squared magnitudes* for the limits made the least excess wrong, since a large excess of current then counts for more than one of voltage. Beyond its limit the function now goes on as a straight line. Inside it stays quadratic, so that a current of zero is smooth.
- *Mehrotra's steps jammed* in 12 of 291 infeasible sessions. The circuit's curvature pushed a few products far below the rest, and every later step was blocked. Lifting the multiplier of such a product ended all twelve.
- *A jam passed for convergence* twice, once at nearly six times the optimum, because the cost had stopped changing. A last step must now be one that was mostly taken, and a jammed search starts again at a slower pace.
- *Wrong guess:* that blocks of fixed size would halve the time. They took it from 7.1 to 5.6 s.

**What is left.** A step takes about 16 µs a bus, where its arithmetic would need about 2 (an estimate). The profile is flat, and each bus has some twenty small allocations. One arena would be the next step, but no session waits for this solver.
The circuit's own curvature is left out, and a damping in proportion to each device's price stands in for it. With it the equations could be indefinite where losses earn money.
