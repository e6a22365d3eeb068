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
(`the_cap_is_unknown_once_another_device_answers`). One that had never answered still was, until the last fix below.

**An old disk brought back a cap** from before a change of `fallback_kw` and its undoing, with the same excess. The saved iterate was tied only to the site. Now the saved cap of a device that has had another
is dropped if the iterate's session was issued before the site's last change (`a_saved_cap_is_not_believed_after_a_later_revision`). That rests on the clock of the machine that runs `change`.
Dropping the whole iterate failed: the bus no longer resumed from it, in 35 of 1,000 seeds.

## A standby remembered a serial for too long

Found by the tester of that fix. A standby that had once run a shard kept its serials for the life of its process. An inverter was replaced and its home restarted, as the manual says.
At the next takeover the standby refused it: 0.043 pu over the limit with `proof_void`, and the next session failed.

So a standby was made to forget them once it had left a shard's devices and heard that another host held the lease
(`a_standby_that_has_handed_a_shard_back_accepts_a_device_that_has_been_replaced_since`). The next fix has taken the place of that.

## A restart or a takeover forgot the serials

The same tester found that a standby knew none of the serials that the home had read. Two swapped devices that the home had left out got each other's setpoints after its death: 0.025 pu over, without `proof_void`.
A restart did the same.

**Cause.** From the device alone, a swap and a replacement look alike, and a restart was taken to mean a replacement. But nodes also restart by themselves.

**Fix.** Each bus saves its devices' serials in a record of its own, which is copied to the standbys like the others. Only a `serial` in the settings lets another device in. Once that has answered, the record has it,
so a standby accepts it too, and need no longer forget anything. A serial belongs to the device's number and not to its address, so two addresses that are swapped in the settings show as well.
While the settings name another serial than the record, a controller that starts drops the saved cap and limits, and a reload that brings such a serial starts one.

**Tests.** `after_a_restart_another_device_is_driven_only_if_its_serial_is_named`, `a_standby_knows_the_serials_that_the_home_has_read` and `an_inverter_with_a_new_serial_is_not_proved_at_its_predecessor_s_cap`.

**Cost.** A replacement needs an edit of `node.toml`, and is left out until then. So does an address that was wrong at the first start, if another device answered there. One more record for each bus with devices, written when a serial changes.

**What that broke.** Its tester found that a replacement whose `SN` is not text, such as a filler of 0xFFFF, could never be let in: once a serial was expected, that was a fault. Now it counts as `""`
(the end of `another_device_at_the_same_address_is_not_driven`).

## One without a serial replaced another

A tester of the operator's tools followed the steps for a replacement where the unit had `serial = ""` already. The new inverter was silent, and was proved at its predecessor's cap: 1.082 pu against 1.05, with no `proof_void`.

**Cause.** The named serial was the saved one, so nothing seemed to have been replaced.

**Fix.** A controller that starts drops the saved cap of a device whose serial is named as `""`. It keeps the limits that were last published, which are proved both with and without.

**Cost.** If such an inverter is out of reach at a restart or a takeover, its cap is unknown until it answers, which can fail safe sessions.

**Test.** `hosts::an_inverter_without_a_serial_may_have_been_replaced_at_any_start`.

## What is left

Both need something that the node has not been told.

- A new inverter that is silent, and whose serial nobody has entered, gives the node the same disk and the same silence as its predecessor out of reach (`known_issue_a_new_inverter_that_has_never_answered_is_taken_for_its_predecessor`).
  Distrusting every saved cap fails safe sessions (`a_lost_inverter_whose_cap_is_unknown_does_not_give_less_than_was_proved`).
- An empty disk is a first start, so it believes whoever answers (`known_issue_an_empty_disk_forgets_which_device_belongs_at_an_address`). A home gets its standbys' records only from one that has taken over.

**Closing the window of 15 minutes** was tried again once devices had ranges. The only design left is to trust no cap of a silent inverter, which is what a session does after those minutes. So the same sessions were run with 30% of the devices silent since 2 and since 22 minutes (`generate --buses 300 --depth 25 --start 12 --fallback-kw 1.5`, seeds 9101 to 9103, sessions 6 and 7).

| the cap is | committed with the whole range proved | marked `assumed` | failed |
| --- | --- | --- | --- |
| trusted | 6 | 0 | 0 |
| not trusted | 2 | 2 | 2 |

A fallback cap exists because the feeder cannot take the full sun, so a proof for the full sun often cannot exist. Every dark site would then raise the mark, and it would stop meaning anything.
A shorter window only moves the edge: the node sees the same silence either way. The window stays, and entering the new serial first closes it.
