//! What a publisher needs of a node: its batteries' charge before a session, and how the session has ended.

use crate::BusStatus;
use feederwide_controller::{Applied, Cause, Phase};
use feederwide_model::{BusId, DeviceId, Fingerprint, Session};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fmt;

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
    /// What its commit does not prove, at each of those buses that has any such thing.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub caveats: BTreeMap<BusId, Caveats>,
}

/// Where a commit proves less than usual.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Caveats {
    /// Left-out devices for which the limits are proved at one point only.
    pub assumed_devices: u32,
    /// Limits that left-out devices may break.
    pub exposed_limits: u32,
    /// Limits that best effort exceeds.
    pub exceeded_limits: u32,
    /// Whether the cost is not proved to be within 1% of the optimum.
    pub is_unproved: bool,
}

impl Caveats {
    fn of(applied: &Applied) -> Self {
        Self {
            assumed_devices: applied.assumed.len() as u32,
            exposed_limits: applied.exposed.len() as u32,
            exceeded_limits: applied.exceeded.len() as u32,
            is_unproved: applied.is_unproved,
        }
    }

    /// Together with those of other buses.
    pub fn and(self, other: Self) -> Self {
        Self {
            assumed_devices: self.assumed_devices.saturating_add(other.assumed_devices),
            exposed_limits: self.exposed_limits.saturating_add(other.exposed_limits),
            exceeded_limits: self.exceeded_limits.saturating_add(other.exceeded_limits),
            is_unproved: self.is_unproved || other.is_unproved,
        }
    }

    /// Whether all is proved.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

impl fmt::Display for Caveats {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let counts = [
            (self.assumed_devices, "silent devices are only assumed"),
            (self.exposed_limits, "limits are exposed to silent devices"),
            (self.exceeded_limits, "limits are exceeded"),
        ];
        let counts =
            counts.iter().filter(|(count, _)| *count > 0).map(|(count, what)| format!("{count} {what}"));
        let cost = self.is_unproved.then(|| "its cost is unproved".to_owned());
        out.write_str(&Vec::from_iter(counts.chain(cost)).join("; "))
    }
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
        let committed = buses.iter().filter_map(|bus| {
            Some((bus.bus, bus.committed().filter(|own| Some(own.issued_unix_ms) == issued_unix_ms)?))
        });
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
            flows: committed.clone().filter_map(|(bus, own)| Some((bus, own.flow?))).collect(),
            caveats: committed
                .map(|(bus, own)| (bus, Caveats::of(own)))
                .filter(|(_, own)| !own.is_empty())
                .collect(),
        }
    }
}
