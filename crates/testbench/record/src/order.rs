//! An operator's order in a run, and how its devices kept to it.

use feederwide_model::timings::CLOCK_ERROR;
use feederwide_model::{Device, DeviceId, tolerance};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::ops::Range;

/// A cap on some devices, or their hand-back. Its times are the record's.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OrderedCap {
    /// Those that it is for.
    pub devices: BTreeSet<DeviceId>,
    /// Those of them that keep a cap by themselves, once they have it.
    #[serde(default)]
    pub kept_by: BTreeSet<DeviceId>,
    /// Those that only the holder of a lease can be counted on to bring it to. In a record of 0.3.0 that is not known.
    #[serde(default)]
    pub needs_lease_for: BTreeSet<DeviceId>,
    /// Whether they are to have no setpoints. It then bounds nothing.
    #[serde(default)]
    pub hands_back: bool,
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
    /// Whether it was given with that end, and needed no lifting.
    #[serde(default)]
    pub expires: bool,
    /// When a device's registers did not keep to it, although that was due.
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

    /// Hosts agree on the time of an expiry only within the error of their clocks.
    pub fn kept_until_s(&self) -> f64 {
        self.end_s() - if self.expires { CLOCK_ERROR.as_secs_f64() } else { 0.0 }
    }

    /// By when its end has reached the devices, unless a fault is in the way.
    pub(crate) fn freed_s(&self) -> f64 {
        self.end_s() + (self.due_s - self.given_s)
    }

    /// Infinite unless it was lifted.
    pub fn end_s(&self) -> f64 {
        self.lifted_s.unwrap_or(f64::INFINITY)
    }
}
