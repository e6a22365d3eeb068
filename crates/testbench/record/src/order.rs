//! An operator's order in a run, and how its devices kept to it.

use feederwide_model::{Device, DeviceId, tolerance};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// A cap on some devices. Its times are the record's.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderedCap {
    /// Those that it is for.
    pub devices: BTreeSet<DeviceId>,
    /// The most that each may export.
    pub export_mw: f64,
    /// Likewise import, if that is capped too.
    pub import_mw: Option<f64>,
    /// When it was given.
    pub given_s: f64,
    /// From when on a device must keep to it, unless a fault is in the way.
    pub due_s: f64,
    /// When it was lifted, if it was.
    pub lifted_s: Option<f64>,
    /// When a device's registers did not hold it within the cap, although that was due.
    pub lapses: Vec<(DeviceId, Range<f64>)>,
}

impl OrderedCap {
    /// The nearest to `mw` that it allows `device`.
    pub fn clamp(&self, device: &Device, mw: f64) -> f64 {
        if !self.devices.contains(&device.id) {
            return mw;
        }
        mw.min(self.export_mw).max(-self.import_mw.unwrap_or(f64::MAX))
    }

    /// Whether `device` may be told `mw`.
    pub fn allows(&self, device: &Device, mw: f64) -> bool {
        (self.clamp(device, mw) - mw).abs() <= tolerance::DEVICE_MW
    }

    /// Infinite unless it was lifted.
    pub fn end_s(&self) -> f64 {
        self.lifted_s.unwrap_or(f64::INFINITY)
    }
}
