# A byte-order mark hid a certificate

Found by trying files as people save them.

**How it showed.** A file of trusted certificates that was saved with a byte-order mark lost its first, with no message.

**Cause.** PEM allows any text between sections, and the mark made the first `BEGIN` line such text.

**Fix.** One function reads every PEM file, and drops the marks. They can stand anywhere, since such files are often joined.

**Cost.** None.

**Test.** `a_byte_order_mark_hides_no_certificate_or_key`.
