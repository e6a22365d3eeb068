# A reload while the name server was down cut the host off

Found by the review of 0.2.0's storage.

S8.

**Seen.** A node that ran well without its name server reloaded a changed `sites.json`, and then sent nothing. Its tree's sessions failed.

**Cause.** The routes were built from nothing, so every name was looked up again.

**Fix.** A name keeps the address that it had, as the runbook always said.

**Test.** `a_reload_keeps_the_address_of_a_name_that_no_longer_resolves`.

**Cost.** Only a restart makes a node notice that a name has moved.
