//! All the controls of one device.

use super::Fault;
use super::control::Control;
use super::modbus::Connection;
use feederwide_model::{Power, Resolution};

/// How to drive one device.
pub(super) struct Controls {
    pub real: Control,
    /// A device with a fixed power factor has none.
    pub reactive: Option<Control>,
    /// The limit that keeps the fallback cap, unless `real` does that too. It is lifted while a setpoint is in force.
    pub separate_cap: Option<Control>,
    pub cap_problem: Option<CapProblem>,
}

/// Why a device would not keep the cap that the case gives it.
#[derive(Clone, Copy, Debug, thiserror::Error)]
pub(super) enum CapProblem {
    #[error("it cannot keep a cap, which takes WMaxLimPct with revert values in model 704, and model 702")]
    Unsupported,
    #[error("its steps cannot express its fallback_kw, so it keeps {kept_kw:.3} kW instead")]
    Inexact { kept_kw: f64 },
}

impl Controls {
    pub fn resolution(&self) -> Resolution {
        Resolution { p: Some(self.real.levels), q: self.reactive.as_ref().map(|control| control.levels) }
    }

    /// Those of real and of reactive power.
    pub fn of_setpoint(&self) -> impl Iterator<Item = &Control> {
        std::iter::once(&self.real).chain(&self.reactive)
    }

    /// In the order in which to release them: the cap comes back before the setpoint goes.
    pub fn all(&self) -> impl Iterator<Item = &Control> {
        self.separate_cap.iter().chain(self.of_setpoint())
    }

    /// Each control with its MW or Mvar while `setpoint` is in force. The cap is lifted last.
    pub fn holding(&self, setpoint: Power) -> impl Iterator<Item = (&Control, f64)> {
        let lifted = self.separate_cap.iter().map(|control| (control, control.levels.most));
        self.of_setpoint().zip([setpoint.p, setpoint.q]).chain(lifted)
    }

    pub async fn is_any_in_force(&self, device: &Connection) -> Result<bool, Fault> {
        for control in self.all() {
            if control.is_in_force(device).await? {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Sees that a device without a setpoint is held to its cap, if it has one.
    pub async fn keep_cap(&self, device: &Connection) -> Result<(), Fault> {
        self.separate_cap.as_ref().unwrap_or(&self.real).keep_cap(device).await
    }
}
