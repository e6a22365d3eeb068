# The reported flow was the last session's

Found by fault tests on real processes, with a record of what clients got.

**Seen.** With 100 ms between hosts, `publish --outcome` said "imports 30 kW" while the tree imported 92.

**Cause.** The figure was the bus's iterate at its vote. A source far from the centre votes before it hears of the new loads, and that vote stands.

**Fix.** It is the iterate when the bus hears of the commit. That news has come from the centre, after every vote, so the iterates have crossed the tree too. On a chain of six buses with 1,800 kW of batteries' range, the worst error in six sessions fell from 1,245 kW to 13. What is left is the distance between the iterate and the committed setpoints.

**Set aside.** Following the iterate after the commit gave the same figures, and would drift once a device drops out. The exact flow needs a field in the commit, and so a new wire version.

**Cost.** A bus that restarts shows no flow until its next commit.

**Test.** `a_source_far_from_the_centre_reports_the_flow_of_the_commit`.
