# The deposit's key passed for a keyring

Found by two outside tests of the rotation of keys, which passed with 0.3.0.

**How it showed.** A program that read each bundle's `*keys.json`, to check that a rotation had renewed every key, stopped with an error.

**Cause.** [The deposit's key](a-new-token-lost-a-replaced-hosts-cap.md) was put in `deposit-keys.json`, so that the documented pattern would install it. But it is one key and no keyring, and no rotation renews it.

**Fix.** The file is `deposit-secret.json`, and the manual installs `*.json`. No release had the former name.

**Cost.** A script that installs by 0.3.0's pattern leaves the file out. The key then follows from the token, and a host that loses both its disk and its token loosens nothing until it is told its orders.

**Test.** `every_file_of_keys_is_a_keyring_that_a_rotation_renews`.
