# Two tables without an edition were mixed

Found by fault tests on real processes, with a record of what clients got.

**Seen.** A client repeated a session with other rows. The commit had rows of both, and a line was 47% over its rating under either.

**Cause.** The edition was optional, and no host sees the rows of another.

**Fix.** A node refuses a forecast without an edition, unless it can vouch for the whole tree. A node that is alone with its trees needs none. One that gets all the rows of a tree takes their digest. The forecasts in a bundle have editions.

**Set aside.** [Failing a session once a second version is seen](../publisher-memory.md#clients-that-send-no-edition) was built earlier, and cannot be complete.

**Cost.** A client that posts parts of a tree must send an edition.

**Test.** `a_forecast_needs_an_edition_unless_it_has_all_the_rows_of_its_trees`. It replaces a known issue among the tests of the controller, which is not given such forecasts.
