# A resting battery was expected to charge

Found by tests on real processes.

**Seen.** A battery under a cap fell silent, and went to 0. The tree drew 148 kW for a target of 250, with no mark.

**Cause.** Under a cap a battery or a load reverts to no power, but sessions still expected its preferred power.

**Fix.** That is in its record and its facts, and 0 is then its likeliest point. Its range stays as wide, since the order may be lifted.

**Cost.** One more tag in the record.

**Test.** `a_silent_battery_that_an_order_has_set_to_rest_is_expected_to_give_nothing`.
