# A named cap missed a switched-out device

Found by fault tests on real processes.

**How it showed.** `order status` exited with 0, and did not deliver a cap to a device whose section had been switched out since.

**Cause.** The list was cut to the roster's devices, which all have supply.

**Fix.** A named device that the roster lacks goes to each host with such a section, and must show the cap.

**Cost.** Those hosts learn its number.

**Test.** `a_section_that_is_switched_out_gets_its_named_cap_and_counts_in_a_total`.
