# A host's wrong clock hid its history

Found by tests of the history on real processes.

**Seen.** One host of three was an hour ahead. Sessions went on, but its devices had no rows and no loss.

**Cause.** Samples were stamped by its own clock, by which each forecast was stale.

**Fix.** They go by the tree's time, and so does the date of the answer. Of two clocks a tree takes the later, so a host keeps its own if only that makes its forecast fresh. `history` names a host whose date is over a minute off.

**Cost.** None.

**Test.** `the_time_is_the_trees_unless_the_forecast_bears_out_the_nodes_own`, `without_any_one_source_the_answer_is_the_same_or_names_the_gap`.
