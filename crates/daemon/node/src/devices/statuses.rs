//! What a driver knows of each real device, for the status.

use crate::clock;
use feederwide_controller::DeviceCondition;
use feederwide_model::{DeviceId, Instant, KW_PER_MW};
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
    /// It has not taken its newest order, or an earlier write may still be under way. A release waits for it.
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
    /// The time since that visit. A device that something else has changed since is only found at the next.
    pub age_s: f64,
    /// What went wrong at the last visit.
    pub problem: Option<String>,
    /// Why it would not keep its `fallback_kw` while it has no setpoint.
    pub fallback_problem: Option<String>,
    /// The step of its real-power register, while it is in reach. Its setpoints are multiples of this.
    pub step_kw: Option<f64>,
    /// The visits that went wrong in this incarnation.
    pub failures: u64,
}

/// How a driver found a device.
#[derive(Clone, Debug, PartialEq)]
pub struct Visit {
    /// What its controller can count on.
    pub condition: DeviceCondition,
    /// Whether it is doing as it was told.
    pub state: DeviceState,
    /// What went wrong.
    pub problem: Option<String>,
    /// Why it would not keep its fallback cap.
    pub fallback_problem: Option<String>,
}

impl Visit {
    /// What is known of a device before the first visit.
    pub const NOT_YET: Self = Self {
        condition: DeviceCondition::Unknown,
        state: DeviceState::Unconfirmed,
        problem: None,
        fallback_problem: None,
    };
}

/// Each device's status, and the time of its last visit.
type Visits = BTreeMap<DeviceId, (DeviceStatus, Instant)>;

/// Shared between a driver and the event loop.
#[derive(Clone, Default)]
pub(crate) struct DeviceStatuses(Arc<Mutex<Visits>>);

impl DeviceStatuses {
    /// Records a visit. Only a change is logged, so that a dead device cannot fill a log.
    pub fn note(&self, device: DeviceId, Visit { condition, state, problem, fallback_problem }: Visit) {
        let mut devices = self.devices();
        let first = DeviceStatus {
            device,
            state,
            age_s: 0.0,
            problem: None,
            fallback_problem: None,
            step_kw: None,
            failures: 0,
        };
        let (status, visited_at) = devices.entry(device).or_insert((first, Instant::default()));
        *visited_at = clock::now();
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
        if fallback_problem.is_some() && status.fallback_problem.is_none() {
            tracing::warn!(
                device = device.0,
                problem = fallback_problem,
                "a device would not keep its fallback"
            );
        }
        status.fallback_problem = fallback_problem;
        status.step_kw = match condition {
            DeviceCondition::Ready(resolution) => resolution.p.map(|levels| levels.step * KW_PER_MW),
            DeviceCondition::Unknown | DeviceCondition::OutOfReach => None,
        };
        status.failures += u64::from(problem.is_some());
        (status.state, status.problem) = (state, problem);
    }

    /// Those of these devices that a driver watches.
    pub fn of(&self, devices: &[DeviceId]) -> Vec<DeviceStatus> {
        let all = self.devices();
        let aged = |(status, visited_at): &(DeviceStatus, Instant)| DeviceStatus {
            age_s: (clock::now() - *visited_at).as_secs_f64(),
            ..status.clone()
        };
        devices.iter().filter_map(|device| all.get(device)).map(aged).collect()
    }

    /// Forgets all devices, when their driver stops.
    pub fn clear(&self) {
        self.devices().clear();
    }

    fn devices(&self) -> MutexGuard<'_, Visits> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
