# A bridge erased an installer's curve

Found by tests on real processes.

**Seen.** One changeover replaced the volt-var curve of an inverter in which that function was off. When the installer later switched it on, the node switched it off again.

**Cause.** Giving a borrowed function back only switched it off. It kept the bridge's curve, and the timer by which the driver knows its own.

**Fix.** The memo has the active curve, its timer and what it reverts to, from the last visit that found them untouched. The next setpoint or fallback has the device adopt that curve again, and then puts the other two back.

**Set aside.** Borrowing only blank curves would take the bridge from nearly every device, since makes come with a default curve.

**Cost.** Up to twenty writes a changeover, in a device that has such a curve. Its stored curves 2 and 3 are still overwritten, and a disk that is lost in a changeover loses the active one.

**Test.** `a_bridge_gives_an_installer_s_curve_back_and_leaves_it_on_once_that_is_switched_on`.
