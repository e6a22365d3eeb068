# A lost regulator showed `following`

Found by a tester of the devices and clients.

**How it showed.** A regulator that had stopped answering had a `problem` and voided the proof, but its state was `following`, so `DeviceUnconfirmed` never fired.

**Cause.** A stepper's state said only whether an order or a step was under way.

**Fix.** One whose position is unknown is `unconfirmed`. Only the status changes.

**Test.** `nobody_knows_where_a_stepper_stands_that_has_stopped_answering`.
