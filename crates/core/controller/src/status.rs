//! What an operator can see of one controller.

use crate::{Discrepancy, MeterState, Phase, Suspect};
use feederwide_link::LinkStatus;
use feederwide_model::{
    BusId, Correction, DeviceId, Edition, Fingerprint, KW_PER_MW, Limit, Measurement, Position, Session,
    SessionId, Setpoint, Site,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use strum::{IntoStaticStr, VariantArray};

/// A snapshot of one controller, as the HTTP API shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// Its bus.
    pub bus: BusId,
    /// The newest session that it has heard of, by a forecast or from a neighbour.
    pub session: Session,
    /// When that was issued. This tells which of two sessions is newer, and their numbers do not.
    #[serde(default)]
    pub issued_unix_ms: u64,
    /// The session of its newest real forecast.
    pub forecast: Session,
    /// The session of its newest provisional forecast.
    pub provisional_forecast: Session,
    /// The last two with their times of issue.
    #[serde(skip)]
    pub forecast_ids: (SessionId, SessionId),
    /// The session that it is solving, and the table that its tree has for that.
    #[serde(skip)]
    pub edition: Option<(SessionId, Edition)>,
    /// The further price of losses in that session, [as it is used](feederwide_model::loss_price_used).
    #[serde(default)]
    pub loss_price: Option<f64>,
    /// Whether it is solving on a provisional forecast, because the real one has not come.
    pub is_provisional: bool,
    /// How far that session has come.
    pub phase: Phase,
    /// Whether it is still catching up. After a session's deadline, the phase tells of that session instead.
    #[serde(default)]
    pub is_joining: bool,
    /// Whether it is the centre of its tree, once its neighbours have reported their heights.
    pub is_centre: Option<bool>,
    /// The fingerprint of its whole tree, once it knows.
    pub tree: Option<Fingerprint>,
    /// How far its iterate is from its neighbours'.
    pub residual: Option<f64>,
    /// What its devices are applying; `None` while they are under local control.
    pub applied: Option<Applied>,
    /// Its part in the newest commit, while it cannot apply that because a device lingers here or at a neighbour. The commit
    /// leaves all its devices out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub buffering: Option<Applied>,
    /// Its part in the newest commit, while it has yet to apply that for any other reason.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaiting: Option<Applied>,
    /// Why the session failed, or what is holding it up.
    pub reason: Option<String>,
    /// The same as one of a few kinds.
    pub cause: Option<Cause>,
    /// By how much its host's wall clock is ahead of most of the tree's. Less than 3 s shows as 0.
    pub clock_error_s: Option<f64>,
    /// If its devices have been without setpoints for longer than a changeover takes, the reason. The newest proof
    /// counts on them, so it is void meanwhile.
    #[serde(skip)]
    pub held_up_by: Option<HoldUp>,
    /// Whether it has caught up, and knows of a commit that it neither applies nor has released its devices for.
    #[serde(skip)]
    pub lacks_setpoints: bool,
    /// Whether this incarnation has given its devices a session, and has yet to release that.
    #[serde(skip)]
    pub has_ordered: bool,
    /// Saved records that were found unreadable at boot.
    pub corrupt_records: u32,
    /// The newest wire version that every host of its tree speaks, once it has caught up.
    #[serde(default)]
    pub wire_version: Option<u8>,
    /// What each device would inject if it were free to, by the newest forecast.
    #[serde(skip)]
    pub preferred_mw: Vec<f64>,
    /// Its meter, once that has given a reading.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub meter: Option<MeterState>,
    /// The last reading, while the meter is believed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured: Option<Measured>,
    /// Its sensors that were not believed in the last round of corrections.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspects: Vec<Suspect>,
    /// What the measurements say is wrong with its records, or with a child's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub discrepancies: Vec<Discrepancy>,
    /// Its links, by port.
    #[serde(default)]
    pub links: Vec<LinkStatus>,
}

impl Status {
    /// Its part in the commit that its devices go by, whether it applies that or is a buffer.
    pub fn committed(&self) -> Option<&Applied> {
        self.applied.as_ref().or(self.buffering.as_ref())
    }

    /// Its part in the newest commit that it knows of. Other buses may apply that already, so its marks count.
    pub fn newest_part(&self) -> Option<&Applied> {
        self.committed().or(self.awaiting.as_ref())
    }

