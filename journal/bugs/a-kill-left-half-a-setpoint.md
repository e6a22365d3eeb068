# A kill left a device with half a setpoint

D9, P7, K23 and X4.

**How it showed.** A host died between two writes. A battery gave its real power without its reactive power for 29 s, 0.0194 pu over the limit. A renewal had the same gap.

**Cause.** The two switches were separate writes, with real power first.

**Fix.** One write from `WSetEna` to `VarSetEna` switches both on, or both off. That span has read-only points, so the driver first tries it with both off, and remembers whether it was taken.
Otherwise, and for curves, reactive power begins first and ends last. A renewal stays two writes, reactive power first: one that carried `WSet` could bring back an old value if it landed late.

**Left over.** A device that refuses the span, has a curve, or is caught in a renewal can hold its reactive power while its real power is under local control. That is unproved, like any changeover.
No order of single writes avoids both halves.

**Tests.** `no_write_leaves_real_power_without_its_reactive_power` and `reactive_power_is_renewed_first`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.
