# A total left out a switched-out section

Found by following the manual on real processes.

**How it showed.** `--total-kw 6` let 24 kW through once a section was switched in.

**Cause.** The share was taken of the ratings with supply, and applied to all.

**Fix.** It is taken of all that the order covers.

**Cost.** The devices with supply get less meanwhile.

**Test.** `a_section_that_is_switched_out_gets_its_named_cap_and_counts_in_a_total`.
