# Making the table of where the time goes

`feederwide timing` makes [the table](where-the-time-goes.md) from any record, and real nodes measure their own processes. On a made-up record of 120,000 buses and twelve sessions, with 7.2 million events, it took 8.8 to 9.5 s of
processor time in three runs, and 560 MB.

## The problem
The first table took two scripts outside the repository. One polled `/proc` and each node's metrics from beside the nodes, and competed with them for cores. The counts of votes came from metrics, and the causes from reading logs.
So the table was made once, although it is wanted after every large change.

## The choices

| question | options | chosen, and why |
| --- | --- | --- |
| who measures a process | a sampler beside it; counters at each session's end; the node, at intervals | The node. The table needs the use *until 90% have applied*, a moment that no node knows. So it samples every 0.1 s at first and then at a tenth of the session's age: 666 rows for 7 hosts and 3 sessions of 25 s |
| the limit | twice the slow hops from the centre; the most slow hops on any path; a model of congestion | The second. It holds for any method and any centre, and for a failed session. A model of congestion says more of this protocol, but is no bound, and a real record does not name its links' profile |
| votes | every vote as a row; a count for each tree and session | The count. Records keep two votes of a bus on purpose, and `collect` sifts the others out, so it now counts what it drops |
| what a host waits for | instrument the controller; split the time by the recorded phases | The phases, which every old record has too |
| why the last were last | only the last bus to apply; also the chain of votes that came last | Both. The last bus was 0.00 s behind the 90% in small runs, while nearly all the time went before the decision |

## What was wrong at first
- **A dark site made the tail.** In a simulated region of 1,500 buses with an area outage, a host that came back released after 529 s, and that stood as the 90% of its tree. A bus now counts only by the deadline, and absent hosts have a column.
- **A killed host was not blamed.** On seven real nodes, a session with a kill took 8.4 s in place of 1.6, and the cause read "waiting for neighbours". The chain of last votes ended at a leaf that was waiting for the dead host, far away. A controller that goes down anywhere in the tree during that step is now a cause of its own.

The causes are rules of thumb. In a large tree a takeover can coincide with a slow proof, and then takes the blame.
