//! Refusing a bundle that would leave a setpoint in a device without a revert timer.
//!
//! Only a node that knows of the missing timer ends such a setpoint. `change` checks for a hand-back, but that can be
//! lifted before its bundles arrive, so the last word is the node's, by its own records.

use crate::store::{Saved, read_foreign_store};
use crate::{Bundle, BundleError, DevicesConfig, SITES_FILE};
use feederwide_controller::{Records, Slot};
use feederwide_model::DeviceId;
use feederwide_supervisor::DeviceRecord;
use std::collections::{BTreeMap, BTreeSet};

type DeviceRecords = BTreeMap<DeviceId, DeviceRecord>;

/// Checks a bundle against what a running host knows. Only of the devices that it `drives` is that surely up to date.
pub(super) fn check_reload(
    bundle: &Bundle,
    records: &DeviceRecords,
    drives: &BTreeSet<DeviceId>,
) -> Result<(), BundleError> {
    // An old disk, or a standby's copy, may be from before the hand-back that `change` has seen.
    let counting = records.iter().filter(|(id, record)| {
        drives.contains(id) || record.saved_at >= bundle.part.handed_back_at.get(id).copied()
    });
    refuse_abandoned(bundle, counting, |list| format!("run `feederwide change` with `--released {list}`"))
}

/// Refuses a bundle that abandons a device without a timer, which by the `saved` records may hold a setpoint.
pub fn check_start(bundle: &Bundle, saved: &Saved) -> Result<(), BundleError> {
    check_reload(bundle, &newest_in(saved), &BTreeSet::new())
}

/// Likewise against the disk of the fleet that this one replaces, before that is set aside.
pub(super) fn check_former_fleet(bundle: &Bundle) -> Result<(), BundleError> {
    let dir = bundle.resolve(&bundle.config.data_dir);
    let records = newest_in(&read_foreign_store(&dir, bundle.part.fleet).unwrap_or_default());
    refuse_abandoned(bundle, records.iter(), |_| {
        format!("move the former fleet's state.db* out of {}", dir.display())
    })
}

/// A bus that has been switched out may have an older record of a device that has moved since.
fn newest_in(saved: &Saved) -> DeviceRecords {
    let of_buses = saved.iter().filter_map(|(&bus, records)| {
        let (_, record) = records.iter().find(|(slot, _)| *slot == Slot::Devices)?;
        Records::of_bus(bus).open::<DeviceRecords>(Slot::Devices, record)
    });
    let mut records = Vec::from_iter(of_buses.flatten());
    records.sort_by_key(|(_, record)| record.saved_at);
    records.into_iter().collect()
}

fn refuse_abandoned<'a>(
    bundle: &Bundle,
    records: impl Iterator<Item = (&'a DeviceId, &'a DeviceRecord)>,
    last_resort: impl Fn(&str) -> String,
) -> Result<(), BundleError> {
    let driven = driven_as_untimed(bundle);
    // A new import may have given it another number.
    let is_driven = |id, serial: Option<&str>| match (driven.get(id), serial) {
        (Some(None), _) | (Some(_), None) => true,
        _ => serial.is_some() && driven.values().any(|&named| named == serial),
    };
    let abandoned = records.filter(|&(id, record)| {
        let may_hold = record.is_untimed && !record.is_handed_back && !bundle.part.released.contains(id);
        may_hold && !is_driven(id, record.serial.as_deref())
    });
    let list = Vec::from_iter(abandoned.map(|(id, _)| id.to_string())).join(",");
    if list.is_empty() {
        return Ok(());
    }
    let problem = format!(
        "device {list} has no revert timer, and under this bundle it would keep its last setpoint for good. Put it back \
         into the case as it was, and hand it back first. If that cannot be done, release it on site or switch it off, and {}",
        last_resort(&list)
    );
    Err(BundleError::new(bundle.dir.join(SITES_FILE), problem))
}

/// The devices that the bundle can release and knows to lack a timer, with any serial numbers that it names.
fn driven_as_untimed(bundle: &Bundle) -> BTreeMap<DeviceId, Option<&str>> {
    let DevicesConfig::Sunspec(table) = &bundle.config.devices else {
        let is_driven = !matches!(bundle.config.devices, DevicesConfig::Advisory {});
        return bundle.part.untimed_devices().filter(|_| is_driven).map(|id| (id, None)).collect();
    };
    let serial_of = |id| Some(table.unit_of(id)?.serial.as_deref().filter(|serial| !serial.is_empty()));
    bundle.part.untimed_devices().filter_map(|id| Some((id, serial_of(id)?))).collect()
}
