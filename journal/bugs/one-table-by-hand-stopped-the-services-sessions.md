# One table by hand stopped the service's sessions

**Found.** By testing the check of lost loads on real processes. After one `publish` with a load at a bus that the service's tables never name, the node refused every session, while each post got 200.

**Cause.** The node and the service each remember loads, and the service knew only its own.

**Fix.** A briefing lists the node's loads. One that appears at a bus which the service has seen without it gets a row with 0. Rows with 0 for every unnamed bus would be simpler, but a service with a new memory would then push a broken table past the nodes' check.

**Cost.** A briefing grows by about ten bytes a load.

**Test.** `tables::a_load_that_was_published_by_hand_ends_with_the_services_next_table`.
