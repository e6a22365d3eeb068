# `validate` passed a key that the node cannot read

Found by trying the operator's commands on real processes.

**How it showed.** A `key.pem` was root's, with mode 600. `validate` said that the bundle was valid, and the node's next start failed.

**Cause.** `validate` and `install` run as root.

**Fix.** They hold each PEM file's owner and mode against the owner of the data folder. It costs nothing.

**Test.** `a_key_that_only_root_can_read_is_of_no_use_to_the_node`.
