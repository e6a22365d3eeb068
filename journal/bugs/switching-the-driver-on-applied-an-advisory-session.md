# Switching the driver on applied an advisory session

Found by the review of 0.2.0's storage.

S4. A fleet committed a session while it only advised. One host then got its `[devices]` table and a restart, and at once put that session in force, however old it was.
It had been proved without the real registers, and for devices that no other host was driving.

**Cause.** Whether devices are driven was compared only while voting. After a boot, a saved vote was applied if its site was the same.

**Fix.** A vote names its *footing*: the site, and whether the bus only advised. A vote on another footing is neither applied nor offered again, so the bus stays under local control until the next commit.
That is in the vote itself, and so holds for a standby's copy and for a driver that comes with a reload.

**Test.** `restarts::a_bus_that_begins_to_drive_its_devices_does_not_apply_what_it_had_advised` in the controller.
