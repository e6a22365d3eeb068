# A forecast from the future came back

A1, H1 and P2. Running nodes refused a forecast that was dated ahead, but a starting node or a standby kept it. After a restart or a takeover it shut out every right forecast, or was committed over newer sessions when its time came.

**Cause.** A controller checked nothing until it knew the tree's time, and a standby checked nothing at all. A refused forecast was taken once it was no longer ahead.

**Fix.**
- A forecast is judged as of the moment when it came, so waiting never makes it right. One that was refused is taken only if better clocks show that it was current then, or the neighbours have taken it.
- Until the tree's time is known, a host's own clock refuses what is ahead of it, and vouches only for what is current. The rest waits. A standby goes by its corrected clock.
- A neighbour's vote or iterate waits while its session is more than 20 s ahead, so one misled host takes no other along.
- A controller whose own session is that far ahead, by the tree's time *and* by a current forecast, is restarted with its records erased. The agreement already survives that.
  The tree's time alone would not do, since all clocks can be behind after a power cut.

**Cost.** A host whose clock is over 10 s behind answers 422 for a right forecast until it has heard other clocks, and then takes it. After all clocks were ahead, the buses start cold once.
A starting host whose clock is far ahead answers 200 for a forecast that it may then find to be from the future, and drops that.

**What failed.** Letting the own clock vouch for everything behind it, with or without the tree's last known time, let a clock that jumped ahead revive a refused forecast in the sweeps.
Holding back only the agreement's messages let a restarted bus take in a misled neighbour's iterate.

**Not mended: K45.** Of two hosts, one clock that is ahead still fails every session. One clock finds the forecast current and the other old, which is also what a replayed forecast and a clock that is behind look like.
A commit in that second case would break promise 3, so the later clock counts.

**Not mended: the way back from clocks that were all ahead.** Only its own forecast tells a bus that it has been misled, so one that misses it holds up the tree until the next.
A neighbour's word could do, but an old disk and clocks that are behind would then make a whole tree erase its records. A false time within 20 s of a right one cannot be told from a right one, and nor can a disk from those hours once its time has come: disks and clocks are then just those of a short restart in a lull. Each of the three has a `known_issue_` test.

**Tests.** `wall_clocks` in the controller. In the simulator's `client_mistakes`: `a_forecast_from_the_future_comes_back_with_no_restart_or_takeover` and `a_tree_loses_no_session_when_all_clocks_have_been_ahead_for_a_while`.
