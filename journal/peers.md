# Against distopf's ENApp

distopf 1.0.2 is the one distributed solver we found that installs and runs. Its ENApp cuts a network into areas,
solves each centrally with a linear power flow, and swaps boundary flows and voltages in lock-step rounds.
`crates/testbench/bench/scripts/peers` repeats all of this.

## A problem that both can pose
ENApp's path has no current limits and one generator a bus, so the problem is smaller than ours: minimise the losses
of one feeder (1,200 buses, 300 deep, evening peak) by the reactive power of its inverters. It is given to distopf on
one phase, and cut into a chain of areas. Everyone starts cold, since ENApp has no warm start. Every answer goes
through one AC power flow.

Measured once at commit 4e6666c, on 32 cores that other work kept busy, so wall times are rough: on the first problem,
earlier runs gave ENApp 21 to 25 s and 36 to 42 s, and older versions of ours 5.7 and 9 s.
Our time includes the certificate and the commit. ENApp's is computing alone.

**Voltage limits too wide to matter**

| method | rounds | seconds | losses over the optimum | lowest voltage |
| --- | --- | --- | --- | --- |
| central relaxation (`solve`) | | 0.19 | 135.54 kW | 0.9498 |
| Feederwide, 4 real processes, `lan` | | 8.1 | 0.011% | 0.9498 |
| Feederwide, simulated `field` links | at most 902 hops | 45.1 | 0.0004% | 0.9498 |
| distopf, central | | 7.2 | 0.333% | 0.9466 |
| ENApp, 3 areas | 5 | 31.5 | 0.334% | 0.9466 |
| ENApp, 10 areas | 19 | 73.3 | 0.338% | 0.9465 |

**A lower limit of 0.9602 pu, which binds**

| method | seconds | losses over the optimum | lowest voltage | |
| --- | --- | --- | --- | --- |
| central relaxation | 0.13 | 138.28 kW | 0.9602 | |
| Feederwide, 4 real processes, `lan` | 9.6 | 0.59% | 0.9609 | right |
| Feederwide, simulated `field` links | 56.0 | -0.014% | 0.9602 | right, in at most 1,120 hops |
| distopf, central | 8.2 | -0.84% | 0.9573 | breaks the limit by three times our tolerance |
| ENApp, 3 and 10 areas | 28, 45 | | | stopped: an area was infeasible |

## What it shows
- **Rounds are not comparable, and ENApp needs far fewer.** A round of ours is one hop between two buses (the figure
  is our time over the least delay, so an upper bound). A round of ENApp's assumes a machine that sees a whole area,
  and that areas reach each other at no cost. If its 19 rounds had to be gathered from and spread over 30-hop areas
  on our links, they would take at least 570 hops. We did not run it with one bus an area.
- **Its cost error comes from the linear model**, not from the splitting: it matches its own central answer.
- **It trades no prices**, so an upstream area cannot learn that a downstream one needs voltage. We take that to be
  why it stops on the second problem, which is feasible.
- **Our margin is thin:** a cold start on a 300-deep feeder with a binding limit takes 56 of the 60 s over `field`
  links. At b5dcee9 it failed safely, because the 1% was not proved in time.

## Traps
- The `matrix_bess` wrapper has to be named, and every bus needs a load shape; otherwise the answer is wrong with no error.
- Its merged result removes duplicates by an id that is local to each area. The script gathers generators by name.
- Our first problem had half the inverter rating. The optimum then all but used it up, so that no limit could be made
  to bind, and the two problems gave the same answer.
