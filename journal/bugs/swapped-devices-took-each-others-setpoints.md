# Swapped devices took each other's setpoints

No id: found by trying it on real daemons. Who did that was not recorded.

**How it showed.** Two like batteries exchanged their addresses. The one that was to charge at 40 kW discharged at 40 kW, and both were shown as `following`.

**Cause.** The driver never asked who answers.

**Fix.** Each reading includes the serial number of model 1. It must be the unit's `serial` in `node.toml`, or else the first that the node read there. Otherwise the device is left out, and nothing is written to it.

**Cost.** One more request in each reading, and a restart of the node after a device is replaced.

**Left over.** Without a `serial`, addresses that are already swapped when the node starts. Regulators and capacitors have no serial number to read.

**Test.** `another_device_at_the_same_address_is_not_driven`, in `crates/daemon/node/src/devices/sunspec/tests.rs`.

## What that fix had left

A tester of the operator's tools found these on real daemons. Each showed `applied`, and no `proof_void`.

**A reload forgot the serials,** so two swapped devices that had been left out got each other's setpoints: 0.025 pu over the limit. They were kept only by the driver's tasks. Now the process keeps them,
for each device, address and unit (`a_reload_does_not_forget_which_device_belongs_at_an_address`).

**A new inverter was proved at its predecessor's cap,** which it had never been given: 0.026 pu over. Another serial was a failure like any other. Now it makes the cap unknown, also a saved one
(`the_cap_is_unknown_once_another_device_answers`). One that has never answered looks just like its predecessor out of reach, so the manual says to wait for it.
That **stays open** (`known_issue_a_new_inverter_that_has_never_answered_is_taken_for_its_predecessor`). With the same `serial` in the settings, or none, the node has the same disk and hears the same silence in both cases.
It could only distrust every saved cap, as an empty disk does, and that fails safe sessions (`a_lost_inverter_whose_cap_is_unknown_does_not_give_less_than_was_proved`). Tying the cap to a changed `serial` has not been tried.

**An old disk brought back a cap** from before a change of `fallback_kw` and its undoing, with the same excess. The saved iterate was tied only to the site. Now the saved cap of a device that has had another
is dropped if the iterate's session was issued before the site's last change (`a_saved_cap_is_not_believed_after_a_later_revision`). That rests on the clock of the machine that runs `change`.
Dropping the whole iterate failed: the bus no longer resumed from it, in 35 of 1,000 seeds.

## A standby remembered a serial for too long

Found by the tester of that fix. A standby that had once run a shard kept its serials for the life of its process. An inverter was replaced and its home restarted, as the manual says.
At the next takeover the standby refused it: 0.043 pu over the limit with `proof_void`, and the next session failed.

Now a standby forgets them once it has left a shard's devices and hears that another host holds the lease. A lease that it only loses and regains does not count
(`a_standby_that_has_handed_a_shard_back_accepts_a_device_that_has_been_replaced_since`). The cost is that a later takeover knows no more than the first.

## What is left

The same tester found that a standby knows none of the serials that the home has read. Two swapped devices that the home had left out got each other's setpoints after its death: 0.025 pu over, without `proof_void`.
A restart does the same (`known_issue_a_standby_does_not_know_the_serials_that_the_home_has_read`).

Keeping them across takeovers was tried, and caused the bug above. A standby that read them at its own start would have that bug at every replacement: from the device alone, a swap and a replacement look alike.
Only the home's restart tells them apart. Not tried: copying the home's serials to its standbys, which needs a new record.
