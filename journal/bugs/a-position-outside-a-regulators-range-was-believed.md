# A position outside a regulator's range was believed

Found by fault tests on real processes, with a mock of a regulator.

**How it showed.** An indicator failed to 0. The next commit was for position -5 of a range from -4 to 4, with no problem shown.

**Cause.** No reading was held against the range.

**Fix.** A leap out of the range under remote control makes the position unknown, so sessions fail and name the regulator. Refusing every such reading was rejected, since a case may allow less than the equipment has. The first fix went back to the former position if it then fell silent, so the leap is now saved.

**Test.** `a_leap_out_of_the_range_is_believed_only_under_local_control`.
