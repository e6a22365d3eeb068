# The baseline, and another solver

The textbook method, asynchronous ADMM, was kept as `--solver plain` up to release 0.4.0, and was then removed, since nobody could use it at full size. On slow links it is dependable to a depth of about 50, and it applied
no noon session of the reference case. distopf needs far fewer rounds than we do, but it solves whole areas on one machine, and stopped when a voltage limit bound.

*From outside the repository:* the second check's verdicts, the reference case's network, and the IEEE 123's files.

## Classic ADMM

**The baseline is `--solver plain` at commit `b8def34`.** It is the first commit at which the method first proposed,
asynchronous ADMM with a scalar penalty, does the whole job. (`4e2ea74` already had every command, but there
`plain` certified none of four sessions on 200 buses.) Its links, certificate and agreement are those that
`curvature` uses, so a comparison shows the solver's share alone. The figures are from `82a4764`, which differs
from it only in a journal page and in the sweep's choice of periods.

| run, with `--solver plain` | the second check finds |
| --- | --- |
| `run --links lan --processes 8`, 200 buses 15 deep, 4 sessions | nothing broken; all applied, in 0.06 to 0.29 s; worst cost gap 0.17% |
| `sim --links lan`, the same case | nothing broken; all applied, in 0.06 to 0.67 s |
| `sim --links field`, the reference case (12,000 buses, 300 deep), 4 sessions from 11:00 | nothing broken; **none applied**. Each failed safely, naming a voltage or current limit |

On the reference case a link carried 3.7 MB a session on average, since the iteration never settled.

### Time to apply against depth

    feederwide bench depth --solver plain --depths 10,25,50,100,200,300 --buses-per-hop 10 --sessions 4

Median seconds of three warm sessions, with how many of the three were applied in 60 s if not all. Each depth is
one generated network, so the rows differ in difficulty as well as depth. No promise was broken.

| depth | buses | `lan` | `field` | `uniform` | `bursty` | `radio` |
| --- | --- | --- | --- | --- | --- | --- |
| 10 | 100 | 0.08 | 3.0 | 3.3 | 3.5 | 4.1 |
| 25 | 250 | 0.45 | 23.9 | 26.4 | 25.9 | 27.4 |
| 50 | 500 | 0.30 | 21.8 | 24.0 | 22.0 | 26.8 |
| 100 | 1,000 | 0.24 | 16.0 (2) | 17.5 (2) | 20.5 (2) | 21.3 (2) |
| 200 | 2,000 | 1.31 | none | none | none | none |
| 300 | 3,000 | 0.96 | only 1 | none | only 1 | none |

`plain` needs hundreds of hops even on shallow trees. On `lan` hops are nearly free and depth does not matter; at
50 ms a hop it is dependable to a depth of about 50. The four slow profiles differ little, because repeating urgent
datagrams brings each close to its floor.

### Side by side

    feederwide sim CASE --links field [--solver plain] --out RECORD

The baseline against the default solver at `843d82e`, on the reference case with 3 sessions from 11:00. Each ran three
times, alternately on an idle 32-core machine. Outcomes and bytes were the same in every run; they are the
simulator's own account, which the second check did not check here.

| | baseline | `843d82e` | target |
| --- | --- | --- | --- |
| sessions applied in 60 s | 0 of 3 | 3 of 3 | |
| time to apply | never | 50.5 s cold, then 29.2 and 29.7 s | 60 s |
| wall seconds a simulated session, each run | 12.7, 11.2, 12.9 | 5.6, 4.9, 2.2 | 10 |
| CPU seconds for the whole run, each run | 866, 821, 852 | 177, 166, 106 | |
| peak memory, worst run | 1.7 GB | 1.1 GB | 8 GB |
| bytes a session on the average link | 4,157 kB | 348 kB | |
| on the busiest link | 24,252 kB | 3,781 kB | |
| bytes a second once settled, average and busiest link | 523 and 10,154 | 42 and 46 | |

The bytes a session are a mean over three sessions, one of them cold. The machine was virtual, and its host held its
cores back for 41 to 94 core-seconds in every run but the last, which lost 1. We take that to be why the same work took
from 2.2 to 5.6 s, so the ratio of the medians, 2.6, is rough.

## Against distopf

distopf 1.0.2 is the one distributed solver we found that installs and runs. Its ENApp cuts a network into areas,
solves each centrally with a linear power flow, and swaps boundary flows and voltages in lock-step rounds.
`crates/testbench/bench/scripts/peers` repeats all of this.

### A problem that both can pose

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

### What it shows

- **Rounds are not comparable, and ENApp needs far fewer.** A round of ours is one hop between two buses (the figure
  is our time over the least delay, so an upper bound). A round of ENApp's assumes a machine that sees a whole area,
  and that areas reach each other at no cost. If its 19 rounds had to be gathered from and spread over 30-hop areas
  on our links, they would take at least 570 hops. We did not run it with one bus an area.
- **Its cost error comes from the linear model**, not from the splitting: it matches its own central answer.
- **It trades no prices**, so an upstream area cannot learn that a downstream one needs voltage. We take that to be
  why it stops on the second problem, which is feasible.
- **Our margin is thin:** a cold start on a 300-deep feeder with a binding limit takes 56 of the 60 s over `field`
  links. At b5dcee9 it failed safely, because the 1% was not proved in time.

### Traps

- The `matrix_bess` wrapper has to be named, and every bus needs a load shape; otherwise the answer is wrong with no error.
- Its merged result removes duplicates by an id that is local to each area. The script gathers generators by name.
- Our first problem had half the inverter rating. The optimum then all but used it up, so that no limit could be made
  to bind, and the two problems gave the same answer.

## Against distopf, on the IEEE 123

`bench/scripts/peers_unbalanced.py` minimises the losses at the peak, by the reactive power of 51 single-phase inverters, with fixed taps and from a cold start. Each side reads the same OpenDSS file with its own importer, and OpenDSS
measures every answer. With idle inverters the losses are 94.34 kW.

| | time | losses, limits slack | with a lower limit of 0.9969 pu |
| --- | --- | --- | --- |
| Feederwide, simulated `field` links | 5.2 s | 86.68 kW | 86.72 kW, lowest voltage 0.9966 |
| distopf, central, linear power flow | 0.8 s | 87.04 kW | 87.00 kW, lowest voltage 0.9951 |
| distopf's ENApp, 3 areas, 10 rounds | 9.5 and 14.3 s in two runs | 87.58 kW | stops: an area is infeasible |

The times are not alike. Ours is the links' delay without any computing, and theirs is computing on a busy machine without any links. The lower limit barely binds at the true optimum, so that column mostly shows the error of the linear power flow.
