# Room was kept for a swing that no injections cause

Found by tests on real processes, against a separate power flow.

**How it showed.** A silent inverter with a fixed power factor had its neighbour curtailed from 55 to 44 kW, for nothing. The commit was 20% too dear, and its cost counted as proved.

**Cause.** A voltage's swing was the sum of each line's worst case. One device raised the voltage behind a transformer and lowered it by more along a cable, and the two did not cancel. The lower bound was credited with that sum.

**Fix.** On a balanced feeder each device counts once, with the impedance of the whole path that it shares with the bus (`solver/src/spread/path.rs`).

**Cost.** 18 bytes in each balanced spread that goes outwards. They follow the numbers that 0.3.0 reads, and below a host of that release the sum begins anew. That case takes 13 s, since its proof needs more caution.

**Left open here,** and taken up in [a later fix](room-was-credited-by-the-linear-circuit.md). An unbalanced feeder sums its lines' boxes, and would need 42 more numbers. The swing is still that of the linearised circuit, which can exceed the true one. Neither was attempted here.

**Tests.** `no_room_is_kept_for_a_rise_that_the_next_line_undoes`, and `a_voltage_is_credited_with_its_true_swing_although_the_linear_one_is_more`.
