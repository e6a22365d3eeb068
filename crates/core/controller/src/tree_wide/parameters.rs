//! What must be the same at every bus of a tree, for their votes to prove anything together.
//!
//! Each vote carries a [`Digest`] of these parameters, and a bus merges only votes whose digest equals its own. A
//! commit stands on a vote of every bus, so all of them had the same. The values themselves go to the neighbours once,
//! so that a [`Parameter`] that differs can be named.

use crate::Method;
use crate::wire::Writer;
use feederwide_model::{Edition, Forecast, Policy, SessionId, UnixTime};
use serde::{Deserialize, Serialize};

/// The parameters that a controller is provisioned with. To add one, add a field here and a variant of [`Parameter`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Settings {
    pub method: Method,
    pub policy: Policy,
}

impl Settings {
    pub fn difference(&self, other: &Self) -> Option<Parameter> {
        let Self { method, policy } = *self;
        if method != other.method {
            Some(Parameter::Solver)
        } else {
            (policy != other.policy).then_some(Parameter::Policy)
        }
    }
}

/// The part of a session's forecast that is the same for every bus.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct SessionHeader {
    pub session: SessionId,
    pub energy_price: f64,
    pub loss_price: f64,
    /// This tells two versions of a forecast apart, even if their prices are equal.
    pub issued: UnixTime,
    /// And this two tables with one time of issue.
    pub edition: Edition,
    /// Few sessions have one, so it comes last in an announcement, and is saved only in the forecast.
    pub jump_factor: Option<f64>,
}

impl SessionHeader {
    pub fn of(session: SessionId, forecast: &Forecast, issued: UnixTime, edition: Edition) -> Self {
        // Adding zero turns -0 into 0, so that equal prices have equal bytes.
        let (energy_price, loss_price) = (forecast.energy_price + 0.0, forecast.loss_price + 0.0);
        let jump_factor = forecast.jump_factor.filter(|&factor| factor > 1.0);
        Self { session, energy_price, loss_price, issued, edition, jump_factor }
    }

    pub fn difference(&self, other: &Self) -> Option<Parameter> {
        if self.session != other.session && !self.session.is_namesake_of(other.session) {
            None
        } else if (self.energy_price, self.loss_price) != (other.energy_price, other.loss_price) {
            Some(Parameter::Prices)
        } else if self.issued != other.issued {
            Some(Parameter::IssueTime)
        } else if self.jump_factor != other.jump_factor {
            Some(Parameter::JumpFactor)
        } else {
            (self.edition != other.edition).then_some(Parameter::Edition)
        }
    }
}

/// One of the things that must be the same throughout a tree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::Display)]
pub(crate) enum Parameter {
    #[strum(to_string = "another solver")]
    Solver,
    #[strum(to_string = "another policy")]
    Policy,
    #[strum(to_string = "other prices")]
    Prices,
    #[strum(to_string = "another time of issue")]
    IssueTime,
    #[strum(to_string = "another jump factor")]
    JumpFactor,
    #[strum(to_string = "another edition of the table")]
    Edition,
}

/// A hash of all the parameters, and of the tree's wire version. It guards against mistakes and not against lies, so four bytes are enough.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Digest(pub [u8; 4]);

impl Digest {
    pub fn of(settings: &Settings, header: &SessionHeader, wire_version: u8) -> Self {
        let mut out = Writer::after(vec![wire_version], wire_version);
        out.put(&(*settings, *header));
        if wire_version == 6 {
            out.put(&header.jump_factor);
        }
        let hash = blake3::hash(&out.bytes);
        Self(std::array::from_fn(|index| hash.as_bytes()[index]))
    }
}
