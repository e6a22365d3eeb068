# The report's gaps contradicted its verdict

Found by using the pages in a browser.

**How it showed.** With a dark site, a cost that was certified within 0.09% had a true gap of 15.5%, and no promise was broken.

**Cause.** The promise is about the optimum that keeps room for left-out devices. The page showed only the gap to the other one. It also said that no promise was broken where one was not judged.

**Fix.** It gives both gaps, and its headline says if a promise could not be checked.

**Cost.** None.

**Test.** `test_it_tells_of_buses_that_apply_nothing_and_of_the_room_for_their_devices` and `test_a_record_without_the_plant_s_files_and_an_unjudged_cost_are_named`.
