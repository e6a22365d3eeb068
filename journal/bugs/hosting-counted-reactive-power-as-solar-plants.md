# `hosting` counted reactive power as solar plants

Found by tests of the importers on hand-made networks.

**How it showed.** A plant of 500 kVA and a battery counted as 1,650 kVA of solar. The hosted power gave 1.100 pu in pandapower.

**Cause.** An element with limits on its reactive power became two devices, and the second was always `solar`. That design was older than `q_min_kvar` and `q_max_kvar`.

**Fix.** It becomes one device with those limits, which need no narrowing. `hosting` neither counts nor grows a plant without sun, which also mends the cases that were imported before.

**Cost.** Importing such a network again renumbers its devices.

**Test.** `test_only_plants_that_have_sun_count_as_hosted`.
