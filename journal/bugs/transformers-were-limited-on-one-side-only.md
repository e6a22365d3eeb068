# Transformers were limited on one side only

Found by the review of 0.2.0's importers and inputs.

I2 and I3. Commits loaded a pandapower transformer on tap -9 to 113.5%, an OpenDSS tap changer to 104.2%, and a grounded wye-delta bank to 172.8%.

**Cause.** A branch has one limit, on its series current at the far end. The primary carries more on a raising tap, a commanded tap moves after the import, and the zero sequence of a grounded wye never reaches the secondary.
Magnetising and charging currents were left out too. The import compared no currents with pandapower, and only the secondary's with OpenDSS.

**Fix.** The limit is that of the winding that is full first, on the highest tap if taps are commanded, less the element's own shunt current. A rated bank with a zero-sequence or circulating current is refused.
Imports from pandapower compare loadings.

**Cost.** A commanded regulator of ±10% loses 9% of its rating on its neutral tap. The cable in the tests' `town` loses 3.1% to its own charging and that beyond it. Grounding banks need `ratings=False`, or to be accepted.

**Decided.** The lines into a delta winding can carry 2/√3 of their nominal share under unbalanced load, while each winding is within its rating. The windings are what heats, so for OpenDSS they alone count.

**Tests.** `tests/test_commits_hold.py` puts commits on random networks back into both tools, and judges every terminal. `test_a_bank_whose_primary_carries_a_zero_sequence_is_refused_if_it_is_rated`.

## The lines into a delta

Found by a tester of the clients and connectors. With a plant between two phases, a commit loaded a Dyn transformer to 115.8% by `runpp_3ph`. pandapower rates it by those lines, so its `max_loading_percent` was broken.

**Fix.** An unbalanced import adds a bus at each rated transformer's terminals. The line to it has no impedance, and the limit of the delta's side. Lowering the one limit by 2/√3 would have cost a balanced load 13% of the rating.

**Cost.** One more bus and hop. Of 40 random variants of the tests' `village`, all commit before and after, and the highest loading falls from 110.5% to 100.4%. The same `seed` can draw other added devices.
The tester of this fix found that some sessions are much slower. Of 100 simulated random networks with 1 to 5 transformers and large unbalanced plants, 4 take over 25 s or fail, and none did before. In all four the new limit binds, and `curves_and_margins=False` (4 of 50, and 0 of 50 with the default).
On real nodes one of them failed as `unproved` on 2 of 9 seeds, and took 26 to 39 s on the others. It took 4.2 to 4.6 s before, but loaded a transformer to 109.8%, so the fix stays. Why the cost's proof stalls was not traced.

**Test.** `test_the_lines_into_a_delta_are_filled_but_not_overloaded`.
