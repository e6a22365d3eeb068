# A paused host wrote an old setpoint

Found by the outside audit.

D10, K20, K21, K30, X9 and X10.

**How it showed.** A host was stopped between its check and its write. On waking it put session 1's real power into a device that held session 2: 0.0115 pu over the limit, for 1 s.

**Cause.** Any check comes before the send, and Modbus has no conditional write. And a machine whose clocks had stood still needed only to find the device unchanged.

**Fix.** Five parts.

- A *fuse*: a kernel timer is lit before the last look at the clocks, and its signal shuts the socket before the thread runs again. That ends the bug wherever the clock runs on. It takes the daemon's only `unsafe`.
  At first it did nothing in a process that had inherited that signal blocked (`it_blows_although...` in `fuse.rs`).
- If the clocks stand still, only the other end can help, by closing idle connections. The node tests each address for that, and reports it.
- A host whose wall clock shows a pause changes nothing until its lease is confirmed. That used to hold only with standbys. It costs one heartbeat whenever a wall clock is set forward.
- With standbys, a setpoint or a step waits until the lease has been confirmed after its connection was opened. So a pause either comes before, and the lease is refused, or leaves that connection idle.
- Without standbys it waits likewise, but for one second at most. In that time a live neighbour's heartbeat tells of a second copy, and the host then takes the write back from its driver.

**What failed.** A socket filter that hides keep-alive answers also has the kernel end an idle connection, and needs no `unsafe`. But the kernel that we tried allows that only to a privileged process.

The wait was first made without standbys too, with no limit. But there the lease can hang on one neighbour. When that died just after a commit, the other host's 23 buses stayed under local control, 0.0064 pu over the limit, and showed `applied`.
One kill is far likelier than a second copy beside a paused machine, so that was undone, and `without_standbys_a_live_lease_is_enough_for_a_setpoint` pins it.

We tried that wait once more, with one line of `permission.rs`. The woken machine then wrote nothing, and `without_standbys_the_death_of_the_only_neighbour...` failed in its place, as the argument below says it must.
Asking for the confirmation earlier, before the order, only moves the pause to just after it. A released SunSpec device runs no timer that could serve as a third clock.

**Cost.** With standbys, each changeover waits for a round of the lease. In a simulation of that wait, with 300 buses on 12 machines, the seconds out of tolerance in five changeovers went from 18 to 26 on `field` links, and from 16 to 31 on `uniform` ones. Without standbys a changeover takes up to a second longer.

**What cannot be mended.**

- Without standbys, a woken machine that hears no neighbour. In one run, its only neighbour dies just after the commit. In the other, it is paused at that moment with both clocks, and replaced by a copy that cannot reach the device, and it wakes cut off.
  Its memory, clocks and device are the same in both, and no message comes. The first needs the write, and the second forbids it (`known_issue_without_standbys_a_pause_that_no_clock_shows_and_a_cut...`).
- Stopped clocks between the last check and the write, with a device that keeps idle connections. Nothing on either side then knows that time has passed. A write that a gateway holds for longer than `write_delay_s` (K25) is the same.
- That goes for a tap too (K30). The driver reads the position again just before each step, so only that window is left. A register for the position itself would not close it: the late write would then send the tap to the old session's position, which can be many steps away and not one.

**Tests.** `a_pause_during_a_write_ends_the_connection...`, `a_gateway_is_tested_for...`, `no_setpoint_is_put_in_force_on_a_lease_from_before_the_connection` and `but_it_waits_for_news_of_a_second_copy`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
`without_standbys_too_a_pause_that_the_wall_clock_shows...` and the two after it, in `crates/testbench/sim/tests/sim/hosts`.
