# A confirmed correction lost to an older table

Found by tests of the service on real processes.

**Seen.** The folder had a table for some time, and a correction for that time got 200. The inverter went on at 8 kW, where 3 were allowed.

**Cause.** A tie was broken by the path.

**Fix.** The table that came later serves. Files go by their ctime, since a rename keeps the mtime. A `chmod` moves the ctime too, so a post also lists the files that it replaces, in a file beside it. A post that a later table would hide gets 422.

**Set aside.** One numbered store with a copy of every table. It was not built: a folder may hold a week of tables, and 0.3.0 would not find the posts after a rollback.

**Cost.** One more small file and sync for each post.

**Test.** `of_two_tables_for_one_time_the_one_that_came_later_serves`, `a_post_is_refused_if_a_good_table_for_a_later_time_serves`.
