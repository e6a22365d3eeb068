# The import narrowed the band until nothing fitted

F4 and K34. A rural feeder with four regulators, at 0.966 to 1.036 pu, got the band 0.985 to 1.014 at its far end, and committed nothing.

**Cause.** The room for loads that change their law let every load jump at once, wherever its voltage lay.

**Fix.** `opendss/reach.py` bounds each voltage, given that all keep their limits: a loaded line drops the voltage, unless devices can undo that. `opendss/room.py` then tries narrower rooms,
and strikes off each load that stays short of its jump even if all the others take theirs. Rooms up to 0.005 pu are left as they were. If no power flow can size the room, the import is refused.

| greatest room at the upper limit, as shipped | before | after |
| --- | --- | --- |
| EPRI ckt7 | 0.0178 | 0.0020 |
| EPRI ckt5 | 0.0179 | 0.0114 |
| IEEE 37 | 0.0114 | 0.0104 |

**What failed.** At first every load's drop was counted on. With a large load of constant power forecast as off, a commit left OpenDSS a second power flow at 1.0518 pu against 1.05.
Now a load counts only as far as it jumps itself, since only then does the push go with it. A device that was enlarged after the import gave 1.0576 pu, so a case with more at a bus than its `room_for_kva` is refused.

**Still open.** Generation that only a later forecast has does the same. The room that is safe for every forecast is the old one, which shut out healthy feeders, and a bus cannot tell from its own forecast that the others' have changed.

**Cost.** Many more power flows: ckt7 takes 5.0 s to import instead of 2.8, and ckt5 took 162 flows and, under a profiler, 45 s instead of 4. The room is still an estimate with margins, from the imported loads and devices, and no proof.

**Tests.** `test_loads_that_cannot_reach_their_jumps_leave_a_regulated_feeder_its_band` and `test_a_limit_holds_while_a_large_load_that_has_no_jump_is_off`, and the two after it. `tests/test_commits_hold.py` has such loads, and judges commits under OpenDSS's own laws.
