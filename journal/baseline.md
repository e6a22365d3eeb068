# The baseline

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

## Time to apply against depth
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

## Side by side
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
