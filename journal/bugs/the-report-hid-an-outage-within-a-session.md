# The report hid an outage within a session

Found by using the pages in a browser.

**How it showed.** A site was dark for 260 s, and a voltage 0.127 pu beyond its limit for 226 s. The verdict was that of a run without faults.

**Cause.** [The report worked out its own physics](the-report-counted-inverters-without-supply.md). Its verdict looked only at each session's end.

**Fix.** A session that is out of limits for over 60 s, or after its changeover, is a shortfall. Shorter excursions are named too. Curtailment is the plant's sum.

**Cost.** None.

**Test.** `test_it_shows_what_the_plant_went_through`.
