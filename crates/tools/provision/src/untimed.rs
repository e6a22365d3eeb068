//! Telling hosts which devices without a revert timer they may forget. A node refuses to forget one under a setpoint.

use crate::Request;
use crate::share::{Share, Shares};
use feederwide_grid::Case;
use feederwide_model::{DeviceId, UnixTime};
use feederwide_node::{DevicesConfig, Part};
use std::collections::{BTreeMap, BTreeSet};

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
    let unregistered = new.iter().filter_map(|(host, share)| Some(unregistered(old.get(host)?, &share.part)));
    let leaving = BTreeSet::from_iter(known.iter().copied().filter(leaves).chain(unregistered.flatten()));
    let now = UnixTime::from_micros((this as i64).saturating_mul(1000));
    for (host, share) in new {
        let (Some(was), part) = (old.get(host).map(|share| &share.part), &mut share.part) else { continue };
        let is_still_out =
            |id: &DeviceId| case.unsupplied_devices().contains_key(id) && !leaving.contains(id);
        part.inherited_untimed = was.inherited_untimed.iter().copied().filter(is_still_out).collect();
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

/// Those that a host has driven, and keeps in its new `part`, but whose register now names others in their place, or none.
fn unregistered(was: &Share, part: &Part) -> Vec<DeviceId> {
    let Some((before, now)) = was.table().zip(part.registered.as_ref()) else { return Vec::new() };
    let (has, kept) = (BTreeSet::from_iter(part.untimed_devices()), part.untimed_under(now));
    let only_advises = matches!(now, DevicesConfig::Advisory {});
    let driven = was.part.untimed_under(before).0.into_iter();
    let lost =
        driven.filter(|&(id, serial)| only_advises || (has.contains(&id) && !kept.includes(id, serial)));
    lost.map(|(id, _)| id).collect()
}

/// What one host's bundle in a former fleet says of them. Its store may have records of them all.
#[derive(Clone, Debug)]
pub(crate) struct Legacy {
    pub had: BTreeSet<DeviceId>,
    pub released: BTreeSet<DeviceId>,
    pub handed_back_at: BTreeMap<DeviceId, UnixTime>,
}

impl Legacy {
    /// Notes in that host's `part` of a new fleet what has become of those that it no longer has.
    pub fn pass_to(&self, part: &mut Part, case: &Case) {
        let has = BTreeSet::from_iter(part.untimed_devices());
        let kept = self.had.difference(&has).copied().filter(|&id| is_untimed_in(case, id));
        let (switched_out, moved): (BTreeSet<_>, _) =
            kept.partition(|id| case.unsupplied_devices().contains_key(id));
        part.inherited_untimed.extend(switched_out);
        part.released = &(&self.released - &(&self.had | &has)) | &moved;
        part.handed_back_at = self.handed_back_at.clone();
    }
}

/// One that is switched out stays in its host's bundle as it was.
pub(crate) fn is_untimed_in(case: &Case, id: DeviceId) -> bool {
    let network = case.network();
    network.device_index(id).is_some_and(|index| !network.devices()[index].1.has_timer())
        || case.unsupplied_devices().contains_key(&id)
}
