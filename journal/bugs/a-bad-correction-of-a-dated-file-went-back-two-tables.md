# A bad correction of a dated file went back two tables

**Found.** By testing on real processes. A serving file was overwritten with a bad one, and an inverter rose from 1 kW to the 7 kW of the table before.

**Cause.** Only `latest.csv` had a copy.

**Fix.** The copy is of the user's newest file, whatever its name. It serves only while a file for its time is there, so deleting one still withdraws it.

**Cost.** One more write for each file.

**Test.** `a_dated_file_serves_on_if_a_bad_correction_takes_its_name`.
