# One host's list of buses filled the memory of `status`

Found by reading. Who did that was not recorded.

**Seen.** A false host answered `/v1/buses` with one bus of 60 MB, and `status` took 2,585 MB. `watch` reads with the same code.

**Cause.** A bus has flattened fields, so the parser first keeps all of it as a tree, even what it does not know.

**Fix.** The list is read bus by bus, and a bus may have 4 MB. The same answer now takes 243 MB, and is refused.

That left lists of short numbers, and of many short buses, which took several times their length once parsed. So a bus is now measured before it is parsed, and refused unless it has 8 bytes for each value,
as true ones have. A list may have 65,536 buses.

**Tests.** `a_huge_bus_is_refused_but_many_buses_are_read`, `a_false_list_of_buses_takes_no_more_than_its_length`.

**What cannot be ruled out.** A false host can still cost as much as a true one with a list of 64 MB. `status` has only an address, so the same bytes from a true host must be read.
