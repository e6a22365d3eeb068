# One host's receipt filled the publisher's memory

Found by attacking the fixes of H2 and H5.

**Seen.** A host left a retained receipt of 60 MB at the broker, and the next `publish` took 1,005 MB. MQTT allows 256 MB, and the receipt comes again for every session.

**Cause.** The publisher parsed whatever came, which takes up to sixteen times its length. Over HTTP it did the same with a refusal of up to 64 MB, and `status` and `watch` with a node's status.

**Fix.** The broker takes no packet over 16 MB, and the publisher ignores a receipt over 64 KiB. A status or an answer to a post may have 1 MB.

**Test.** `a_hosts_huge_receipt_is_neither_kept_by_the_broker_nor_read_by_the_publisher` and `a_host_cannot_make_a_client_read_a_huge_status`.

**Cost.** One host's forecast must fit into 16 MB. A host's list of buses has [its own entry](one-list-of-buses-filled-the-memory.md).
