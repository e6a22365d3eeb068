# A client's old charge overrode the table

Found by tests of the drivers on real processes.

**Seen.** A charge of 90% from six hours before had an empty battery counted on, at 0.884 pu.

**Cause.** Its date was dropped.

**Fix.** A charge ends once power may have flowed five minutes after its date. An idle battery keeps it, since a client may date only changes.

**Cost.** None.

**Test.** `a_state_of_charge_ages_while_power_flows`.
