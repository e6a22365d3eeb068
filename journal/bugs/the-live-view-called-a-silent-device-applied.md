# The live view called a silent device applied

Found by using the pages in a browser.

**How it showed.** With 157 devices silent, the last ones showed no problem.

**Cause.** The page looked a device up in the list of problems, which ends after 100.

**Fix.** The server sends all the problems of the chosen bus.

**Cost.** None.

**Test.** `test_a_silent_device_shows_its_problem_although_the_list_is_cut_off`.
