# A moved device's former host passed for a successor

Found by the sweep, in seed 946010160 with `--caps --device-request-ms 20`.

**How it showed.** Without standbys, a device was moved, and its former host got its bundle 90 s after the new one. The new host showed `displaced`, and all its devices fell back until the next session.

**Cause.** Both hosts marked the device, and each mark is the one that a successor would give. The new host then met a neighbour after a gap in its lease, and gave way to that supposed successor.

**Fix.** The mark of a device that has been moved to a bus says nothing of a successor, until a commit has shown that the former host has left it.

**Cost.** Until then, only the host's other devices can show a real successor.

**Left.** The former host, with its old bundle, knows of no move, and can still give way so.

**Test.** `kept::changes::the_mark_of_a_moved_device_s_former_host_displaces_nobody`.
