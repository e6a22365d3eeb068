# `publish` counted on a standby without the forecast

Found by a tester of the clients and connectors.

**Seen.** A host was dead, and its standby's own buses were switched out. A post to the standby took 1.2 s. `publish` said that it stood in and ended with 0, but neither had the forecast, and the session failed.

**Cause.** A host without supply is given one second, even if it runs another's buses. A host counted as covered by the standby's status alone.

**Fix.** Once a standby says that it stands in, only its answer to its forecast covers the host. If it has given none, it is posted that again. Through a broker, the word of standing in has always come with the receipt.

**What failed.** The first fix always posted again. Its tester showed that a standby then took a forecast that it had just refused as too early, and committed it.

**Tests.** `over_http_a_standby_that_stands_in_is_waited_for_although_its_own_buses_have_no_supply` and `over_http_a_standby_that_has_refused_a_forecast_is_not_posted_it_again`.

**Cost.** None.

## A home that answers

A tester of the fixes to `publish` and the importers found by reading that such a standby was still given up after a second if the home had answered, as when it is back but does not yet run its buses again. `publish` then ended with 0.

**Fix.** Before a host without supply is given up, the homes that it stands by for are asked who runs their buses. If one names it, it is waited for like any other.

**Cost.** If one of those homes is silent too, `publish` can take the 5 s that it allows for a status.

**Test.** `a_standby_without_supply_is_waited_for_if_a_home_says_that_it_runs_its_buses`.
