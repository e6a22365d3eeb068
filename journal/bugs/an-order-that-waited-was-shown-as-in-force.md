# An order that waited was shown as in force

Found by the outside audit.

Promise 44 of the audit.

**How it showed.** A host lost its neighbours just after a commit. Its bus released, and ordered the new setpoint, which then waited for the lease. After 18 s the device was still under local
control, while the bus showed the setpoint as applied, with no `proof_void`.

**Cause.** The proof counted as void only once a visit had a problem. A wait for the lease is one only after 14 s and the next visit, and for a regulator never.

**Fix.** It is also void if a device does not follow 5 s after the order, or a regulator is not in its position after 30 s, whatever the reason.

**Cost.** A slow device shows `proof_void` for the end of each changeover, which is true.

**Test.** `an_order_that_is_not_taken_voids_the_proof_although_no_visit_has_failed`.
