# An `untimed` client got controls of no length

**Found.** By `sweep --untimed --poll-s 5`, in which most seeds failed. Sessions committed setpoints that the client never followed.

**Cause.** A control lasts as long as the claim, and an `untimed` device has none.

**Fix.** The pair cannot be made sound. No host can read what a client holds, or cancel a former host's control, so a client that does not end its controls could hold one beside any later session.
A register now refuses it, and so does `sweep`. A node whose bundle has it still starts. It leaves the device out with that reason, and caps it.

**Cost.** A fleet with such a device must make it `fixed` in its next `change`.

**Test.** `a_client_of_ieee_2030_5_cannot_be_untimed`, and `a_client_that_is_entered_as_untimed_is_left_out_with_a_reason_and_keeps_to_a_cap`.