    /// Its suspect sensors and its discrepancies, in words.
    pub fn findings(&self) -> impl Iterator<Item = String> {
        self.suspects
            .iter()
            .map(Suspect::to_string)
            .chain(self.discrepancies.iter().map(Discrepancy::to_string))
    }

    /// Of a bus whose controller is not known to run anywhere, when `session` is due to be reported.
    pub fn without_controller(site: &Site, session: SessionId) -> Self {
        let down = |&neighbour| LinkStatus {
            neighbour,
            up: false,
            suspect: false,
            silent_s: None,
            delay_ms: None,
            loss_share: 0.0,
            counters: Default::default(),
        };
        Self {
            bus: site.bus,
            session: session.number(),
            issued_unix_ms: session.issued_ms(),
            forecast: session.number(),
            forecast_ids: (session, SessionId(0)),
            edition: None,
            loss_price: None,
            provisional_forecast: Session(0),
            is_provisional: false,
            phase: Phase::InDoubt,
            is_joining: false,
            is_centre: None,
            tree: None,
            residual: None,
            applied: None,
            buffering: None,
            awaiting: None,
            reason: Some("its host has no lease, and knows of no other that runs the bus".to_owned()),
            cause: Some(Cause::NoLease),
            clock_error_s: None,
            held_up_by: None,
            lacks_setpoints: false,
            has_ordered: false,
            corrupt_records: 0,
            wire_version: None,
            preferred_mw: Vec::new(),
            meter: None,
            measured: None,
            suspects: Vec::new(),
            discrepancies: Vec::new(),
            links: site.neighbours.iter().map(down).collect(),
        }
    }
}

/// The kinds of reason for which a session fails.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, IntoStaticStr, VariantArray)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Cause {
    /// A bus is down or cut off, or cannot save its vote or read a stepper.
    Silent,
    /// A bus has no forecast.
    NoForecast,
    /// A host may not change its devices.
    NoLease,
    /// Two buses were provisioned with different settings.
    DifferentSettings,
    /// Two buses were given different prices.
    DifferentPrices,
    /// Two buses were given forecasts with different times of issue.
    DifferentIssueTimes,
    /// Neighbours were given rows of different tables.
    DifferentTables,
    /// The devices could not keep a limit at any price.
    Limit,
    /// The iteration did not converge, or its cost was not proved.
    Unproved,
    /// The relaxation is inexact.
    Inexact,
    /// The centre and a neighbour restarted while it could have decided.
    Forgotten,
    /// A newer session began first.
    Superseded,
    /// The votes did not reach the centre in time.
    OutOfTime,
}

/// Why a bus does not apply the newest committed session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum HoldUp {
    /// One of its own devices may still hold an older setpoint.
    #[error("one of its devices has not dropped an older setpoint")]
    OwnDevice,
    /// This neighbour has not confirmed its release, or has not heard of this bus's.
    #[error("it is under local control until bus {0} has dropped its older setpoints, and has heard it")]
    Neighbour(BusId),
    /// It does not know which of its votes was committed, or has lost that vote.
    #[error("it is under local control, because it does not know its committed setpoints")]
    UnknownSetpoints,
}

/// Setpoints in force.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Applied {
    /// The session that committed them.
    pub session: Session,
    /// When that was issued.
    #[serde(default)]
    pub issued_unix_ms: u64,
    /// The time since it began to apply them, or since its boot if a former incarnation did.
    pub age_s: f64,
    /// Whether they were solved and proved for a provisional forecast.
    pub is_provisional: bool,
    /// Whether they were committed as a last resort: proved safe, but not proved to be within 1% of the optimum.
    pub is_unproved: bool,
    /// If so, how far from the optimum their cost can be, as a share of the cost scale. There may be no bound at all.
    pub gap_share: Option<f64>,
    /// How measurements have corrected the model that they were proved for.
    #[serde(default, skip_serializing_if = "Correction::is_none")]
    pub correction: Correction,
    /// The bus's limits that they are declared to exceed, with best effort.
    #[serde(default)]
    pub exceeded: Vec<Exceeded>,
    /// Those that they keep while every left-out device of the tree does what is expected of it, and may exceed by so much otherwise.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub exposed: Vec<Exceeded>,
    /// The real power that arrives at the bus, if the forecast has bounded it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub flow: Option<crate::FlowStatus>,
    /// One for each device that takes part.
    #[serde(default)]
    pub setpoints: Vec<DeviceSetpoint>,
    /// One for each connection.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub limits: Vec<ConnectionLimits>,
    /// The other devices. The limits were proved for all that each of them may do, and the cost for its fallback.
    pub left_out: Vec<DeviceId>,
    /// Those of them for which the limits could not be proved so in time, and were proved only at one expected point.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub assumed: Vec<DeviceId>,
    /// Those of them that may by now do more than the proof allowed for.
    #[serde(skip)]
    pub unsure_caps: Vec<DeviceId>,
    /// The regulators and capacitors that may not stand where they show.
    #[serde(skip)]
    pub unsure_positions: Vec<DeviceId>,
    /// The position of each regulator and capacitor that the bus commands, by its number. That is text here,
    /// because serde cannot read a key as a number in a status that is flattened into another.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub positions: BTreeMap<String, Position>,
    /// For each of those whose position was not known, the lowest and the highest that the limits are proved for.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub position_ranges: BTreeMap<String, [Position; 2]>,
}

