# A wrong clock kept an old cap believed

Found by testing on real processes.

**How it showed.** A site was off for 16 minutes, and its inverter came back silent and without its fallback cap. The host booted with the time at which it had gone off, or its clock had been an hour ahead before. The next commit counted on the cap, and a line was 50% over its rating with no mark.

**Cause.** A saved cap was aged once, as the supervisor started, by two readings of the host's own clock. A stamp in the future counted as new.

The test then showed a second bug, which needs no wrong clock. The ageing was never saved. So a cap that had been dropped at the start came back with the next reload, whose supervisor took the old record for current.

**Fix.** A record is stamped no later than the tree's time, and stamped again if that was not known yet. Until its device answers, the cap's age is held against the tree's time before each poll of the controller. A stamp that lies ahead even of that dates nothing. What a supervisor ages is saved.

**Not built.** Dropping any cap whose stamp is ahead of the own clock. A host without a battery clock would then forget its silent inverters' caps at every start, and the other case would remain.

**Cost.** One more write at the start of a bus with a capped inverter.

**Tests.** In `lost_inverters`: `one_wrong_clock_does_not_prolong_the_belief_in_a_cap` and `a_cap_that_was_too_old_at_the_start_does_not_come_back_with_a_reload`.
