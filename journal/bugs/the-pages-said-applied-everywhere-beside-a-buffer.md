# The pages said "applied everywhere" beside a buffer

Found by using the pages in a browser.

**How it showed.** 53 of 60 buses had applied a session.

**Cause.** A session is on time without the buses next to a silent device, and the pages had no words for those.

**Fix.** The report counts and marks the buses that had not applied it by the deadline. The live view says how many apply nothing.

**Other ways.** The first attempt counted the buses that never applied it. That gave 0, since these did after 260 s.

**Cost.** None.

**Test.** `test_it_tells_of_buses_that_apply_nothing_and_of_the_room_for_their_devices`.
