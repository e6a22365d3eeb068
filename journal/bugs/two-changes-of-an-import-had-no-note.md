# Two changes of an import had no note

Found by tests of the importers on hand-made networks.

**How it showed.** A controllable `sgen` at 0, without a rating or limits, vanished. In a synthetic day a fixed one of 0.5 MW gave over 4 MW, while the note said 0.5.

**Cause.** The first has no size. The second follows the sun up to its `sn_mva`.

**Fix.** Each has a note. The first stays a fixed injection, so that a profile of its reactive power counts.

**Cost.** None.

**Test.** `test_notes_tell_of_an_idle_element_and_of_what_a_synthetic_day_makes_of_a_fixed_one`.
