# `access-list` kept a revoked token

Found by trying the operator's commands on real processes.

**How it showed.** With `HOST.old` beside `HOST`, the broker admitted the revoked token and refused the new one.

**Cause.** Any folder with a `node.toml` counted as a host.

**Fix.** Only the roster's hosts count, for `rotate-keys` too. It costs nothing.

**Test.** `a_stray_copy_of_a_bundle_is_no_host`.
