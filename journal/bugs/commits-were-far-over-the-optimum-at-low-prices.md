# Commits were far over the optimum at low prices

Shown by the review of 0.2.0's proofs. Who first found it, before 0.2.0, was not recorded.

C5 and K31.

**How it showed.** With energy at 20 or less, 5 of 60 commits on 200 buses were more than 1% over the optimum.

**Cause.** The gap was a share of the optimum or of 10 per MWh of fixed load, whichever was more. So the first setpoints within that floor were committed.

**Fix.** The centre waits for 1% of the optimum itself, and the solver's resolution follows the cost down to a twentieth of the floor. An optimum of zero
leaves no room, so the floor stays as a last resort, two seconds before the centre would give up. Such a commit is marked as unproved.
`verify` and the audit allow the floor only with that mark.

**Cost.** Those 60 sessions are all proved, in a median of 3.5 s against 3.4 s. With margins, 2 of 30 such sessions needed the last resort, and so took nearly 50 s.

**Tests.** `cost::low_prices_do_not_loosen_the_one_percent` and `cost::the_floor_is_a_last_resort_and_is_marked`, in the simulator's tests.
