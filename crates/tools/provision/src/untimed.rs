//! Telling hosts which devices without a revert timer they may forget. A node refuses to forget one under a setpoint.

use crate::Request;
use crate::share::Shares;
use feederwide_grid::Case;
use feederwide_model::{DeviceId, UnixTime};
use std::collections::BTreeSet;

/// Notes in the `new` shares those that leave with `this` change. Returns those that must have been handed back for it.
pub(crate) fn note_leaving(
    case: &Case,
    Request { removed, released, .. }: &Request,
    old: &Shares,
    new: &mut Shares,
    this: u64,
) -> BTreeSet<DeviceId> {
    let known = BTreeSet::from_iter(old.values().flat_map(|share| share.part.untimed_devices()));
    let leaves = |id: &DeviceId| removed.contains(id) || !is_untimed_in(case, *id);
    let leaving = BTreeSet::from_iter(known.iter().copied().filter(leaves));
    let now = UnixTime::from_micros((this as i64).saturating_mul(1000));
    for (host, share) in new {
        let (Some(was), part) = (old.get(host).map(|share| &share.part), &mut share.part) else { continue };
        let [had, has] = [was, part].map(|part| BTreeSet::from_iter(part.untimed_devices()));
        // One that stays in the case has gone to hosts which know that it has no timer, and wait until they have released it.
        let moved = &(&had - &has) - &leaving;
        let is_concerned = |id: &&DeviceId| had.contains(id) || was.handed_back_at.contains_key(id);
        let vouched_for = &released.iter().filter(is_concerned).copied().collect::<BTreeSet<_>>() | &moved;
        part.handed_back_at = was.handed_back_at.clone();
        part.handed_back_at.extend(had.intersection(&leaving).chain(&vouched_for).map(|&id| (id, now)));
        // An earlier word says nothing of a device that has the same number now.
        part.released = &(&was.released - &(&had | &has)) | &vouched_for;
    }
    &leaving - released
}

/// One that is switched out stays in its host's bundle as it was.
pub(crate) fn is_untimed_in(case: &Case, id: DeviceId) -> bool {
    let network = case.network();
    network.device_index(id).is_some_and(|index| !network.devices()[index].1.has_timer())
        || case.unsupplied_devices().contains_key(&id)
}
