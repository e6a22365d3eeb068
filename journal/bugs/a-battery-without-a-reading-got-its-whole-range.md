# A battery without a reading got its whole range

Who found it was not recorded.

K34. A row without `soc` was taken as it was, although the case gave the battery a capacity. A battery of 10 kWh could be told 100 kW, and would then stop itself, for which no limit is proved.

**Cause.** Only the row said that a battery has a capacity, so a node could not miss the reading.

**Fix.** Bundles and the roster list such batteries. One without a reading may be full or empty, so its node leaves it no real power, and the node and `publish` say how many there are. That holds too for a row that still has its `capacity_kwh`.
Refusing the table would be as safe, but one dead meter would then cost the whole network its session.

The range is cut to 1 mW either way, and not to 0. A range that ends at 0 says that the battery is full or empty, and a session would then assume that it has stopped while it is out of reach.

**Cost.** A client that sends no readings gets only reactive power from those batteries. A session fails while such a battery is out of reach and prefers any power but 0.

**Tests.** `test_a_battery_without_a_reading_gets_no_real_power`, `a_battery_without_a_reading_is_idle_but_not_taken_to_stop_by_itself`.
