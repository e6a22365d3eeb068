# An upgraded fleet hid a measured overvoltage

Found by trying the operator's commands on real processes.

**How it showed.** In a fleet from 0.2.0 with a band of 0.90 to 1.05 pu, a measured 1.075 pu showed no problem, even after `change`.

**Cause.** A node with an old `node.toml` allows for any referral between 1 and the middle of the band, and `change` wrote none of 1.

**Fix.** `change` writes those too for such a bundle, where the band is not centred on 1. Raising the version was rejected: it moves a history's file, and `node.toml` is not always installed. No controller restarts for it.

**Test.** `a_change_tells_a_bundle_of_an_earlier_release_that_an_uneven_band_has_no_tap`.
