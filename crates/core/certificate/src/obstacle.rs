//! Why frozen setpoints could not be certified.

use feederwide_model::BusId;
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
    /// A current, or a flow of real power, would be above its limit.
    #[error("a current is above its limit")]
    Current,
    /// A setpoint is outside its device's range or circle.
    #[error("a setpoint is outside its device's range")]
    DeviceRange,
    /// The proof holds at the expected point, but not for all that the left-out devices may do.
    #[error("what the devices that are out of reach may do is too wide for any proof")]
    WideRanges,
    /// A bus's iterate is too far from the true AC state.
    #[error("the iteration has not converged")]
    Residual,
    /// An unbalanced tree has no lower bound at its prices.
    #[error("the cost is not proved to be within 1% of the optimum, since no lower bound was found")]
    NoLowerBound,
    /// The cost is not proved to be close enough to the optimum.
    #[error("the cost is not proved to be within 1% of the optimum")]
    CostGap,
    /// The relaxation owes its low cost to fictitious losses, which the physics does not have.
    #[error(
        "the relaxation is inexact: it gains from fictitious losses in the {}line that feeds bus {line}",
        if *.is_unrated { "unrated " } else { "" }
    )]
    Inexact {
        /// The bus whose line seems to gain it the most.
        line: BusId,
        /// Whether that line has no current limit.
        is_unrated: bool,
    },
}

impl Obstacle {
    /// Those that a summary can name, as what lies beyond one of its limits. Their places here are their codes.
    const IN_SUMMARIES: [Self; 4] = [Self::VoltageHigh, Self::VoltageLow, Self::Current, Self::Residual];

    /// The wire form: a number below 16.
    pub(crate) fn code(self) -> u8 {
        Self::IN_SUMMARIES.iter().position(|limit| *limit == self).expect("a summary names only limits") as u8
    }

    /// The obstacle with this wire form, if there is one.
    pub(crate) fn from_code(code: u8) -> Option<Self> {
        Self::IN_SUMMARIES.get(usize::from(code)).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_obstacle_in_a_summary_has_its_own_code() {
        for obstacle in Obstacle::IN_SUMMARIES {
            assert_eq!(Obstacle::from_code(obstacle.code()), Some(obstacle));
        }
        assert_eq!(Obstacle::from_code(Obstacle::IN_SUMMARIES.len() as u8), None);
    }
}
