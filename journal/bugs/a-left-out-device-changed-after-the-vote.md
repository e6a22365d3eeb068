# A left-out device changed after the vote

**How it showed.** An inverter was lost and left out. It came back replaced or reset, without its cap, and the feeder stood at 1.090 pu. One that came back tripped left it at 0.848 pu. The node had read that, and showed no `proof_void`.

**Who found it.** A tester of the devices, on real daemons.

**Cause.** A vote noted a left-out device's cap only if that differed from the case's, so the usual one was never compared again. Its published limits were compared with nothing.

**Fix.** A vote notes the least and the most that each such device was proved to inject. The status works those out again from what is known now, and voids the proof if they lie outside.

**Cost.** A vote grows by one byte, and by 25 for each device that is left out. The limits stay broken until the next commit, as for any device that changes after the vote.

**Tests.** `a_left_out_inverter_that_is_found_without_its_cap_or_tripped_voids_the_proof` and `another_device_in_the_place_of_one_that_is_left_out_voids_the_proof`.
