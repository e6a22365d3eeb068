//! Why frozen setpoints could not be certified.

use serde::{Deserialize, Serialize};

/// What stands in the way of a vote or of a certificate.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// A voltage would be above its limit.
    #[error("a voltage is above its limit")]
    VoltageHigh,
    /// A voltage would be below its limit.
    #[error("a voltage is below its limit")]
    VoltageLow,
    /// A current would be above its limit.
    #[error("a current is above its limit")]
    Current,
    /// A setpoint is outside its device's range or circle.
    #[error("a setpoint is outside its device's range")]
    DeviceRange,
    /// A bus's iterate is too far from the true AC state.
    #[error("the iteration has not converged")]
    Residual,
    /// The cost is not proved to be close enough to the optimum.
    #[error("the cost is not proved to be within 1% of the optimum")]
    CostGap,
    /// The relaxation owes its low cost to fictitious losses, which the physics does not have.
    #[error("the relaxation is inexact")]
    Inexact,
}

impl Obstacle {
    /// Every obstacle, in the order of its code.
    pub const ALL: [Self; 7] = [
        Self::VoltageHigh,
        Self::VoltageLow,
        Self::Current,
        Self::DeviceRange,
        Self::Residual,
        Self::CostGap,
        Self::Inexact,
    ];

    /// The wire form: a number below 8.
    pub fn code(self) -> u8 {
        self as u8
    }

    /// The obstacle with this wire form, if there is one.
    pub fn from_code(code: u8) -> Option<Self> {
        Self::ALL.get(usize::from(code)).copied()
    }
}
