# A plant's own limit counted as its loss

Found by tests of the tools on real processes.

**Seen.** A plant with 8 kW of sun and a `p_max_kw` of 3 was spared by the rule of fairness, and its neighbour bore all the curtailment.

**Cause.** The history's energy includes what the forecast's own bounds take.

**Fix.** The archive notes such limits from the sessions' tables, and fairness counts no sun beyond them. An hour goes by the limit at the time it is archived.

**Cost.** None.

**Test.** `sun_beyond_a_plants_own_limit_is_no_loss_for_fairness`.
