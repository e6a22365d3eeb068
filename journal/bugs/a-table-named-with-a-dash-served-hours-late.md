# A table named with a dash served hours late

Found by tests of the tools on real processes.

**Seen.** `2027-01-09T09-05.csv` displaced the right table at 14:00.

**Cause.** It was read as 09:00 at the offset -05.

**Fix.** That form is no time, in a name, a query or an option.

**Cost.** None.

**Test.** `a_time_of_day_needs_its_offset`.
