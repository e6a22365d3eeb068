# A made-up rating came to bind

Found by a tester of the operator's tools.

**How it showed.** A new inverter was curtailed from 55 to 33.8 kW, by the rating "that its current cannot reach" of a reactance above it. The commit was proved.

**Cause.** `change --rate-reactances` sized the ratings before the rest of the same change, and nothing sized them again. `from_pandapower` makes the same ratings.

**Fix.** They are sized last, and noted in `made_up_i_max_pu`. Each later change raises those that are too low and still equal that note. Cases that were rated before have no note: clear those ratings and rate them again.

**Cost.** A change can alter further buses, whose hosts must then reload.

**Tests.** `a_made_up_rating_grows_with_what_its_line_feeds_and_a_true_one_does_not` and `test_a_rating_that_was_made_up_grows_with_a_new_plant`.
