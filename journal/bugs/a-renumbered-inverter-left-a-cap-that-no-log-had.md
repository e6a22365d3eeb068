# A renumbered inverter left a cap that no log had

Found by reading what the refusal of a renumbering rests on, and shown on real processes.

**How it showed.** A cap was posted to a host's API. A `change` that asked no host gave the inverter another number, and the reload freed it.

**Cause.** An order names devices by their numbers, and only the tools compared those with serial numbers.

**Fix.** At a start or a reload, a host looks for each named device's recorded serial under another number, and adds that number to the order.

**Still open.** [The former number](a-cap-held-for-the-heir-of-its-number.md) was mended later. A device without a `serial` in the new bundle cannot be followed.

**Cost.** None.

**Test.** `an_order_that_no_log_has_follows_its_inverter_through_a_renumbering`.
