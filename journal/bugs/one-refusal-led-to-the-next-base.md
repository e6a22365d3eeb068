# Only one refusal led to the next base address

Found by tests of the drivers on real processes.

**Seen.** A device with its models at 0 was not found if it refused 40000 with exception 3 or 4.

**Cause.** Only exception 2 counted.

**Fix.** Exceptions 1 to 4 do.

**Cost.** None.

**Test.** `any_refusal_by_the_unit_leads_to_the_next_base_address`.
