//! Why a bus does not vote.

use crate::tree_wide::Parameter;
use feederwide_certificate::Obstacle;
use feederwide_model::BusId;
use serde::{Deserialize, Serialize};

/// Causes come before their symptoms, since the least is the one that is reported.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
pub(crate) enum Objection {
    /// This neighbour differs in something that must be the same throughout a tree.
    #[error("bus {1} has {0} than its neighbour")]
    Mismatch(Parameter, BusId),
    /// The certificate cannot prove the setpoints.
    #[error(transparent)]
    Unsound(Obstacle),
}
