# Imports broke ratings in three more ways

Found by putting commits on 300 random pandapower networks back into it, and by reading. Who did that was not recorded.

| seen | cause | fix |
| --- | --- | --- |
| A pandapower switch at 172% of its `in_ka`, and up to 499% on the random networks | Nothing read that column. | It limits the switch's branch. A rated switch that merges two buses has no branch, and is refused. |
| Parallel transformers whose phase shifts differ by 0.3° were imported as one | Only their ratios were compared. The comparison with pandapower sees the circulating current only if it happens to add to the fullest one. | They are refused. |
| An OpenDSS transformer at 115%, with a band of 0.9 to 1.1 | Its load was imported below `Vminpu`, as an impedance, and drew less than that under the commit. The room for such changes of law was only in the voltage limits. | Each current limit is lowered by what the loads that change their law inside the band could do to it. More than half is refused. |

**Cost.** The last room is for the worst voltage in the band, so it can be much of a rating: 5.5% of IEEE 37's substation's as shipped, and 28.5% of that of one of ckt5's service transformers. Widening the loads' `Vminpu` and `Vmaxpu` takes it back.

**Tests.** `test_the_rating_of_a_switch_holds`, `test_parallel_transformers_with_different_phase_shifts_are_refused`, `test_a_rating_holds_while_a_load_is_on_another_law_inside_the_band`.
