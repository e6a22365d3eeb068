# Simulating what ships

Sweeps run the bundles that `provision` and `change` write: hosts with several buses and with witnesses, second copies of them, sections that are switched out and devices that are moved. Scenarios
that steer hosts by hand run on the same machines. Digests of the hosts' outputs show whether a change has altered behaviour.

**Problem.** A review of the design found that no sweep ran the lease of the default fleet. Each bus had a host to itself, with a configuration that the simulator made up. All that concerns
witnesses and changes rested on 103 scenarios in a second harness, with its own network, disks, driver and bundles. And nothing showed that a refactor had changed no behaviour.

## Digests

Each machine keeps three checksums: of its datagrams, its writes and its requests to devices, each with its time. A fourth covers the record. Separate columns say what kind of thing a change has touched.
Only numbers and bytes go into the first three, so types can be renamed. The 300 seeds took 109 s of processor time when they were first pinned.

Their first use was the move to `provision`'s bundles. The wire changed everywhere, since the keys are drawn otherwise. Without standbys, devices and record stayed the same in 21 of 22 lines of ten seeds.
With standbys all 8 lines changed. We had expected that from the keys alone, but the groups differed too, which led to the first finding below.

## Choices

| question | chosen | the other way, and why not |
| --- | --- | --- |
| Does `sim` have witnesses by default? | No: `--witnesses`. Sweeps have them unless `--bare`. | Fault scripts that name one bus would hit its whole host, and every kept script would change its meaning. |
| How does a sweep change the network? | The real `change`, there and back, with forecasts for the whole case throughout. | Commits on the changed network need a `verify` that knows a network for each session. That was not built, so only scenarios commit there. |
| Which copy of a host does the record follow? | The new one. The running process moves to a spare machine, and is judged by its votes, orders and writes. | With the new copy on the spare, later faults would hit the wrong one. |
| How do scenarios steer the simulator? | A rig of its machines, on links of exactly 20 ms, as the old harness had. | As fault scripts they could not wait for a state, or edit a bundle or a disk. |
| Where is it said what a fault excuses? | In `record/src/verify`. The simulator only translates its faults. | The three checks of recovery are not part of `verify` itself. They demand that a calm tree is never in doubt, which holds only for trees that can meet the deadline. |

## What failed on the way

- *A former copy that reaches its witnesses but none of its neighbours' buses.* One seed in 400 had it write an old setpoint. It regains the lease, and relies on its neighbours to tell it that it is displaced.
  Both kinds of datagram share one socket, so we dropped that fault for one in which the cut ends for both. It does show that this rule rests on timing: a network that lost only the buses' datagrams would break it.
- *A former copy that is heard during a session* can rightly outbid its successor. The check of iterates took that for stale data, in most of the 34 of 1,200 seeds that failed then. The former copy is now switched off as it would start anew.
- *31 of the first 150 seeds failed,* mostly since the checks knew nothing of switching: a bus that is told so releases without a newer commit, and one that comes back is new to a running host.
- *A fault began a fraction of a microsecond after its effect.* Its start was a sum of floating-point seconds, and virtual time is truncated.
- *A supervisor got an answer that it had not asked for,* in one of 300 seeds with standbys. A node interrupts every request at a reload, and the simulator did not. It does now.

## What it found

| finding | cause | fix |
| --- | --- | --- |
| Among three hosts, a cut between two failed every session. | `provision` leaves such shards one standby, so that no host holds the whole network. The simulator had given them two. The one standby of one side was the far end of the cut. | A witness that stands by for the other end forwards. |
| After a device had moved, buses of both hosts reported failing sessions as in doubt without having voted. | Each host had found the other's claim in it, and believed in a second copy until it restarted. | The belief ends with its sign. |
| A host whose only witness dies in a changeover lets its devices' timers run out. | Its release waits for a lease, and renews nothing meanwhile. | Open. |
| A host that is replaced in a changeover can release a session that its former copy has just applied. It applies it again within a second. | The new copy cannot know what the former does after its start. | Open. |

Of the 103 scenarios, 99 passed on the simulator at the first try. One showed a dropped setpoint, which we first took for a bug in the host. But the rig told a slow device's reading time only with readings, and a driver tells it with every answer.
Two had relied on the home winning a race with a standby, which it did only in lockstep. One edited a bundle that now has real revisions.

## Two copies in the checks

Most of the seeds that then failed had a second copy. In three ways the checks had confused the copies:

| seed | what the check assumed | what happens |
| --- | --- | --- |
| 1084 | a former copy exists from its successor's boot | a paused successor boots later, and the former copy is heard meanwhile |
| 720000114 | a successor that gives an order has the lease, as with standbys | without them its order waits, and the former copy may finish a committed changeover under its own lease |
| 720002133 | any report shows that the bus has caught up | the former copy's shows nothing of its successor |

Seed 5056 is real. The former copy applies a session under its lease, after the successor's disk was copied. The successor then releases that session and applies it again, as after a start from an old disk.
It could only be mended by applying without a release. The contract allows no second copy, so the sweeps now excuse just that one release, and `known_issue_a_new_copy_releases_what_the_former_has_just_applied` still shows it.

After that, 3 of the 1,500 seeds from 20,000 failed, one of them with a second copy. In that one, 20824, the former copy voted on its provisional forecast, and the check did not know that the real one never reaches it. Now it does.

## Can the new checks fail?

| bug planted in the source | failing seeds of 300 |
| --- | --- |
| a lease needs no witness | 6 |
| a host does not release the buses that are switched out | 2 |
| it does not tell the buses that it fed | 1 |

The last two are caught only by the new check on sections, which any other fault nearby excuses. So they need hundreds of seeds.

## What a seed costs

Processor time for each of the seeds 5,000 to 5,099, with all checks, in the development profile. The machine was heavily overloaded, so only the ratios mean much.

| | `--bare`, as before | as shipped |
| --- | --- | --- |
| without standbys | 0.30 s | 0.51 s |
| with standbys | 1.46 s | 1.47 s |
