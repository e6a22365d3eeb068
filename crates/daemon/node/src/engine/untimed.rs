//! Refusing a bundle that would leave a setpoint in a device without a revert timer.
//!
//! Only a node that knows of the missing timer ends such a setpoint. `change` checks for a hand-back, but that can be
//! lifted before its bundles arrive, so the last word is the node's, by its own records.

use crate::store::{Saved, read_foreign_store};
use crate::{Bundle, BundleError, SITES_FILE};
use feederwide_controller::{Records, Slot};
use feederwide_model::DeviceId;
use feederwide_supervisor::DeviceRecord;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

type DeviceRecords = BTreeMap<DeviceId, DeviceRecord>;

/// Checks a bundle against what a running host knows. Only of the devices that it `drives` is that surely up to date.
pub(super) fn check_reload(
    bundle: &Bundle,
    records: &DeviceRecords,
    drives: &BTreeSet<DeviceId>,
) -> Result<(), BundleError> {
    refuse_abandoned(bundle, records, drives, |list| {
        format!("run `feederwide change` with `--released {list}`")
    })
}

/// Refuses a bundle that abandons a device without a timer, which by the `saved` records may hold a setpoint.
pub fn check_start(bundle: &Bundle, saved: &Saved) -> Result<(), BundleError> {
    check_reload(bundle, &newest_in(saved), &BTreeSet::new())
}

/// Likewise against the disk of the fleet that this one replaces, before that is set aside. The files in
/// `store_dir` are opened, so all but the node give a [copy](crate::copy_store).
pub fn check_former_fleet(bundle: &Bundle, store_dir: &Path) -> Result<(), BundleError> {
    let dir = bundle.resolve(&bundle.config.data_dir);
    let records = newest_in(&read_foreign_store(store_dir, bundle.part.fleet).unwrap_or_default());
    refuse_abandoned(bundle, &records, &BTreeSet::new(), |_| {
        format!("move the former fleet's state.db* out of {}", dir.display())
    })
}

/// A bus that has been switched out may have an older record of a device that has moved since.
pub(super) fn newest_in(saved: &Saved) -> DeviceRecords {
    let of_buses = saved.iter().filter_map(|(&bus, records)| {
        let (_, record) = records.iter().find(|(slot, _)| *slot == Slot::Devices)?;
        Records::of_bus(bus).open::<DeviceRecords>(Slot::Devices, record)
    });
    let mut records = Vec::from_iter(of_buses.flatten());
    records.sort_by_key(|(_, record)| record.saved_at);
    records.into_iter().collect()
}

fn refuse_abandoned(
    bundle: &Bundle,
    records: &DeviceRecords,
    drives: &BTreeSet<DeviceId>,
    last_resort: impl Fn(&str) -> String,
) -> Result<(), BundleError> {
    let kept = bundle.part.untimed_under(&bundle.config.devices);
    let abandoned = records.iter().filter(|&(id, record)| {
        // An old disk, or a standby's copy, may be from before the hand-back that `change` has seen.
        let counts = drives.contains(id) || record.saved_at >= bundle.part.handed_back_at.get(id).copied();
        let may_hold = record.is_untimed && !record.is_handed_back && !bundle.part.released.contains(id);
        counts && may_hold && !kept.includes(*id, record.serial.as_deref())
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
