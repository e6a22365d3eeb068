# Passing refusals shortened all reads

Found by tests of the drivers on real processes.

**Seen.** After 0.6 s of refusals a device was read two registers at a time, and left out as too slow.

**Cause.** The longest read only ever fell.

**Fix.** A limit is believed once two visits in a row have found it, for a minute and then for ten.

**Cost.** A device with a real limit refuses a few requests each time.

**Test.** `a_passing_refusal_does_not_shorten_the_reads_of_later_visits`.
