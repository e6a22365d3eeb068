# A dead unit starved its gateway

Who found it was not recorded.

Left over from [D12](healthy-devices-were-left-out-for-want-of-connections.md).

**How it showed.** Behind a gateway that takes one connection, the unit that was visited first was dead. The seven healthy ones got no reading in ten tries, so every session would have left them out.

**Cause.** Only an answer showed that a gateway which cuts connections is alive. While dead units held all of its connections there was none, so it was never narrowed, and the retries came in the same order.

**Fix.** A connection that it keeps open until our timeout shows that too.

**Cost.** After the whole gateway had been down, the healthy units beside dead ones took up to 16 s to come back.

**Test.** `dead_units_that_get_every_connection_first_keep_no_other_from_its_turn`.
