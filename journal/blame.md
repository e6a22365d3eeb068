# When a failed session blames a limit

## The problem
An operator must do opposite things about two failures: wait if the solver was late, and change something if no setpoints exist.
The reason was the last obstacle that the certificate had met, and it misled both ways. The IEEE 13, 34 and 37-node feeders are
infeasible as they come, and failed with "the iteration has not converged". And a late session said "a voltage is below its limit"
where the optimum was 0.08 pu above it. The certificate judges one iterate, with error bounds that grow far from the answer, so it can
say nothing about the problem. The bus that it named was only where its bounds gave out.

## The rule
The multiplier of a limit that cannot be kept grows without bound, and that of any other stays finite. This is how ADMM solvers such as OSQP
detect infeasibility, and here it needs no new message: the bus whose multiplier runs away is the one to name. It says so without
waiting for a vote. Of several, the one that is exceeded by most tolerances is reported. The certificate's refusals all count as "not converged".
This is evidence and not a proof, and no promise rests on it.

`solve` loosens all limits by the same number of tolerances, as few as will do, and reports what the AC power flow of those setpoints
still breaks. In the relaxation the multipliers choose the kind of limit, since fictitious losses can hide others.

## The options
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

## The result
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
