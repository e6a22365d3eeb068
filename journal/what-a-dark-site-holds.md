# What a dark site holds

A device holds only what its bus has voted for in some commit. So a standby needs no more than an unbroken chain of commits, and each vote now names the one that it follows.
The chain begins at the client's session 1. That costs no message and no wait, and shows no machine anything that it did not see before.
