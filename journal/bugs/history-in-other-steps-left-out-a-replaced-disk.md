# `history` in other steps left out a replaced disk

**Found.** By testing on real processes. `history --step-s 300` gave no rows and exited with 0, for an hour that the archive had.

**Cause.** The archive has steps of 900 s, so it was not opened for any other, even to look for gaps.

**Fix.** A host is named if the archive has more seconds of the wanted devices than the host gives.

**Cost.** The archive is read for every question. A host that was renamed is named too, although its rows are there.

**Test.** `an_answer_in_other_steps_names_the_hours_that_only_the_archive_has`.
