# What must be the same throughout a tree

**Problem.** Each bus proves its part of the cost with its own copy of the prices. An outside audit gave one node other prices
than the rest, and the tree committed setpoints that cost 241% more than one forecast's optimum. Nothing compared the copies.
The same was true of the choice of solver, and of the time of issue, which is what tells two versions of a forecast apart.

**Options,** with sizes by arithmetic. A vote's datagram has about 230 bytes, and votes are much of the traffic.
- *Put the values in every vote.* About 25 bytes more, and growing with each new setting.
- *Put a hash of each value in every vote.* About 8 bytes. But buses with different solvers may never converge far enough
  to vote, and then nothing names the cause.
- *Compare once with the neighbours, outside the votes.* Nothing more in a vote. But a vote stands while its bus restarts,
  so it can be merged with votes on other values than its bus now announces.
- *Both: one 4-byte digest in each vote, and the values once on a separate lane.* Chosen.

The digest is what makes a commit safe: a bus merges only votes with its own digest, so a commit has one throughout. Two
different sets of values pass for the same with a chance of 2⁻³². The announced values only let the failure's reason say what differs, and they
do so at once. They also give a bus without a forecast the session's prices.

**A cost to clients.** A client that read its clock anew for each node used to work, and now fails with `different_issue_times`.
We kept the check. Without it, a corrected forecast with unchanged prices could be committed half old and half new.
