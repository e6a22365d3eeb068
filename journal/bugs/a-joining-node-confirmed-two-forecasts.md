# A joining node confirmed two forecasts for one session

Found by a tester of the core.

**Seen.** A host restarted while it heard no neighbour, with its clock 120 s ahead. It answered 200 to a forecast, and to other rows under the same number and time of issue. After another restart the tree committed on the second copy there, and on the first elsewhere.

**Cause.** A controller that cannot date a forecast yet compares it with nothing. Its host confirmed it all the same, and let it replace the one that it held.

**Fix.** The host then looks for a conflict with what it holds, as it does for a bus that it is not running.

**Cost.** None was seen. An older forecast still gets 200 then, as [at a wiped node](a-wiped-node-confirms-an-older-forecast.md), and replaces nothing.

**Test.** `a_bus_that_cannot_date_a_forecast_yet_refuses_other_rows_for_it`, in the simulator's `hosts`.
