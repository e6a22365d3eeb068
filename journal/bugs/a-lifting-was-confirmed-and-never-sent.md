# A lifting was confirmed and never sent

Found by following the manual on real processes.

**How it showed.** `order lift` said "0 of 0 hosts have answered" and exited with 0. The order held again when its device came back.

**Cause.** The hosts concerned were those of the order's devices in today's roster.

**Fix.** A lifting concerns every host unless all its devices have supply. Hosts report orders for which they have no device.

**Cost.** Such a lifting exits with 1 while any host is silent.

**Test.** `a_lifting_reaches_a_host_whose_device_has_left_the_roster`.
