# Plants with a higher tariff never gave way

Found by running a street under `proportional` on real processes.

**How it showed.** They lost 0, 0 and 8%, and their neighbours 9, 40 and 50%.

**Cause.** A plant's discount was off its own price, and not the worst plant's.

**Fix.** One that has lost less first comes down to that plant's price.

**Tests.** `fairness::a_plant_with_a_higher_tariff_gives_way_too`.
