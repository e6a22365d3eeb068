# Changing a setpoint in place

A bus with a battery, a load or an IEEE 2030.5 client releases last. Its device keeps the old setpoint until every neighbour has released, and then gets the new one over it.
Of two such neighbours, one must still drop its power.

*From outside the repository:* the scripts on real processes.

## The problem

[A bridge](changeover.md) cannot hold a battery. With no fault and the same forecast twice, one that answers in 40 ms went to 0 in each changeover.

| line over its rating, in two changeovers | released | in place |
| --- | --- | --- |
| without `WRmp` | 47% for 1.7 s | never |
| with it | 1% for 0.8 s | never |

Promise 2 had been read as "every setpoint is switched off in between". It needs less: one bus of each adjacent pair must hold nothing while the other changes.
The agreement's `released` already meant "follows nothing older", which an overwritten device does too.

## Options

| | verdict |
| --- | --- |
| Keep the setpoint on at a value between old and new, and call that a bridge | Nothing tells it from the old session's setpoint, so promise 2 would hold only in name. Not built |
| Let only buses at an even depth wait, which needs no message | Half of all batteries would drop. Not built |
| Let all wait, and end it by a timer | Each adjacent pair would lose 5 s in every session. Not built |
| Tell the neighbours a *stake*, and let the lower go first | Chosen. It is one field of wire 7. A host of 0.4.0 never waits, so it needs none |
| Make it a real apply, in the agreement's state | An apply is saved before it is ordered, and a restart takes that for a release. A kill before the write would break promise 2. Not built |
| Overwrite only one device of a bus, so that a bus never has two sessions | A home with a battery and a heater would still drop one. The promise is about adjacent buses, and those hold nothing meanwhile. Not built |
| Do it for inverters that are driven by their limit too | Some makes take a limit only as it is switched on, and a limit that stays too low looks like a cloud. Not built |

The agreement's state is unchanged, so its model check still covers it. It only answers whether all neighbours have released for a commit that this bus can apply.

## What it costs

The neighbours wait for one more hop and one write. Of 200 seeds from 9100000000 whose clients poll every 10 s, 527 sessions were applied in time and 144 late, against 525 and 146 in 0.4.0.
A kill between the write and the next save makes the restarted bus release once more. A device that takes no write over both powers has one new and one old for a request.

## What went wrong

- **It was almost never used.** The first version wanted former holders to be shut out, and a mark that was made on an idle device does not count as that. A release does not need it either.
- **The record had a device told before its bus applied,** in 19 of 100 seeds. The order to overwrite is now an event, which the record shows as a release and an apply.
- **A step of shedding was still on its way,** and landed after that order (3 of 200 seeds with curves). The bus now asks only once no value is being written.
- **A lost lease made it release,** which it could not confirm, so a client's control ran out (5 of 200 seeds). Without the lease it now keeps what it has.
- **It made the latest commits late.** Waiting was allowed until 8 s before the deadline, but a client's write takes a poll. Of 60 seeds from 6100004700 with `--curves --strained --sites --failover --poll-s 5`, nine had a late commit, against one in 0.4.0.
  It now ends 17 s before, and three have. That was a constant for polls of 5 s, until [slow neighbours said so](quick-waves.md#waiting-to-change-in-place).
- **The check judged a shed power against the wrong setpoint** (seed 9200000017). A battery that sheds got its next real power 1.4 s before its next curve. The simulator counted it as in the old session until then.
  That power was above the next setpoint, as it must be. Now only a value that came with the next order, and is on its right side, waits to be judged until the device is in that session.

## A setpoint that the end of the lease cuts short

Seed 9200000039 passes in 0.4.0 by its timing alone. At 200 ms a request, writing a setpoint takes 5 s. A witness was paused meanwhile, so the lease ended with both powers in force.
One inverter still had its fallback cap, and another its slow ramp. Neither counted as following, so nothing renewed them, and they fell back after 28 s.

| | verdict |
| --- | --- |
| Treat it as a found setpoint that lacks only its cap | Mended the first inverter, and not the second |
| Leave the ramp out of what makes a found setpoint whole | A release slows the ramp first, so a restarted host would keep up what it had begun to release. Not built |
| Let the whole write go on without the lease | It would put real power in force by a right that only keeps it there. Not built |
| Remember that this very write was cut, and finish it by the right of a renewal | Chosen. Like shedding less, it only moves the device towards the commit |

A write that is cut before both powers are in force still leaves the device at its fallback, as does one under an operator's cap, or one in place.

## Known seeds that this moved

Seeds 6100004726, 6100001639 and 2200000047 passed from this change on, and were not traced again. The second and third show bugs that other seeds still do.
The first had the check take a client's release for a fallback, because its host died before the confirming poll. That check is unchanged, and no seed is known to show it now.

## What is left

Two adjacent buses cannot both be last: whichever changes first does so beside the other's old setpoint, unless that is gone.
