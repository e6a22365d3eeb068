# A frame of empty blocks froze a standby

Found by tests with one faulty host. A frame of 6 MB kept a standby busy for 11 to 19 s, which cost it the lease of its own buses.

**Cause.** The budget counted only the bytes that came out of the inflater. An empty block gives none, and still sets up its tables.

**Fix.** A frame may have 256 blocks and 2 MB. Each block, each byte that comes in and each that is decoded comes off the budget, also in a takeover.
A bound on the length alone was no fix, since a hundred frames of 60 kB took 12 s too.

**Test.** `hostile::a_frame_of_many_empty_blocks_is_refused_and_uses_up_the_second`.
