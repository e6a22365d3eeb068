# A stepper's bus voided every proof for a moment

Found by a review of the known issues.

**Seen.** While it saved a commit, a bus with a regulator said that it did not know the committed position, although nothing was to move.

**Cause.** It then applies neither session, and that passed for having lost its vote.

**Fix.** A bus that has its part in the commit, and has itself ordered the last, holds the stepper against that.

**Failed attempt.** At first any bus with its part did. After a restart of the whole tree that may be an old commit, which the test for that case showed.

**Set aside.** Showing nothing while it saves would hide a stepper that a hung disk keeps from moving, while other buses apply the commit.

**Cost.** None.

**Test.** `a_bus_that_is_about_to_release_voids_the_proof_only_if_its_stepper_is_to_move`.
