//! What a publisher needs of a node: its batteries' charge before a session, and how the session has ended.

use crate::BusStatus;
use feederwide_controller::{Cause, Phase};
use feederwide_model::{BusId, DeviceId, Fingerprint, Session};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

pub use feederwide_controller::FlowStatus;

/// The answer to `GET /v1/briefing`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Briefing {
    /// The newest session that any of its buses has heard of.
    pub session: Session,
    /// The state of charge of each battery that gave one at its last visit.
    pub charges: BTreeMap<DeviceId, f64>,
    /// How the session that was asked about stands at the buses that run here.
    pub groups: Vec<BusGroup>,
    /// The flows that it has bounded there, if it is committed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub flows: BTreeMap<BusId, FlowStatus>,
}

/// Buses of one tree at which a session stands alike.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BusGroup {
    /// Their tree, once they know it.
    pub tree: Option<Fingerprint>,
    /// How it stands.
    pub outcome: SessionOutcome,
    /// Why it has failed, or is in doubt.
    pub cause: Option<Cause>,
    /// The same in words, which name the bus or the limit at fault.
    pub reason: Option<String>,
    /// The buses.
    pub buses: Vec<BusId>,
}

/// What is known of a session, from the least to the most.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Serialize,
    Deserialize,
    strum::Display,
    strum::VariantArray,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum SessionOutcome {
    /// It has not been heard of, is under way, or lies behind a newer one.
    Unknown,
    /// Its deadline has passed without word of a commit.
    InDoubt,
    /// It will never be committed.
    Failed,
    /// It is committed, but its setpoints are not in force.
    Committed,
    /// It is committed, and gives the bus no setpoints, since a device there or next to it lingers.
    Buffering,
    /// Its setpoints are in force.
    Applied,
}

impl SessionOutcome {
    /// Whether it is not worth asking again.
    pub fn is_final(self) -> bool {
        matches!(self, Self::InDoubt | Self::Failed | Self::Buffering | Self::Applied)
    }

    fn at(bus: &BusStatus, issued_unix_ms: u64) -> Self {
        match bus.phase {
            _ if bus.committed().is_some_and(|applied| applied.issued_unix_ms == issued_unix_ms) => {
                if bus.applied.is_some() { Self::Applied } else { Self::Buffering }
            }
            _ if bus.issued_unix_ms != issued_unix_ms => Self::Unknown,
            Phase::Released | Phase::LocalControl | Phase::Applied => Self::Committed,
            Phase::Failed => Self::Failed,
            Phase::InDoubt => Self::InDoubt,
            _ => Self::Unknown,
        }
    }
}

impl Briefing {
    /// With the outcome of the session that was issued at this time, if one is given.
    pub(crate) fn of(buses: &[BusStatus], issued_unix_ms: Option<u64>) -> Self {
        let mut groups = BTreeMap::new();
        for (bus, issued) in buses.iter().filter_map(|bus| Some((bus, issued_unix_ms?))) {
            let (tree, outcome) = (bus.tree, SessionOutcome::at(bus, issued));
            let cause =
                bus.cause.filter(|_| matches!(outcome, SessionOutcome::Failed | SessionOutcome::InDoubt));
            groups
                .entry((tree, outcome))
                .or_insert_with(|| BusGroup {
                    tree,
                    outcome,
                    cause,
                    reason: cause.and(bus.reason.clone()),
                    buses: Vec::new(),
                })
                .buses
                .push(bus.bus);
        }
        let flow = |bus: &BusStatus| {
            Some((bus.bus, bus.committed().filter(|own| Some(own.issued_unix_ms) == issued_unix_ms)?.flow?))
        };
        Self {
            session: buses
                .iter()
                .max_by_key(|bus| bus.issued_unix_ms)
                .map(|bus| bus.session)
                .unwrap_or_default(),
            charges: buses
                .iter()
                .flat_map(|bus| &bus.devices)
                .filter_map(|one| Some((one.device, one.soc?)))
                .collect(),
            groups: groups.into_values().collect(),
            flows: buses.iter().filter_map(flow).collect(),
        }
    }
}
