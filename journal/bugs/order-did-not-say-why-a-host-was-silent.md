# `order` did not say why a host was silent

Found by following the manual on real processes.

**How it showed.** An expired certificate showed only as "no answer".

**Cause.** The courier dropped the error.

**Fix.** The command prints its root cause.

**Cost.** None.

**Test.** `a_switched_out_device_that_has_not_complied_is_counted`.
