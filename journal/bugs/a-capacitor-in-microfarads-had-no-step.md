# A capacitor in microfarads had next to no step

Found by a tester of the importers.

A controlled OpenDSS bank with `cuf=[15]` got a `step` of 0.000293 kvar for its 879. Once it stood in its other position, real nodes committed setpoints 0.019 pu over the limit. With `basefreq=50` the step was 20% off, and `cmatrix` ended in an error about `steppers.csv`.

**Cause.** The step came from the bank's `kvar`, which OpenDSS does not work out from the other properties. The import's comparison covers only the position that the bank is in.

**Fix.** The step comes from the admittance of the closed bank. One whose phases are not equal is held in position.

**What failed.** Reading the properties `Cuf` and `CMatrix`: OpenDSS gives arbitrary numbers for the latter, whether it was set or not.

**Tests.** `test_a_capacitors_step_is_what_it_gives_however_it_is_specified` and `test_a_capacitor_with_unequal_phases_is_held`.

**Banks that cannot be connected.** A tester of the fixes to `publish` and the importers found that `open capacitor.k 2` ended the import with "step is `0.0`", and a disabled bank with a live control with a raw `DSSException`.
The control can connect neither, so both are now held. The test is `test_a_capacitor_that_its_control_cannot_connect_is_held`.
