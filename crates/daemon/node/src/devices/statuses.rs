//! What a driver knows of each real device, for the status.

use feederwide_model::DeviceId;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// Whether a device is doing as it was told.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::IntoStaticStr,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DeviceState {
    /// It has read back its setpoint.
    Following,
    /// It has read back that it is under local control.
    Released,
    /// It has not taken its newest order, and may still hold a setpoint. A release waits for it.
    Unconfirmed,
    /// It has not taken its newest order, but any revert timer has run out, so it is under local control.
    Lapsed,
}

/// One real device.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceStatus {
    /// The device.
    pub device: DeviceId,
    /// How the last visit left it.
    pub state: DeviceState,
    /// What went wrong at the last visit.
    pub problem: Option<String>,
    /// The visits that went wrong in this incarnation.
    pub failures: u64,
}

/// Shared between a driver and the event loop.
#[derive(Clone, Default)]
pub(crate) struct DeviceStatuses(Arc<Mutex<BTreeMap<DeviceId, DeviceStatus>>>);

impl DeviceStatuses {
    /// Records a visit. Only a change is logged, so that a dead device cannot fill a log.
    pub fn note(&self, device: DeviceId, state: DeviceState, problem: Option<String>) {
        let mut devices = self.devices();
        let status =
            devices.entry(device).or_insert(DeviceStatus { device, state, problem: None, failures: 0 });
        let is_change = status.state != state || status.problem.is_none();
        match &problem {
            Some(problem) if is_change => {
                tracing::warn!(device = device.0, ?state, problem, "a device has a problem")
            }
            None if status.problem.is_some() => {
                tracing::info!(device = device.0, ?state, "a device is well again")
            }
            _ => {}
        }
        status.failures += u64::from(problem.is_some());
        (status.state, status.problem) = (state, problem);
    }

    /// Those of these devices that a driver watches.
    pub fn of(&self, devices: &[DeviceId]) -> Vec<DeviceStatus> {
        let all = self.devices();
        devices.iter().filter_map(|device| all.get(device).cloned()).collect()
    }

    fn devices(&self) -> MutexGuard<'_, BTreeMap<DeviceId, DeviceStatus>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
