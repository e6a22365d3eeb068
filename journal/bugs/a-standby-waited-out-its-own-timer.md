# A standby waited out its own timer

Found by a tester of the operator's tools.

**How it showed.** The home had `revert_s = 120` and its standby the default. One device was out of reach, and the home's disk filled up. After the takeover, adjacent buses held different sessions for 53 s, and all showed `applied`.

**Cause.** The timers are each host's own settings. A successor took a lost device to have lapsed by its own, although the device had the timer that the former holder had written.

**Fix.** Each host tells the others its `revert_s` and `write_delay_s`, and a holder waits by the longest among the shard's candidates. It saves those that are longer than its own (`host/src/timers.rs`), so that a restart does not forget a host that has died.

**Cost.** Two numbers in each message between hosts. While timers differ, there is one more record on the disk, and a lost device holds up its neighbours for the longest, whoever wrote to it last.

**Tests.** `hosts::a_standby_waits_out_the_longer_timer_of_a_home_that_hands_over`, `and_that_of_a_home_that_has_died` and `even_if_the_standby_restarts` in the simulator.

## A retired host

A review raised this, and a simulated fleet showed it. A host's timings were dropped with its key, so a change that retired a dead home cut the wait for its lost device short, and adjacent buses held different sessions.
Each host that knew them now keeps them, for all its shards, until such a timer has run out. A restart meanwhile begins that time anew. It costs nothing while all timers are equal. The test is `and_that_of_a_home_that_has_been_retired`.

## What is left

A standby that starts with an empty disk after the home has died knows only its bundle, and so may every other member. It sees the same whether the home had 30 s or an hour, since neither that host nor the device answers. So does a host that gets a retired one's buses, and was in none of its groups.
To wait for the longest timer that is allowed would stop the tree for an hour after such a loss, also where all timers are equal. The 500 s that it waits for a silent host cover smaller differences.
The test is `known_issue_a_standby_that_loses_its_disk_forgets_the_longer_timer_of_a_dead_home`.

A fleet with a [register](../register.md) has one pair of timers, so this takes tables that are written by hand.
