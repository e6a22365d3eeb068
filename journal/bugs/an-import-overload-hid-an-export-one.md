# An overload by import hid one by export

Found by tests of the drivers on real processes.

**Seen.** A lateral exported 115% and nothing shed, while the trunk imported 120%.

**Cause.** A bus passed on one worst overload, and each device heeds only its own direction.

**Fix.** A bus keeps both, and tells them in turn. The message is unchanged, so releases mix.

**Cost.** With both at once, news can take 250 ms more for each hop.

**Test.** `an_overload_by_import_does_not_hide_one_by_export`.
