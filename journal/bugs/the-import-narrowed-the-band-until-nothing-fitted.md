# The import narrowed the band until nothing fitted

F4 and K34. A rural feeder with four regulators, at 0.966 to 1.036 pu, got the band 0.985 to 1.014 at its far end, and committed nothing.

**Cause.** The room for loads that change their law let every load jump at once, wherever its voltage lay.

**Fix.** A jump lasts only while the loads that take it push each other over their edges. So `opendss/room.py` strikes the loads off one after another, the least pushed first,
and gives each room for the push of those that are left. Of any loads that jump, the one that was struck off first then comes back. That assumes nothing about where the voltages lie, so it holds for any devices, generation and lighter loads.
The feeder's widest room is now 0.019 pu, and that at its far end 0.008 pu. If no power flow can size the room, the import is refused.

No room holds for loads of any size, so `buses.csv` keeps the peaks, and reading a forecast refuses loads that could push much further (`case/jumps.rs`). A headroom of 5% alone refused ckt7 with 10% of noise on its loads, so a narrow room is also for any one bus being half as heavy again.
`publish` and the nodes do not check that: none of them has both the lines and the whole forecast. A cap for each bus would fit the roster, but refuses ordinary noise.
`test_known_issue_publish_refuses_loads_that_could_jump_further` shows that gap.

A jump is now counted up to 0.03 pu outside the band, and not 0.01: a great one that lay 0.012 pu outside held itself up, at 1.079 pu. It costs only as much room as its push exceeds that distance.

**What failed.** The first fix bounded each voltage by the drop of the imported loads, and struck off the loads that could not reach their edges. Whatever undid that drop defeated it:
a large load forecast as off (1.0518 pu against 1.05), a device enlarged after the import (1.0576 pu), and generation that only a later forecast had (1.057 pu).

**Cost.** The room is wider than the first fix's where a few loads push themselves through their own transformer. It is still an estimate from power flows, with a margin of 5%, and no proof.

| greatest room at the upper limit, as shipped | at first | first fix | now |
| --- | --- | --- | --- |
| EPRI ckt7 | 0.0178 | 0.0020 | 0.0152 |
| EPRI ckt5 | 0.0179 | 0.0114 | 0.0110 |

**Tests.** `test_loads_that_cannot_reach_their_jumps_leave_a_regulated_feeder_its_band`, and the five after it. `tests/test_commits_hold.py` has such loads, and judges commits under OpenDSS's own laws.
