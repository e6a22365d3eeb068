# A standby never granted a lease with too low an epoch

Seed 865000012 of `sweep --failover`.

**How it showed.** Two calm sessions failed, since a host that had "fallen silent" might be renewing a removed device's setpoint. All three hosts were up.

**Cause.** Two of them had restarted, the home with its clock behind. They were a majority, and chose a lower epoch than the third knew of. That one refuses such a claim for good, as it must refuse a woken holder's.
It says that it has left the devices only with a grant, so the home waited out 500 s. The lease had no spare either.

**Fix.** A standby tells a holder of the epoch that keeps it from granting, and the holder claims anew above that. A witness is not believed, or it [could end every claim](a-witness-could-end-every-claim.md).

**Cost.** A byte in a full message, and one more start of the shard in this case.

**Tests.** `a_majority_that_has_forgotten_the_epoch_learns_it_from_a_standby`, and the kept script `epoch-too-low`.
