# A new bus had no room for loads that jump

Found by a tester of the operator's tools.

**How it showed.** In a case from OpenDSS, a commit put a bus from `change --add-bus` at 1.1057 pu, with a limit of 1.1.

**Cause.** The import narrows each bus's band by what the loads' jumps can do there. `change` knew nothing of that, for a new bus or for a transfer over a `switches.csv` written by hand.

**Fix.** A new bus gets its parent's pushes, and its band is narrowed by them. A transfer is refused if the jumps would then move a voltage by over 0.0005 pu, since only the importer can size the room anew.
Judging by the network before the change failed: the tester of that fix got to 1.108 pu by opening first, and over a long tie. The next got there while those loads were switched out, so they now count too.

**Cost.** The new bus can get more room than an import would give it, and twice if you copy its parent's narrowed band. Such a transfer needs a new import.

**Test.** `room_for_loads_that_jump_reaches_a_new_bus_and_is_not_taken_into_a_transfer`.
