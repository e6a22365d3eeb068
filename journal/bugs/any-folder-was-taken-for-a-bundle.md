# Any folder was taken for a bundle

Found by a tester of the operator's tools.

**How it showed.** After `provision --out b --broker-out b/broker`, or beside a `lost+found`, `rotate-keys` and `access-list` always failed for want of a `node.toml`.

**Cause.** `bundles_in` took every subfolder that was not hidden.

**Fix.** It takes those that have a `node.toml`, or that the roster names, so a damaged bundle is still an error. It costs nothing.

**Test.** `a_folder_beside_the_bundles_is_none_of_them`.
