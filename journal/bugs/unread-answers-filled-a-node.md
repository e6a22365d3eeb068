# Unread answers filled a node's memory

Found by the review of 0.2.0's security.

H5.

**Seen.** A client without a token asked for the history 32 times and read nothing. The node grew from 13 MB to 1,015 MB.

**Cause.** An answer's turn ended when it had been made, and not when it had been sent. Nothing limited the time that readers took from the controllers' thread either.

**Fix.** The history needs a token. Every long answer keeps its room in a ration of 66 MB until it has been sent, and each answer is followed by a pause in proportion to the processor time that it took (`http/reading.rs`).
Clients with and without a token have a ration each.

Under 100 flooding readers without a token, a warm session on a host of 6,000 buses took 9.9 s and 450 MB before, and 2.0 s and 280 MB after, in one run each.

**Tests.** `answers_that_nobody_reads_take_a_bounded_amount_of_memory` and `readers_get_only_their_share_of_the_thread`.

**Cost.** A slow reader can make others of its kind get 503 for long answers, for up to 60 s at a time.
