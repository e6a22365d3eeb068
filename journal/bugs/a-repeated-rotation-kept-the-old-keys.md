# A repeated step of `rotate-keys` kept the old keys

Found by the reviews of 0.2.0's security and storage.

H4 and S2.

**Seen.** Step 2 failed part of the way and was run again. Step 3 then said "old keys are refused", with up to all of them in force.

**Cause.** Step 2 swaps each pair of keys, and was noted only after the last bundle. The repeat swapped them back.

**Fix.** The keys and the note are one [transaction](an-interrupted-change-was-lost.md). A run that finishes an interrupted step stops there, since each step must reach every host before the next.
A note that cannot be read is an error, where it used to begin a new rotation.

**Test.** `each_step_of_a_rotation_survives_every_fault`.
