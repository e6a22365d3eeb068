# A standby that was away spread a client's old settings

Found by tests on real processes.

**Seen.** A battery lowered its `setMaxW` to 2 kW while a standby was down. That standby took over, and handed the bus back. With all hosts up, sessions then committed 8 kW, with no mark.

**Cause.** A holder's copy of a device's record replaced any other host's.

**Fix.** A record has a chain of digests of its memo's last eight changes. A host keeps its own memo if that has grown from the copy's. A client's memo also changes when a server is first sent the settings, so that settings which come back to the old ones count as news.

**Set aside.** Comparing times would let one wrong clock keep old settings, and counting changes cannot tell an old memo from one that has changed apart.

**Still open.** The standby itself counts on the old settings while it runs the bus. Doubting them at each takeover without a copy would leave all clients out after a power cut. Doubting them only if the standby has missed a commit would change its memo, which would then replace the home's true one.

**Cost.** Up to 40 bytes a device.

**Test.** `a_copy_replaces_a_memo_unless_that_has_grown_from_it` and `the_memo_changes_when_a_new_server_is_sent_the_settings_that_it_had`.