/// A limit that cannot be kept.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Exceeded {
    /// Which.
    pub limit: Limit,
    /// By how much at most: per unit for a voltage, and as a share of the rating for a current.
    pub excess: f64,
}

/// What one connection may export and import.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ConnectionLimits {
    /// The connection.
    pub device: DeviceId,
    /// Into the network.
    pub export_kw: f64,
    /// Out of it.
    pub import_kw: f64,
    /// Why they are so.
    pub reason: feederwide_model::Ground,
}

/// What one device is to inject.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct DeviceSetpoint {
    /// The device.
    pub device: DeviceId,
    /// Real power.
    pub p_kw: f64,
    /// Reactive power.
    pub q_kvar: f64,
    /// The most that it may inject, if it is not held at `p_kw`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cap_kw: Option<f64>,
    /// The voltage at which its volt-var curve, if it has one, gives `q_kvar`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub v_pu: Option<f64>,
    /// By how much that curve falls for each unit that the voltage rises.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub slope_kvar_per_pu: Option<f64>,
    /// The most reactive power on that curve, either way.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub most_q_kvar: Option<f64>,
    /// The most that it injects there, if that is less.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub most_injected_kvar: Option<f64>,
    /// By how much that curve's dead band is wider than usual, below and above, if it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub widening_pu: Option<[f64; 2]>,
}

impl DeviceSetpoint {
    pub(crate) fn of(device: DeviceId, setpoint: Setpoint) -> Self {
        let Setpoint { p, q, cap, v_pu, slope, most_q, widening_pu, most_injected_q } = setpoint;
        Self {
            device,
            p_kw: p * KW_PER_MW,
            q_kvar: q * KW_PER_MW,
            cap_kw: cap.map(|cap| cap * KW_PER_MW),
            v_pu: (slope != 0.0).then_some(v_pu),
            slope_kvar_per_pu: (slope != 0.0).then_some(slope * KW_PER_MW),
            most_q_kvar: (slope != 0.0).then_some(most_q * KW_PER_MW),
            most_injected_kvar: most_injected_q.map(|most| most * KW_PER_MW),
            widening_pu: (widening_pu != [0.0; 2]).then_some(widening_pu),
        }
    }
}

/// A reading at a bus, of the line that feeds it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Measured {
    /// The voltage.
    pub v_pu: f64,
    /// That of its lowest and of its highest phase, if the meter tells them apart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub v_range_pu: Option<[f64; 2]>,
    /// The current on the most loaded phase.
    pub i_pu: f64,
    /// The real power, which is negative for export.
    pub p_kw: f64,
    /// The current as a share of the line's rating, if it has one.
    pub loading_share: Option<f64>,
}

impl Measured {
    pub(crate) fn of(site: &Site, reading: Measurement) -> Self {
        let Measurement { v_pu, i_pu, p, phases } = reading;
        let voltages = reading.each_phase().map(|phase| phase.v_pu);
        let v_range_pu = phases.map(|_| {
            voltages.fold([f64::MAX, f64::MIN], |[low, high], v_pu| [low.min(v_pu), high.max(v_pu)])
        });
        let loading_share = site.line.and_then(|line| line.i_max_pu).map(|most| i_pu / most);
        Self { v_pu, v_range_pu, i_pu, p_kw: p * KW_PER_MW, loading_share }
    }
}
