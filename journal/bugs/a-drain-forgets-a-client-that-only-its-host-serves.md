# A drain forgets a client that only its host serves

Found in the simulator, while giving another known issue its test. It has not been tried on real processes.

**How it showed.** No standby reached a client of IEEE 2030.5, and its host was drained. That host counted as spare after 14 s with a `revert_s` of 30, and after 89 s with 180. The client was alive, and fell back.
With 900 the holdover ends first, and the host stays needed, even once the client has died.

**Cause.** A holdover read each device that the successor had failed at, to see whether it had died. But a host without the lease serves no client, so that reading always failed.

**Fix.** A holdover does not read a client for that.

**Cost.** A client that dies during a drain now holds that up with any `revert_s`, until it is undone and given again.

**Why no test had seen it.** The rig of `hosts::` never started its clients' polls. So its one scenario with clients, an expected failure, would have failed with or without its bug. It still fails now that they poll.

**Test.** `a_drain_does_not_let_the_only_host_stop_that_serves_a_live_client`.
