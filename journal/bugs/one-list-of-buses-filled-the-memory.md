# One host's list of buses filled the memory of `status`

Found by reading.

**Seen.** A false host answered `/v1/buses` with one bus of 60 MB, and `status` took 2,585 MB. `watch` reads with the same code.

**Cause.** A bus has flattened fields, so the parser first keeps all of it as a tree, even what it does not know.

**Fix.** The list is read bus by bus, and a bus may have 4 MB. The same answer now takes 243 MB, and is refused.

**Test.** `a_huge_bus_is_refused_but_many_buses_are_read`.

**Left open.** The list may still have 64 MB, since a client does not know how many buses a host has, and a list of numbers in it takes several times its length.
`known_issue_a_false_list_of_buses_takes_several_times_its_length` shows that.
