# The report counted inverters without supply

Found by using the pages in a browser.

**How it showed.** After a power cut it showed 75.8 kWh curtailed, where the run's summary had 45.0. It said that every limit held, beside 0.263 pu in its own record.

**Cause.** The report played the setpoints, releases and fallbacks through a second plant, which knew nothing else. It took each session's last instant for all five minutes.

**Fix.** The run's plant records each session's solar energy and its last state, and each plant's loss. The report shows those, and its verdict gives the time and the worst size of the excursions. The replay remains for the maps under weather, for sessions under 60 s, and for records without those files, where the verdict says so.

**Other ways.** More cues for the replay were not built: a record holds neither the shedding nor the moment at which an order reaches a device.

**Cost.** A record has one more row for each bus and device in each session. Savings still count each session's end, and leave out one that ends in a power cut.

**Test.** `test_it_shows_what_the_plant_went_through`.
