# A switched-out host paged for missing forecasts

Found by tests of the tools on real processes.

**Seen.** `ForecastsMissing` fired for as long as a host had no bus with supply.

**Cause.** Such a host is sent none.

**Fix.** The alert passes over hosts that run no bus.

**Cost.** None.

**Test.** "Forecasts that stop coming page", in `alerts.test.yml`.
