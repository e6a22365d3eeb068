//! The types that hold either formulation. A site's `wiring` decides which.

use crate::line_end::{LineEnd, LineMessage};
use crate::{balanced, unbalanced};
use feederwide_model::{Declaration, Device, PhaseEstimate, Port, Site};
use serde::{Deserialize, Serialize};

/// Matrices of a fixed size make an unbalanced step several times faster, and most buses have fewer than three phases.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "the boxed ones are larger still")]
pub enum Iterate {
    Balanced(balanced::Iterate),
    OnePhase(Box<unbalanced::Iterate<4>>),
    TwoPhases(Box<unbalanced::Iterate<8>>),
    ThreePhases(Box<unbalanced::Iterate<12>>),
}

/// Evaluates `$body` on whichever iterate there is, or `$if_balanced` in its place.
macro_rules! of_any_kind {
    ($any:expr, $iterate:ident => $body:expr) => {
        of_any_kind!($any, $iterate => $body, else $body)
    };
    ($any:expr, $iterate:ident => $if_balanced:expr, else $body:expr) => {
        match $any {
            Iterate::Balanced($iterate) => $if_balanced,
            Iterate::OnePhase($iterate) => $body,
            Iterate::TwoPhases($iterate) => $body,
            Iterate::ThreePhases($iterate) => $body,
        }
    };
}
pub(crate) use of_any_kind;

impl Iterate {
    pub fn new(site: &Site) -> Self {
        let Some(wiring) = &site.wiring else { return Self::Balanced(balanced::Iterate::new(site)) };
        let at_parent = wiring.branch.as_ref().map_or(0, |branch| branch.parent_phases.count());
        match wiring.phases.count().max(at_parent) {
            1 => Self::OnePhase(Box::new(unbalanced::Iterate::new(site))),
            2 => Self::TwoPhases(Box::new(unbalanced::Iterate::new(site))),
            _ => Self::ThreePhases(Box::new(unbalanced::Iterate::new(site))),
        }
    }

    /// Whether it has the phases and the lines of `site`.
    pub fn fits(&self, site: &Site) -> bool {
        match (self, &Self::new(site)) {
            (Self::Balanced(own), Self::Balanced(cold)) => LineEnd::are_alike(&own.ends, &cold.ends),
            (Self::OnePhase(own), Self::OnePhase(cold)) => own.has_shape_of(cold),
            (Self::TwoPhases(own), Self::TwoPhases(cold)) => own.has_shape_of(cold),
            (Self::ThreePhases(own), Self::ThreePhases(cold)) => own.has_shape_of(cold),
            _ => false,
        }
    }

    /// A message of the other kind comes from a neighbour that was provisioned from another case, and is ignored.
    pub fn hear(&mut self, port: Port, message: &Message) {
        of_any_kind!(self, iterate => if let Message::Balanced(message) = message {
            iterate.ends[port].hear(*message);
        }, else if let Message::Unbalanced(message) = message {
            iterate.ends[port].hear(message.clone());
        });
    }

    pub fn news(&self, port: Port, last_sent: &Message) -> f64 {
        of_any_kind!(self, iterate => if let Message::Balanced(sent) = last_sent {
            return iterate.ends[port].news(sent, &iterate.scales);
        }, else if let Message::Unbalanced(sent) = last_sent {
            return iterate.ends[port].news(sent, &iterate.scales);
        });
        f64::INFINITY
    }
}

/// What one bus's solver tells a neighbour's.
#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// On a balanced feeder.
    Balanced(balanced::Message),
    /// On an unbalanced feeder.
    Unbalanced(unbalanced::Message),
}

impl Message {
    /// The size of a balanced one on the wire, which no unbalanced one has.
    pub const BALANCED_BYTES: usize = balanced::Message::BYTES;

    /// How many phases its line has at the parent's end.
    pub fn phases(&self) -> usize {
        match self {
            Self::Balanced(_) => 1,
            Self::Unbalanced(message) => LineMessage::<12>::phases(message),
        }
    }

    /// Appends the wire form.
    pub fn encode(&self, out: &mut Vec<u8>) {
        match self {
            Self::Balanced(message) => out.extend(message.to_bytes()),
            Self::Unbalanced(message) => out.extend_from_slice(message.as_bytes()),
        }
    }

    /// The wire form.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.encode(&mut bytes);
        bytes
    }

    /// Whether its wire form could be [read](Self::decode).
    pub fn is_plausible(&self) -> bool {
        match self {
            Self::Balanced(message) => balanced::Message::from_bytes(&message.to_bytes()).is_some(),
            Self::Unbalanced(message) => unbalanced::Message::is_well_formed(message.as_bytes()),
        }
    }

    /// Reads the wire form, unless it is malformed, or holds a NaN or an absurd number.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        match bytes.try_into() {
            Ok(bytes) => balanced::Message::from_bytes(bytes).map(Self::Balanced),
            Err(_) => unbalanced::Message::from_bytes(bytes).map(Self::Unbalanced),
        }
    }
}

/// What a solver hands to the certificate beside its setpoints.
#[derive(Clone, Debug, PartialEq)]
pub enum Estimate {
    /// On a balanced feeder.
    Balanced(feederwide_model::Estimate),
    /// On an unbalanced feeder.
    Unbalanced(Box<PhaseEstimate>),
}

impl Estimate {
    /// How far the bus's limits give way.
    pub fn declared(&self) -> Declaration {
        match self {
            Self::Balanced(estimate) => estimate.declared,
            Self::Unbalanced(estimate) => estimate.declared,
        }
    }

    /// The voltage magnitude at the terminals of `device`.
    pub fn terminal_voltage(&self, site: &Site, device: &Device) -> f64 {
        match (self, &site.wiring) {
            (Self::Balanced(estimate), _) => estimate.v.sqrt(),
            (Self::Unbalanced(estimate), wiring) => {
                let wiring = wiring.as_ref().expect("only a bus with a wiring has phasors");
                wiring.terminal_voltage(device, estimate.voltage.as_slice())
            }
        }
    }

    /// The estimate, if the feeder is balanced.
    pub fn balanced(self) -> Option<feederwide_model::Estimate> {
        if let Self::Balanced(estimate) = self { Some(estimate) } else { None }
    }

    /// The estimate, if the feeder is unbalanced.
    pub fn unbalanced(self) -> Option<PhaseEstimate> {
        if let Self::Unbalanced(estimate) = self { Some(*estimate) } else { None }
    }
}
