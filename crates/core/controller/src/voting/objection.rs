//! Why a bus does not vote.

use crate::tree_wide::Parameter;
use feederwide_certificate::Obstacle;
use feederwide_model::{BusId, Session, Violation};
use serde::{Deserialize, Serialize};

/// Causes come before their symptoms, since the least is the one that is reported.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
pub(crate) enum Objection {
    /// This neighbour's messages are ignored, because they speak of this session.
    #[error("bus {0} is in session {1}, which is implausibly high")]
    ImplausibleSession(BusId, Session),
    /// This neighbour differs in something that must be the same throughout a tree.
    #[error("bus {1} has {0} than its neighbour")]
    Mismatch(Parameter, BusId),
    /// The proof would count on devices that nobody tells anything.
    #[error("some hosts drive their devices, and others have the driver \"advisory\"")]
    PartlyAdvisory,
    /// The tree is none of those that the forecast names.
    #[error("the forecast is for another network than the one in the hosts' bundles")]
    OtherNetwork,
    /// The bus has voted in this session on the tree as it was before.
    #[error("the network changed during the session")]
    NetworkChanged,
    /// The solver finds that no setpoints keep this limit.
    #[error("{0}")]
    Infeasible(Violation),
    /// The certificate cannot prove the setpoints.
    #[error(transparent)]
    Unsound(Obstacle),
}

/// Setpoints that are not yet proved to keep a limit are no evidence against that limit: most iterates break one, and far
/// from the answer the proof's error bounds do so by themselves. Only the solver can say that it cannot be kept.
impl From<Obstacle> for Objection {
    fn from(obstacle: Obstacle) -> Self {
        Self::Unsound(match obstacle {
            Obstacle::VoltageHigh | Obstacle::VoltageLow | Obstacle::Current => Obstacle::Residual,
            other => other,
        })
    }
}
