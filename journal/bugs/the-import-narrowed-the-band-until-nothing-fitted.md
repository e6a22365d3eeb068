# The import narrowed the band until nothing fitted

Found by the review of 0.2.0's behaviour on healthy feeders and hosts.

F4 and K34. A rural feeder with four regulators, at 0.966 to 1.036 pu, got the band 0.985 to 1.014 at its far end, and committed nothing.

**Cause.** The room for loads that change their law let every load jump at once, wherever its voltage lay.

**Fix.** A jump lasts only while the loads that take it push each other over their edges. So `opendss/room.py` strikes the loads off one after another, the least pushed first,
and gives each room for the push of those that are left. Of any loads that jump, the one that was struck off first then comes back. That assumes nothing about where the voltages lie, so it holds for any devices, generation and lighter loads.
The feeder's widest room is now 0.019 pu, and that at its far end 0.008 pu. If no power flow can size the room, the import is refused.

No room holds for loads of any size. A room is for loads up to half as heavy again as far as it stays within 0.012 pu, and always for 5% more.
A session with heavier ones has a `jump_factor`, by which each bus widens its room for that session alone (`model/src/jumps.rs`). A rating that was lowered for a law inside the band is lowered further too: without that, a transformer reached 116%. The central solver and `verify` pose the same limits.
Whoever has the case works the factor out from the lines (`case/jumps.rs`). The greatest ratio of any load to its peak is always enough, so `publish` needs only the roster.
A node cannot tell one heavy house from a heavy feeder, so it refuses loads above its bus's cap unless the forecast has a factor. `publish` makes the same check with the same code.
The first check added up a bus's loads, so a mill that was off hid a town that had doubled, and it spread the excess over all phases. Each connection and law now has its own peak, and the excess counts as if it were on one phase.

A push was measured with the devices idle, and is greater while they load the lines. With 4 MW exported on one phase, loads at the end of their headroom stayed at 1.052 pu. A push now grows by as much as the devices can move a voltage.

A jump is now counted up to 0.03 pu outside the band, and not 0.01: a great one that lay 0.012 pu outside held itself up, at 1.079 pu. It costs only as much room as its push exceeds that distance.

**What failed.** The first fix bounded each voltage by the drop of the imported loads, and struck off the loads that could not reach their edges. Whatever undid that drop defeated it:
a large load forecast as off (1.0518 pu against 1.05), a device enlarged after the import (1.0576 pu), and generation that only a later forecast had (1.057 pu).

More headroom in wide rooms failed too. Up to 0.024 pu, ckt5 and ckt7 took 30% more load, but the rural feeder's lower limit rose to 0.971 pu. Even 0.018 pu left two test circuits without a commit.
Refusing heavier forecasts was safe, but ckt5 and ckt7 then refused 10% more load, and no node made that check.

**Cost.** The room is wider than the first fix's where a few loads push themselves through their own transformer. A client of one's own must state the factor. One factor serves the whole tree, so a few heavy houses narrow every bus: ckt7 with solar and 10% more load commits, but with 10% of noise on top its factor was 1.48, and it failed as unproved. The room is still an estimate from power flows, with a margin of 5%, and no proof.

| greatest room at the upper limit, as shipped | at first | first fix | now |
| --- | --- | --- | --- |
| EPRI ckt7 | 0.0178 | 0.0020 | 0.0152 |
| EPRI ckt5 | 0.0179 | 0.0114 | 0.0110 |

**Tests.** `test_loads_that_cannot_reach_their_jumps_leave_a_regulated_feeder_its_band`, and those after it, up to `test_a_node_takes_loads_that_could_jump_further_only_with_their_factor`. `tests/test_commits_hold.py` has such loads, and judges commits under OpenDSS's own laws.
