# A replaced host uncapped a switched-out section

Found by fault tests on real processes.

**How it showed.** A capped section was switched out, and its home got a new disk. After the handback the inverter gave 8 kW.

**Cause.** A copy was cut to the buses with supply, and the order was dropped for its empty scope. A shard with no such bus had no book at all.

**Fix.** One gate cuts all that another host says to the shard's buses, with supply or without. Each shard has a book, and one without buses is told in notes.

**Cost.** None.

**Test.** `a_replaced_host_keeps_the_cap_of_a_section_that_is_switched_out`.
