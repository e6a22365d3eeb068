# A plant at a cap of zero was planned for no sun

Found by a tester of the clients and connectors.

**Seen.** A plant had been curtailed to 0 for half an hour, and its meter showed its own use of 20 W. `publish --history` replaced the table's 35 kW of sun by 0. The commit left it uncapped, and the feeder was 0.033 pu over its limit.

**Cause.** A plant counted as held at its cap within 2% of that cap, which at 0 is no slack at all. So its reading was taken for its sun.

**Fix.** The slack is 2% of the plant's clear sky in the forecast, or of the cap if that is more. A reading below 0 counts as 0.

**Test.** `a_plant_at_a_small_cap_keeps_the_clear_sky_although_its_meter_shows_a_little_less`.

**Cost.** A plant whose sun is just below a small cap is planned for a clear sky. That was not measured.
