//! What one pass of the proof has found, and where.

use crate::{Certificate, Obstacle};
use feederwide_model::{BusId, Port};

/// Where a part of a proof comes from: the port on which a bus has heard it, or nothing for the bus's own.
pub type Origin = Option<Port>;

/// The result of one attempt to vote or to conclude. Only the centre can find any of the last four.
#[derive(Clone, Debug, PartialEq)]
pub enum Finding {
    /// The setpoints or the estimates are too far off to say more.
    Unsettled(Obstacle),
    /// A limit is not proved.
    Limit {
        /// Its kind.
        limit: Obstacle,
        /// Where the conditions on the ranges came from that hold nowhere, each once. Only an unbalanced bus knows.
        for_ranges: Vec<Origin>,
    },
    /// All holds at the expected point, but the ranges lead out of a region.
    RegionLeft {
        /// The branches whose regions have too little left. Only an unbalanced bus knows.
        cramped: Vec<Origin>,
    },
    /// The limits are proved, but nothing bounds the cost from below.
    NoLowerBound(Certificate),
    /// The limits are proved, but the two bounds on the cost are too far apart.
    Gap(Certificate),
    /// Fictitious losses explain that.
    Inexact {
        /// The two bounds.
        safe: Certificate,
        /// As in [`Obstacle::Inexact`].
        line: BusId,
        /// Likewise.
        is_unrated: bool,
    },
    /// The limits and the cost are proved.
    Proved(Certificate),
}

impl Finding {
    /// Of a tree whose limits are proved.
    pub(crate) fn of_bounds(safe: Certificate) -> Self {
        match safe.bound {
            _ if safe.proves_cost() => Self::Proved(safe),
            f64::NEG_INFINITY => Self::NoLowerBound(safe),
            _ => Self::Gap(safe),
        }
    }

    /// The certificate if all is proved, and otherwise what stands in the way.
    pub fn proved(&self) -> Result<Certificate, Obstacle> {
        Err(match *self {
            Self::Proved(certificate) => return Ok(certificate),
            Self::Unsettled(obstacle) | Self::Limit { limit: obstacle, .. } => obstacle,
            Self::RegionLeft { .. } => Obstacle::WideRanges,
            Self::NoLowerBound(_) => Obstacle::NoLowerBound,
            Self::Gap(_) => Obstacle::CostGap,
            Self::Inexact { line, is_unrated, .. } => Obstacle::Inexact { line, is_unrated },
        })
    }

    /// The bounds on the cost however far apart they are, if the limits are proved.
    pub fn safe(&self) -> Result<Certificate, Obstacle> {
        match *self {
            Self::NoLowerBound(safe) | Self::Gap(safe) | Self::Inexact { safe, .. } => Ok(safe),
            _ => self.proved(),
        }
    }

    /// What stands in the way, unless all is proved.
    pub(crate) fn obstacle(self) -> Obstacle {
        self.proved().expect_err("only the centre proves all")
    }
}

impl From<Obstacle> for Finding {
    fn from(obstacle: Obstacle) -> Self {
        match obstacle {
            Obstacle::VoltageHigh | Obstacle::VoltageLow | Obstacle::Current => {
                Self::Limit { limit: obstacle, for_ranges: Vec::new() }
            }
            Obstacle::WideRanges => Self::RegionLeft { cramped: Vec::new() },
            _ => Self::Unsettled(obstacle),
        }
    }
}
