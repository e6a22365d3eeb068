//! Why a request fails, in the words that an operator sees.

use crate::CallError;
use crate::control::WATTS_PER_MEGAWATT;
use feederwide_supervisor::Cause;

/// Why a device did not do as it was told.
#[derive(Debug, thiserror::Error)]
#[expect(missing_docs, reason = "each variant has its message")]
pub enum Fault {
    #[error("cannot connect: {0}")]
    Unreachable(#[from] std::io::Error),
    #[error("no answer in time")]
    Silent,
    #[error("its gateway has had no connection free for it")]
    Busy,
    #[error("the write is no longer permitted")]
    Outdated,
    #[error("it was interrupted")]
    Interrupted,
    #[error("cannot read its SunSpec models: {0}")]
    Discovery(String),
    #[error(
        "another device answers at its address, with the serial {serial:?} and not {expected:?}. If that has replaced it, enter that serial in the register, or without one give its unit `serial = {serial:?}` in node.toml, and reload"
    )]
    Stranger { serial: String, expected: String },
    #[error("cannot be driven safely: it lacks {0}")]
    Lacks(&'static str),
    #[error(
        "cannot be driven safely: it lacks a revert timer for {0}. Give it the `control` `untimed` in its case"
    )]
    NoTimer(&'static str),
    #[error("cannot {verb} {point}: {error}")]
    Modbus { verb: &'static str, point: &'static str, error: CallError },
    #[error("{point} was set to {written} and reads back as {read}")]
    ReadBack { point: &'static str, written: i32, read: i32 },
    #[error("it has not adopted its stored volt-var curve {0}")]
    NotAdopted(u16),
    #[error("{point} cannot express {wanted:.3} W or var, so its scale has changed since the vote")]
    Inexpressible { point: &'static str, wanted: f64 },
}

impl Fault {
    /// The point whose write the device has answered that it does not take, or has not kept.
    pub(crate) fn refused_point(&self) -> Option<&'static str> {
        match self {
            Self::ReadBack { point, .. } => Some(point),
            Self::Modbus { verb: "write", point, error } if error.is_final() => Some(point),
            _ => None,
        }
    }

    pub(crate) fn reading(point: &'static str) -> impl Fn(CallError) -> Self {
        move |error| Self::Modbus { verb: "read", point, error }
    }

    pub(crate) fn inexpressible(point: &'static str, megawatts: f64) -> Self {
        Self::Inexpressible { point, wanted: megawatts * WATTS_PER_MEGAWATT }
    }

    /// What the supervisor is told.
    pub fn cause(self) -> Cause {
        match self {
            Self::Outdated => Cause::Outdated,
            Self::Inexpressible { .. } => Cause::Inexpressible(self.to_string()),
            Self::Stranger { .. } => Cause::Stranger(self.to_string()),
            Self::Silent | Self::Busy => Cause::Unanswered(self.to_string()),
            Self::Modbus { ref error, .. } if error.is_silence() => Cause::Unanswered(self.to_string()),
            _ => Cause::Faulty(self.to_string()),
        }
    }
}
