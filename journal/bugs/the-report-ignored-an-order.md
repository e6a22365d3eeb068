# The report ignored an order

Found by using the pages in a browser.

**How it showed.** It showed 79.9 kWh curtailed for 106.4, and no word of the order.

**Cause.** [The report worked out its own physics](the-report-counted-inverters-without-supply.md).

**Fix.** It takes the plant's figures, and names the order in its verdict.

**Cost.** None.

**Test.** `test_it_shows_what_the_plant_went_through`.
