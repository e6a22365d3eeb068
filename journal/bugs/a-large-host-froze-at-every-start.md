# A large host froze at every start

Found by fault tests on real processes. A host of 3,800 buses answered nothing for 8 to 11 s as it started its shard, and lost its lease. With its standbys down it did so without end.

**Cause.** One step booted every controller and copied every saved vote, also those of old sessions. Each vote that another stood on was found by decoding slot after slot. So the work was the buses times the square of the votes.

**Fix.** A start takes as many steps as it needs, of about 2,000 records each, and leases and devices are seen to between them. Controllers are polled only after the last, so copies still leave before a saved vote does.
Of a session whose fate is known, only the chosen and the last vote are copied. Votes are found through their controllers, or in an index that is made once.
The same host was then silent for 0.7 s at most.

**Elsewhere.** A block always preferred a sweep to a wave, so one whose sweep outlasted its interval could not vote. A wave waits for one sweep at most.
Confirming a forecast while no bus had caught up, and switching buses out, each searched all buses for every bus. And a faulty standby could have a whole shard copied anew with each message, which is limited to once in two seconds.

**Tests.** `hosts::large`.
