//! Telling hosts which devices without a revert timer they may forget. A node refuses to forget one under a setpoint.

use crate::Request;
use crate::outline::Outlines;
use crate::share::Share;
use feederwide_grid::Case;
use feederwide_model::{DeviceId, UnixTime};
use feederwide_node::{DevicesConfig, Part};
use std::collections::{BTreeMap, BTreeSet};

/// Those that leave with a change.
pub(crate) struct Leaving {
    devices: BTreeSet<DeviceId>,
    released: BTreeSet<DeviceId>,
    now: UnixTime,
}

impl Leaving {
    /// With `this` change, which leaves these devices [`unregistered`].
    pub fn new(
        case: &Case,
        Request { removed, released, .. }: &Request,
        old: &Outlines,
        unregistered: Vec<DeviceId>,
        this: u64,
    ) -> Self {
        let known = old.values().flat_map(|was| was.untimed_devices.iter().copied());
        let leaves = |id: &DeviceId| removed.contains(id) || !is_untimed_in(case, *id);
        let now = UnixTime::from_micros((this as i64).saturating_mul(1000));
        Self { devices: known.filter(leaves).chain(unregistered).collect(), released: released.clone(), now }
    }

    /// Those that must have been handed back for it.
    pub fn to_hand_back(&self) -> BTreeSet<DeviceId> {
        &self.devices - &self.released
    }

    /// Notes them in the new `part` of a host, which follows the one that `was`.
    pub fn note(&self, case: &Case, was: &Part, part: &mut Part) {
        let &Self { devices: ref leaving, ref released, now } = self;
        let is_still_out =
            |id: &DeviceId| case.unsupplied_devices().contains_key(id) && !leaving.contains(id);
        part.inherited_untimed = was.inherited_untimed.iter().copied().filter(is_still_out).collect();
        let [had, has] = [was, part].map(|part| BTreeSet::from_iter(part.untimed_devices()));
        // One that stays in the case has gone to hosts which know that it has no timer, and wait until they have released it.
        let moved = &(&had - &has) - leaving;
        let is_concerned = |id: &&DeviceId| had.contains(id) || was.handed_back_at.contains_key(id);
        let vouched_for = &released.iter().filter(is_concerned).copied().collect::<BTreeSet<_>>() | &moved;
        part.handed_back_at = was.handed_back_at.clone();
        part.handed_back_at.extend(had.intersection(leaving).chain(&vouched_for).map(|&id| (id, now)));
        // An earlier word says nothing of a device that has the same number now.
        part.released = &(&was.released - &(&had | &has)) | &vouched_for;
    }
}

/// Those that a host has driven, and keeps in its new `part`, but whose register now names others in their place, or none.
pub(crate) fn unregistered(was: &Share, part: &Part) -> Vec<DeviceId> {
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
