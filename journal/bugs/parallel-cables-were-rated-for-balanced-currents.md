# Parallel cables were rated for balanced currents

Found by a tester of the importers.

In an unbalanced import from pandapower, a commit with a plant on one phase loaded one of two parallel cables to 119%. Their neutrals differed.

**Cause.** Each branch's share of the current was taken from the positive sequence alone. The network's own state was nearly balanced, so the comparison with pandapower passed.

**Fix.** The share is the sum of magnitudes in a row of the matrix that gives a branch's phase currents from those of all, as for OpenDSS.

**Cost.** Such branches have a lower limit under balanced currents too. Those whose sequences are in the same proportion lose nothing.

The same tester found that an unbalanced import without any line ended in a `KeyError`, which is mended, and that `runpp_3ph` showed a Dyn transformer at 115.8%. That is [mended too](transformers-were-limited-on-one-side-only.md#the-lines-into-a-delta).

**Tests.** `test_parallel_cables_with_different_neutrals_are_not_overloaded_by_a_plant_on_one_phase` and `test_a_network_needs_no_line`.
