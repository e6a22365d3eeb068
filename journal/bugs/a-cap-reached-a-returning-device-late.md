# A cap reached a returning device late

Found by testing the promises on real processes.

**How it showed.** Of 24 inverters that were silent when an order was given, some got it up to 3.8 s after their return. The manual says 2 s.

**Cause.** A reading that got no answer took 2 s, and the pause after it 2 s more.

**Fix.** While a device owes a cap, the pause is counted from the start of the reading.

**Cost.** One silent unit under an order takes every turn that a gateway gives to failing units, and not every other.

**Test.** `a_silent_device_under_an_order_is_asked_again_at_once`.
