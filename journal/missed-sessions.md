# Sessions that fail

Most sessions that fail without a fault are late in a deep tree, but six defects had passed for a lack of time, and are mended. A shallow tree now starts cold after a session
that had ample time and no commit. A failure blames a limit only if its multiplier has run away.

*From outside the repository:* the counts in hops, which are `feederwide-study`'s.

## Misses, sorted by cause

The [family](test-networks.md) missed sessions at every depth, and we had been treating them all as a lack of time. A tree 20 deep has time for dozens of round trips, so its misses had to be something else.

    feederwide generate cases --family 300 --first 60000 && feederwide-study cases/* --hops 900

For each miss we asked whether the setpoints were right, whether the iterate had settled, and what the session before it was. Shallow members that had failed earlier were added.

### Defects

| symptom | member | cause | mend |
| --- | --- | --- | --- |
| right setpoints, and a bound 4% low | 40103 | Linear costs make a line stretch prices a hundred times more in one direction than in the other. The disc of feasible prices was chosen before that map, and came out with a radius of 0.04 | [The disc is chosen in the parent's price](../docs/develop/certificate-bound.md#6-crossing-a-line-towards-the-source) |
| the same, 13% low or more | 50090 | The same map blew another disc up to a radius of 33,000. The bound at its centre was -8e8, where an `f32` has steps of 64 | the same |
| "inexact", although the relaxation is exact | 41088 | 391 empty buses shared their parent's binding voltage limit. At their multipliers, fictitious losses paid in their lines | An empty subtree's voltage limits have a hundredth of the gain |
| a current 31 times its rating, for good | 50312 | A trial multiplier of a tiny rating passed 10¹², and the bus took its own search for a hostile message | Multipliers are judged by the prices that they cause |
| a deep tree misses the session after an infeasible one | 70124, 70182 | It started from a scenario that had been made from the runaway iterate | Scenarios are dropped with that iterate |
| the same | 70199 | Prices run away slowly in a deep tree, and the flag that says so travelled as small news. At the next forecast, 99 buses of 1,065 had not heard, and only the others went back | The flag is large news, and is raised at 10⁴ typical prices in place of 10⁵ |

In `sim`, the four shallow members went from 9 of their 20 warm sessions to all, and the three deep ones now apply the session after the infeasible one.

Balanced trees also got the unbalanced solver's [soft start](unbalanced.md#cold-sessions), at a fifth of its width. Of 64 cold sessions with a diameter of 200 or more, the study missed 20 without it, 18 with it,
and 24 at the full width. The mean of 192 shallower ones fell from 82 hops to 75.

### Results

On new members the gain is small, because each defect is rare. These are the 428 members from 80000 to 80499 that both versions finished, in `sim` on `field`.
[The entry on the deadline](deadline.md#other-networks-with-the-same-settings) has the command and the whole set.

| warm sessions in 60 s | `fa06a35` | `a01dea1` |
| --- | --- | --- |
| diameter under 200 | 1,885 of 1,896 | 1,888 of 1,895 |
| 200 to 499 | 456 of 468 | 457 of 468 |
| twins up to 300 deep | 141 of 149 | 143 of 149 |
| long feeders | 60 of 74 | 61 of 74 |
| cold, of any diameter | 498 of 530 | 497 of 530 |

So the soft start made no difference to the cold sessions there. Twelve evening sessions of the IEEE 8500 on three new seeds had a median of 36.7 s, and the slowest took 51.8 s.

### What is left

- **Prices near or below the cost of losses, on unrated lines** (60084, 60094, 60231). The central solver calls these exact, and the certificate finds no dual feasible price near the solver's, or none that is close enough.
- **Iterates that never settle** (60040, 60080, 60218). Ratings or voltage limits bind against linear or tied costs, often with a load that only just fits. In 60218 the iterate holds a line at its rating while the true flow is 7% below.
- **Limits that begin to bind in a deep tree,** after a cloud or a new price. That is most of the deep misses, and only [equivalent networks](deep-networks.md#equivalent-networks) have helped.

### What did not help

- **Treating an overdue shallow session as a deep one** (`916dce6`). After 15 s it got the margin and soft limits, or sent news 20 times finer, or both. On five slow members, `sim` missed the same five warm sessions each way.
- **Letting a vote interrupt a train of copies** (`9cf2381`). An unbalanced iterate can hold a link for tens of milliseconds, so we expected each hop of a vote or commit to wait for half of that. With bursts of 5 ms, four evening
  sessions of the IEEE 8500 took 28.7 to 33.0 s, against 28.8 to 32.8 s. We think that the iterates have fallen quiet by the time that the deciding votes pass.

## Dropping an iterate that leads nowhere

**Problem.** After its faults have ended, a sweep's last session must be applied if it is in the same run without faults. A few seeds in a million broke no promise, and yet never recovered.

| seed | what the faults left behind | kept as |
| --- | --- | --- |
| 336491 | two of three buses came back with iterates from an earlier session, and the last two sessions failed | `old-iterates` |
| `--failover` 628564 | buses restarted in an infeasible session. The iterate to go back to is not saved, so they kept the one that had run away | `runaway-checkpoint` |
| `--strained` 30150 | a session with best effort had left out every device. The next ones were unproved or failed | `left-out-iterate` |

Each could be mended on its own, and the next sweep would find a fourth. A bus cannot tell a bad iterate from a slow one by looking at it.

**Options.** Only the last was built.
- *Go back to the last committed iterate,* as after an infeasible session. A restarted bus does not have it, and it is where the failed session began.
- *Start again within the session,* say after 20 s. That could save the session itself, but would cost those that converge late, and the buses would not start again at one instant.
- *Start cold only if the failure names the proof.* Only the buses on the way from the obstacle to the centre know that before the deadline, and in 336491 the next forecast comes after 20 s.
- *Start cold after any session without a commit in which the iterate had ample time.* Every bus knows both things without a new message.

**Choice.** Ample time is 20 crossings of the tree at the least delay of its links, and 15 s at least. Only a session's first 60 s count. So on `field` links the rule ends at a diameter of about 60. Deeper trees
can need a second session to finish a cold start, and never drop their iterates. The constants were set once and not tuned.

The price is a cold session after an outage in a shallow tree. A shallow tree that needed more than one whole session to converge from cold would now never do so; we found none.

Seed 72740 of `--failover`, found after the rule was written, passes with it too (`two-infeasible`).

**Measured,** before and after, on the 57 members of `feederwide generate cases --family 200 --first 91000` that have at most 400 buses and a depth of 50, with `feederwide bench cases`. Both applied 302 of 304
warm exact sessions and all 61 cold ones, the latter in 3.9 s in the median and 17.7 s at the 99th percentile. Those members seldom fail, so this shows only that the rule is harmless there.

Under faults the rule has a small price. Of the 10,000 sessions of `feederwide sweep --strained --from 930000 --seeds 2000`, 5,757 were applied in time before and 5,745 after, with no failing seed either way.

## When a failure blames a limit

[The search for the least excess](no-solution.md) has replaced the rule below.

An operator must do opposite things about two failures: wait if the solver was late, and change something if no setpoints exist.
The reason was the last obstacle that the certificate had met, and it misled both ways. The IEEE 13, 34 and 37-node feeders are
infeasible as they come, and failed with "the iteration has not converged". And a late session said "a voltage is below its limit"
where the optimum was 0.08 pu above it. The certificate judges one iterate, with error bounds that grow far from the answer, so it can
say nothing about the problem. The bus that it named was only where its bounds gave out.

### The rule

The multiplier of a limit that cannot be kept grows without bound, and that of any other stays finite. This is how ADMM solvers such as OSQP
detect infeasibility, and here it needs no new message: the bus whose multiplier runs away is the one to name. It says so without
waiting for a vote. Of several, the one that is exceeded by most tolerances is reported. The certificate's refusals all count as "not converged".
This is evidence and not a proof, and no promise rests on it.

`solve` loosens all limits by the same number of tolerances, as few as will do, and reports what the AC power flow of those setpoints
still breaks. In the relaxation the multipliers choose the kind of limit, since fictitious losses can hide others.

### The options

What counts as having run away? Small networks near and far beyond their limits, balanced and unbalanced, on field links with up to 2 s added to each hop:

    scripts/python crates/testbench/bench/scripts/blame.py OUT 1 6 target/release/feederwide

| a limit is blamed if | late but feasible, and blamed, of 27 | infeasible, and blamed, of 135 |
| --- | --- | --- |
| the certificate last refused it, as before | 13 | 37 |
| it is exceeded, and its multiplier state is at least 20 | 2 | 135 |
| it is exceeded, and its state is at the top, 52 (`ccc9bc5`) | 0 | 127 |
| **its multiplier is as great as that state makes it** | 0 | 131 |

The second row is the third's code with another number. It blames a limit that a slow tree was still about to keep, which sends an operator
to mend a sound network. The third misses a plain overload on an unbalanced line: the prices overflow at a state of about 33, the
iterate starts afresh with no current, and the state falls again. A test on a single overloaded line found that, and the count had hidden it.

### The result

On seeds that played no part in the choice (`101 12` in place of `1 6`), sessions that failed:

| | | blamed a limit, before | now |
| --- | --- | --- | --- |
| feasible, but late | balanced | 29 of 49 | 0 of 50 |
| | unbalanced | 9 of 40 | 0 of 40 |
| infeasible | balanced | 44 of 56 | 53 of 56 |
| | unbalanced | 29 of 208 | 192 of 208 |

All 19 misses had 0.5 s or more added to each hop. `solve` named a limit in 225 of the infeasible sessions, and said of the other 39 that the voltage
collapses. The controllers named the same kind of limit in 194 of the 225, against 43 before. Where limits conflict, either is a true
answer. Of 13 failed sessions whose relaxation is inexact, 4 blame a limit; nothing here can tell whether real setpoints exist for those.

`--solver plain` moves its multipliers fifty times more slowly, and was not measured.
