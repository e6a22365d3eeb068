# A table that was confirmed ahead never served

**Found.** By testing on real processes. Of two tables that were posted ahead, the second lacked a load that the first brought. Both got 200, and the second was refused when due.

**Cause.** A post was judged by the loads of the last session, and not by those that it would follow.

**Fix.** It is judged after the good table that serves just before it. If the earlier table comes last, the later one is still refused when due.

**Cost.** A post for a later time reads one more table.

**Test.** `tables::a_post_is_refused_if_it_lacks_a_load_of_the_table_that_will_serve_before_it`.
