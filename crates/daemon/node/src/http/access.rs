//! Who may do what. A bundle has one token, and two lesser ones follow from it, from which it cannot be worked out.

use crate::BusStatus;
use feederwide_supervisor::DeviceStatus;
use serde_json::Value;
use subtle::ConstantTimeEq;

/// In place of words that may name a neighbour, a limit or a rating.
const WITHHELD: &str = "the details need a token";

/// What the token that a client shows allows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The bundle's own token: everything.
    Owner,
    /// Posting forecasts and orders, and reading the history to plan them from.
    Publisher,
    /// Reading everything.
    Reader,
    /// No token: how the node and its buses are, but no line, limit or power.
    Stranger,
}

impl Role {
    /// Its token at the node whose bundle has this one.
    pub fn token(self, own: &str) -> String {
        let derived = |purpose| blake3::Hash::from(blake3::derive_key(purpose, own.as_bytes())).to_string();
        match self {
            Self::Owner => own.to_owned(),
            Self::Publisher => derived("feederwide 1 publisher's token"),
            Self::Reader => derived("feederwide 1 reader's token"),
            Self::Stranger => String::new(),
        }
    }

    /// From a request's `Authorization`, unless that is wrong.
    pub(super) fn of(credential: Option<&[u8]>, own: &str) -> Option<Self> {
        let Some(credential) = credential else { return Some(Self::Stranger) };
        let shown = credential.strip_prefix(b"Bearer ")?;
        let is_shown = |role: &Self| shown.ct_eq(role.token(own).as_bytes()).into();
        [Self::Owner, Self::Publisher, Self::Reader].into_iter().find(is_shown)
    }

    pub(super) fn may_post(self) -> bool {
        matches!(self, Self::Owner | Self::Publisher)
    }

    pub(super) fn sees_details(self) -> bool {
        matches!(self, Self::Owner | Self::Reader)
    }
}

/// Any free text, as a client without the details gets it.
pub(super) fn withheld(text: &Option<String>) -> Option<String> {
    text.as_ref().map(|_| WITHHELD.to_owned())
}

/// What anybody may know of a bus. It names the fields that stay, so that a new one is withheld. The others are left
/// out and not emptied, so that no client takes that for their value.
pub(super) fn health_of(bus: &BusStatus) -> Value {
    let applied = bus.applied.as_ref().map(|applied| {
        serde_json::json!({
            "session": applied.session,
            "issued_unix_ms": applied.issued_unix_ms,
            "age_s": applied.age_s,
            "is_provisional": applied.is_provisional,
            "is_unproved": applied.is_unproved,
            "gap_share": applied.gap_share,
            "left_out": applied.left_out,
            "assumed": applied.assumed,
            "exposed": applied.exposed,
        })
    });
    let device = |status: &DeviceStatus| {
        serde_json::json!({
            "device": status.device,
            "state": status.state,
            "age_s": status.age_s,
            "problem": withheld(&status.problem),
            "delivery": status.delivery,
            "delivery_problem": withheld(&status.delivery_problem),
            "fallback_problem": withheld(&status.fallback_problem),
            "failures": status.failures,
        })
    };
    serde_json::json!({
        "is_withheld": true,
        "bus": bus.bus,
        "session": bus.session,
        "issued_unix_ms": bus.issued_unix_ms,
        "forecast": bus.forecast,
        "provisional_forecast": bus.provisional_forecast,
        "is_provisional": bus.is_provisional,
        "loss_price": bus.loss_price,
        "phase": bus.phase,
        "is_centre": bus.is_centre,
        "tree": bus.tree,
        "applied": applied,
        "proof_void": withheld(&bus.proof_void),
        "beyond_limit": withheld(&bus.beyond_limit),
        "reason": withheld(&bus.reason),
        "cause": bus.cause,
        "clock_error_s": bus.clock_error_s,
        "corrupt_records": bus.corrupt_records,
        "wire_version": bus.wire_version,
        "devices": Vec::from_iter(bus.devices.iter().map(device)),
    })
}
