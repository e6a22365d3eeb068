# Room was given up on a guess

Found by tests on real processes, against a separate power flow.

**How it showed.** On two buses at ordinary prices, a plant was told 320 kW where 132 were safe. The limit was marked as `exposed`. A silent load stopped, and the voltage was 1.099 pu.

**Cause.** A limit gave up after 0.7 s if its room cost three typical prices, or if a rough formula said that waste might pay. No proof had failed.

**Fix.** For its first 10 s a session pays up to 30 typical prices, and goes about twice as far by that formula. The former rule follows only if it is still unproved. [The entry on ranges](../ranges.md#insisting-on-room) compares the candidates.

**Cost.** Sessions whose room cannot be had take some seconds longer.

**Still open.** A slow tree has no time for two tries. A limit that cannot have all its room keeps only that for held setpoints. A rating whose room needs a greater current gets none, and a limit that has its room may be marked for what the proof gives away.

**Tests.** `room_is_kept_at_prices_that_only_seem_to_pay_for_waste` and `room_is_kept_although_only_a_distant_device_can_make_it`. The `known_issue_` tests beside them show what is left.
