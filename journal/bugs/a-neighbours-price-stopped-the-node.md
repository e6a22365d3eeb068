# A neighbour's price stopped the node

Found by the review of 0.2.0's security.

H6. A neighbour announced the next session with a price of NaN or infinity. A bus with a provisional forecast solved on that price after 3 s, and an assertion of the solver stopped the whole node.

**Cause.** Prices from a client were checked, and those from a neighbour were not. The fuzzer's buses had no provisional forecasts, so it never used a neighbour's prices.

**Fix.** An announcement with a price that a client could not have sent is malformed. The fuzzer's buses hold provisional forecasts. It costs nothing.

**Test.** `an_announcement_with_an_impossible_price_is_malformed`, in the controller.
