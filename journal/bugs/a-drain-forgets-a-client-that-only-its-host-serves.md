# A drain forgets a client that only its host serves

Found in the simulator, while giving another known issue its test. **It is open,** and has not been tried on real processes.

**How it showed.** No standby reached a client of IEEE 2030.5, and its host was drained. That host counted as spare after 14 s with a `revert_s` of 30, and after 89 s with 180. The client was alive, and fell back.
With 900 the holdover ends first, and the host stays needed, even once the client has died.

**Likely cause.** A holdover renews no client's setpoint, so the client counts as failing, and leaves the devices that the host reaches. No fix has been tried.

**Why no test had seen it.** The rig of `hosts::` never started its clients' polls. So its one scenario with clients, an expected failure, would have failed with or without its bug. It still fails now that they poll.

**Test.** `known_issue_a_drain_lets_the_only_host_stop_that_serves_a_live_client`.
