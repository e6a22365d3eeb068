//! Why a bus does not vote.

use crate::tree_wide::Parameter;
use feederwide_certificate::Obstacle;
use feederwide_model::{BusId, Violation};
use serde::{Deserialize, Serialize};

/// Causes come before their symptoms, since the least is the one that is reported.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, thiserror::Error)]
pub(crate) enum Objection {
    /// This neighbour differs in something that must be the same throughout a tree.
    #[error("bus {1} has {0} than its neighbour")]
    Mismatch(Parameter, BusId),
    /// The proof would count on devices that nobody tells anything.
    #[error("some hosts drive their devices, and others have the driver \"advisory\"")]
    PartlyAdvisory,
    /// Only a host of wire 6 says this. It has no proof for a range of positions.
    #[error("it cannot read the position of a regulator or capacitor")]
    UnknownPosition,
    /// It could not carry out a commit.
    #[error(transparent)]
    Hindered(Hindrance),
    /// As the next, but only because devices are left out.
    #[error("{0}, for want of devices that are out of reach")]
    Stranded(Violation),
    /// The limits cannot all be kept. The setpoints that come nearest miss this one most.
    #[error("{0} at the best setpoints that were found")]
    Infeasible(Violation),
    /// The same, but the search for those setpoints has not settled.
    #[error("no setpoints were found that keep all the limits")]
    NoSolution,
    /// No iterate has come from this neighbour in good time, for much of the session.
    #[error(
        "all that comes from bus {0} is over a second late, so its link or its host's modem is congested"
    )]
    Congested(BusId),
    /// The certificate cannot prove the setpoints.
    #[error(transparent)]
    Unsound(Obstacle),
}

/// What keeps a host from carrying out a commit.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize, thiserror::Error,
)]
pub enum Hindrance {
    /// It may not change the devices.
    #[error(
        "its host may not change the devices, since the hosts next to it have not all granted it the lease"
    )]
    NoLease,
    /// No range covers a device that the bus no longer has.
    #[error(
        "a device has been removed, and a host that has fallen silent may still be renewing its setpoint"
    )]
    HeldOver,
    /// Nobody would tell the devices anything.
    #[error("its home drives its devices, but the standby that runs it has the driver \"advisory\"")]
    NoDriver,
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
