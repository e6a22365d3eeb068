# A restarted host judged orders by its own clock

Found by fault tests on real processes, with one wrong clock among five.

**How it showed.** A host without standbys restarted under a cap that was to expire. With its clock an hour ahead, it freed the inverter for 0.8 s as its lease returned. With its clock behind, it brought an expired cap back for 6 s.

**Cause.** Orders expire by the time of a tree's majority. After a start there is none yet, and the host fell back on its own clock.

**Fix.** While an order can expire, the agreed time is saved with the book each minute, and as it passes an order's end. After a start the time is at least that, plus the time since the start. Until a majority is heard, the own clock ends no order that this bound keeps in force.

**Cost.** One write a minute. An order that has expired while its host was down holds until that host hears a majority, or for up to a minute more than it was down. With an empty disk the host still goes by its own clock for those seconds.

**Test.** `a_wrong_clock_changes_no_order_while_its_host_has_restarted_and_heard_no_other`.
