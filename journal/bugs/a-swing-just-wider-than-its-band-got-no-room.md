# A swing just wider than its band got no room

Found by holding small random cases against a separate optimum that is safe at every corner of the ranges.

**How it showed.** A silent plant could lower its voltage by about 0.1 pu, which is the whole band. The commit left that voltage near the middle, so the exposed limit could be passed by 0.035 to 0.048 pu.

**Cause.** Room was kept whole or not at all, and no limit takes over 0.9 of its band.

**Fix.** Swings of up to 1.5 bands divide 0.88 of the band between its two limits. Those two cases then pass the limit by 0.02 pu. If the devices cannot make that room either, it is given up as before.

**What failed.** Keeping 0.9 of the room that any limit had reached was tried again, and was not committed. The regions of 400 buses then had 573 exposed limits in place of 387, and were outside their limits for as long.
Nor was stepping down by 0.7 at a time where room is too dear to prove. On a balanced feeder with two silent loads it lowered the worst marks by an eighth, and took four sessions of 24 past 22 s.

**Cost.** Those regions had the same marks, and took as long.

**Still open.** Wider swings, and room that is too dear, keep only that for held setpoints: `ranges::known_issue_a_limit_that_cannot_have_all_its_room_keeps_none`.

**Test.** `room::a_swing_that_only_just_outgrows_the_band_gets_most_of_its_room`.
