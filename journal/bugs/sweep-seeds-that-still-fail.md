# Sweep seeds that still fail

All are open, and no check was changed for them. Each is shrunk to a `known_issue_` test in the simulator's `kept`.

**A false time among two hosts: 61100597 with `--failover`, and 61002374.** Session 2 is dated 49 minutes or 3.6 hours ahead, and one host's clock is further ahead still. A pause or an old bundle leaves it in touch with one other host.
Of two clocks the later counts, so the forecast is taken. Sessions are ordered by their times of issue, so the right forecast 3 is refused as stale.
- In `false-time-after-takeover`, bus 1 returns to its home in session 2, refuses forecast 3 again, and sends an iterate of session 2. The check goes by numbers, and counts the refused forecast as taken. No bus solves session 3.
- In `false-time-next-door`, bus 0 restarts and takes forecast 3. Then it hears session 2, which it holds to be newer, and takes in its iterate.

Session 4 is applied in both. The cause is [K45](a-forecast-from-the-future-came-back.md), where trusting the earlier clock would break promise 3. Silencing the iterates would leave the forecast refused, and was not tried.
Seed 61108805 with `--failover` shrinks to the same faults: a time 79 minutes ahead, a clock further ahead, and a cut. There a bus also reports nothing by the deadline. It was not traced, and has no test of its own.

**A changeover behind a session in doubt: 61005521, `doubt-after-commit`.** A cut keeps bus 2 from releasing for session 2, so the centre cannot apply it. Both restart in session 3, in which the only survivor has voted.
Nobody can rule out a commit of session 3, which stays in doubt, so no restarted bus applies session 2. The sweep's `stranded_bus` takes any survivor to be enough. This is probably the check's fault too.
