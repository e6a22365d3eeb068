//! What a publisher needs of a node: its batteries' charge before a session, and how the session has ended.

use crate::{BusStatus, LoadPlace};
use feederwide_controller::{Applied, HoldUp, Phase};
use feederwide_model::{BusId, DeviceId, Fingerprint, Session, SessionId, UnixTime};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

pub use feederwide_controller::{Cause, FlowStatus};

/// The answer to `GET /v1/briefing`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Briefing {
    /// The newest session that any of its buses has heard of.
    pub session: Session,
    /// When that was issued, in Unix milliseconds.
    pub issued_unix_ms: u64,
    /// The time by which it judges forecasts.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub unix_s: Option<f64>,
    /// The state of charge of each battery that gave one at its last visit.
    pub charges: BTreeMap<DeviceId, f64>,
    /// The places that have a load in their bus's last forecast, unless a session was asked about.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub loaded: Option<BTreeSet<LoadPlace>>,
    /// The trees in which some bus needs a new session: its proof is void, it does not know what was committed, or it knows of no session.
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    pub unsettled_trees: BTreeSet<Fingerprint>,
    /// How the session that was asked about stands at the buses that run here.
    pub groups: Vec<BusGroup>,
    /// The flows that it has bounded there, if it is committed.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    pub flows: BTreeMap<BusId, FlowStatus>,
    /// What its commit does not prove, at each of those buses that has any such thing, or knows its part and waits.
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
    /// Buses at which it is proved for provisional rows, and not for the forecast.
    pub provisional_buses: u32,
    /// Whether the cost is not proved to be within 1% of the optimum.
    pub is_unproved: bool,
}

impl Caveats {
    fn of(applied: &Applied) -> Self {
        Self {
            assumed_devices: applied.assumed.len() as u32,
            exposed_limits: applied.exposed.len() as u32,
            exceeded_limits: applied.exceeded.len() as u32,
            provisional_buses: applied.is_provisional.into(),
            is_unproved: applied.is_unproved,
        }
    }

    /// Those of the commits that these buses apply, or wait to apply.
    pub(crate) fn in_force_at(buses: &[BusStatus]) -> Self {
        buses.iter().filter_map(|bus| bus.newest_part()).map(Self::of).fold(Self::default(), Self::and)
    }

    /// Together with those of other buses.
    pub fn and(self, other: Self) -> Self {
        Self {
            assumed_devices: self.assumed_devices.saturating_add(other.assumed_devices),
            exposed_limits: self.exposed_limits.saturating_add(other.exposed_limits),
            exceeded_limits: self.exceeded_limits.saturating_add(other.exceeded_limits),
            provisional_buses: self.provisional_buses.saturating_add(other.provisional_buses),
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
            (self.provisional_buses, "buses used provisional rows in place of the table's"),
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
    /// The number of their newest session with that time of issue, if they know of one.
    pub session: Option<Session>,
    /// The hash of that session's edition, while they are solving it.
    pub edition: Option<u64>,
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

    fn at(bus: &BusStatus, session: SessionId) -> Self {
        match bus.phase {
            _ if bus.committed().map(id_of) == Some(session) => {
                if bus.applied.is_some() {
                    Self::Applied
                } else {
                    Self::Buffering
                }
            }
            _ if newest_at(bus) != session => Self::Unknown,
            Phase::Released | Phase::LocalControl | Phase::Applied => Self::Committed,
            Phase::Failed => Self::Failed,
            Phase::InDoubt => Self::InDoubt,
            _ => Self::Unknown,
        }
    }
}

fn id_of(applied: &Applied) -> SessionId {
    (applied.issued_unix_ms, applied.session).into()
}

fn newest_at(bus: &BusStatus) -> SessionId {
    (bus.issued_unix_ms, bus.session).into()
}

/// No new session would end the wait for a release.
fn is_unsettled(bus: &BusStatus) -> bool {
    let waits = matches!(bus.held_up_by, Some(HoldUp::OwnDevice | HoldUp::Neighbour(_)));
    let has_no_session = bus.phase == Phase::Idle && bus.issued_unix_ms == 0;
    has_no_session || bus.phase == Phase::InDoubt || (bus.proof_void.is_some() && !waits)
}

impl Briefing {
    /// With the outcome of the newest session that was issued at this time, if one is given.
    pub(crate) fn of(buses: &[BusStatus], issued_unix_ms: Option<u64>, now: UnixTime) -> Self {
        let asked_at = |bus: &BusStatus| {
            let mut known = [newest_at(bus)].into_iter().chain(bus.newest_part().map(id_of));
            known.find(|session| Some(session.issued_ms()) == issued_unix_ms)
        };
        let mut groups = BTreeMap::new();
        for bus in buses.iter().filter(|_| issued_unix_ms.is_some()) {
            let (tree, asked) = (bus.tree, asked_at(bus));
            let outcome = asked.map_or(SessionOutcome::Unknown, |asked| SessionOutcome::at(bus, asked));
            let edition =
                bus.edition.filter(|&(session, _)| Some(session) == asked).map(|(_, edition)| edition.0);
            let cause =
                bus.cause.filter(|_| matches!(outcome, SessionOutcome::Failed | SessionOutcome::InDoubt));
            groups
                .entry((tree, asked, edition, outcome))
                .or_insert_with(|| BusGroup {
                    tree,
                    session: asked.map(SessionId::number),
                    edition,
                    outcome,
                    cause,
                    reason: cause.and(bus.reason.clone()),
                    buses: Vec::new(),
                })
                .buses
                .push(bus.bus);
        }
        let committed = buses.iter().filter_map(|bus| {
            Some((bus, bus.newest_part().filter(|own| Some(id_of(own)) == asked_at(bus))?))
        });
        Self {
            unix_s: Some(now.as_micros() as f64 / 1e6),
            session: buses.iter().max_by_key(|bus| newest_at(bus)).map(|bus| bus.session).unwrap_or_default(),
            issued_unix_ms: buses.iter().map(|bus| bus.issued_unix_ms).max().unwrap_or_default(),
            charges: buses
                .iter()
                .flat_map(|bus| &bus.devices)
                .filter_map(|one| Some((one.device, one.soc?)))
                .collect(),
            loaded: None,
            unsettled_trees: buses
                .iter()
                .filter(|bus| is_unsettled(bus))
                .filter_map(|bus| bus.tree)
                .collect(),
            groups: groups.into_values().collect(),
            flows: committed.clone().filter_map(|(bus, own)| Some((bus.bus, own.flow?))).collect(),
            caveats: committed
                .filter(|(bus, own)| bus.awaiting.is_some() || !Caveats::of(own).is_empty())
                .map(|(bus, own)| (bus.bus, Caveats::of(own)))
                .collect(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::status::applied_with;
    use feederwide_controller::Status;
    use feederwide_model::{Limit, Site};
    use serde_json::json;

    #[test]
    fn the_marks_of_a_bus_that_cannot_apply_its_commit_are_counted_and_named() {
        let (site, marks) = (Site::new(BusId(4)), json!([{"limit": Limit::Current, "excess": 0.47}]));
        let buffering = applied_with(json!({"exposed": marks, "exceeded": marks, "is_provisional": true}));
        let bus = BusStatus::new(
            &site,
            Status { buffering, ..Status::without_controller(&site, SessionId(0)) },
            Vec::new(),
        );
        assert!(bus.exceeded().is_some());
        let expected =
            Caveats { exposed_limits: 1, exceeded_limits: 1, provisional_buses: 1, ..Caveats::default() };
        assert_eq!(Caveats::in_force_at(&[bus]), expected);
    }
}
