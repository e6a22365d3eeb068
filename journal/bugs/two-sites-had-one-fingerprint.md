# Two sites had one fingerprint

Found by a tester of the operator's tools.

**How it showed.** A device's `q_max_kvar` of 0 was corrected to a `q_min_kvar` of 0, and its host kept the old bundle. The next session was committed all the same, and had the device absorb 101.6 kvar, which by the case it cannot.

**Cause.** The fingerprint hashes a form of the site that has no names, and leaves out a limit that is not given. So either limit alone gave the same bytes.

**Fix.** The numbers of the devices that have only an upper limit are hashed in too.

**Cost.** The trees of such devices have other fingerprints than before. All others keep theirs.

**Test.** `a_device_that_only_absorbs_is_told_from_one_that_only_injects`, in `model`.
