# A table without its loads was proved

Found by tests of the service on real processes, and by a reading of the manual for admitted faults.

**Seen.** A section was switched back in, and the service went on with a table that had no rows for it. It reported 50 kW of import, where 55 flowed under a bound of 52. `publish` and the nodes took any table without loads.

**Cause.** A missing row meant 0. Only the service checked, against its last session alone, and it allowed 2%.

**Fix.** A load goes only by a row with 0. Each node checks that against the forecast on its disk, for every client. `publish` and the service remember each bus that has had a load, also while it is switched out, and send nothing. They repeat a row with 0 for hosts that have missed it. For a first table, `loads.json` has the case's loaded buses: a table with no load at all is refused, and other gaps are named.

**Set aside.** Requiring a row for each bus that has a load in the case was written first. But a case's forecast is often only an example, and several of the test rigs publish tables with fewer loads than theirs. A node with an empty disk still cannot tell that a first forecast lacks a load.

**Taken up again.** Only naming the gaps was a wrong answer under default settings: a first table that lacked one row was proved, `publish` exited with 0, and a line was 139% over its rating. So each of the case's loaded buses now needs a row until it has had one, be that with 0. The example forecasts get `--allow-missing-loads`. The rule is for each bus, and not for the first table, so it also covers a bus that a change adds. It does not know a bus's connections: a first table that has one of a bus's three phases passes.

**Cost.** A client that leaves out a load once it is 0 gets a refusal.

**Test.** `a_load_goes_only_by_a_row_with_0_whichever_client_sends_the_table`, `a_load_is_remembered_while_its_bus_has_no_supply`.
