//! What a live view needs to know of a node, in parts that stay the same while nothing happens.
//!
//! A status is full of ages and counters, so no two are alike. A summary has none, and only the parts that change need be sent.

use crate::devices::{Delivery, DeviceState};
use crate::orders::noncompliance;
use crate::{BusStatus, NodeStatus, Powers};
use feederwide_controller::{Cause, MeterState, Phase};
use feederwide_failover::Status as FailoverStatus;
use feederwide_model::{BusId, DeviceId, Session};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// One node. Lists that are *by bus* follow the order of `lines`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Summary {
    /// The node itself.
    pub node: NodeSummary,
    /// Each bus that it reports, with its neighbours.
    pub lines: Vec<(BusId, Vec<BusId>)>,
    /// How their sessions stand.
    pub standings: Standings,
    /// What is wrong at them.
    pub notes: Vec<Note>,
    /// The powers and voltages of those that have any, rounded.
    pub figures: Vec<(BusId, Powers)>,
    /// How each device stands, in words.
    pub devices: Vec<(DeviceId, String)>,
}

/// The parts of a [`Summary`] that differ from the last one. With none, it only shows that the node is alive.
#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct SummaryChange {
    #[serde(skip_serializing_if = "Option::is_none")]
    node: Option<NodeSummary>,
    #[serde(skip_serializing_if = "Option::is_none")]
    lines: Option<Vec<(BusId, Vec<BusId>)>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    standings: Option<Standings>,
    #[serde(skip_serializing_if = "Option::is_none")]
    notes: Option<Vec<Note>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    figures: Option<Vec<(BusId, Powers)>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    devices: Option<Vec<(DeviceId, String)>>,
}

/// As in [`NodeStatus`].
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each is the status's field of that name")]
pub struct NodeSummary {
    /// In a stream, as it was at the stream's start.
    pub uptime_s: f64,
    pub failover: Option<FailoverStatus>,
    pub broker_problem: Option<String>,
    pub has_seen_second_copy: bool,
    pub clock_error_s: Option<f64>,
    pub has_working_disk: bool,
    pub ordered_devices: usize,
    /// Of its `noncompliant_devices`, those that no note names, since their buses do not run here.
    #[serde(default)]
    pub other_noncompliant_devices: usize,
    /// The writes that its disk has refused.
    pub store_failures: u64,
    /// Whether its links, setpoints and measurements were left out, for want of a token.
    #[serde(skip)]
    pub is_withheld: bool,
}

/// Most of a host's buses stand alike.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standings {
    /// Each way in which some bus stands.
    pub distinct: Vec<Standing>,
    /// By bus: its place among those.
    pub by_bus: Vec<usize>,
}

/// How a bus stands, as in its status.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Standing {
    /// When its newest session was issued, in Unix milliseconds, and its number.
    pub session: (u64, Session),
    /// How far that has come.
    pub phase: Phase,
    /// Whether it has done its part in that by applying nothing, since a device at or next to it may hold an older setpoint.
    pub is_buffer: bool,
    /// Why it has failed, or what it waits for.
    pub obstacle: Option<(Cause, String)>,
    /// The session whose setpoints are in force.
    pub applied: Option<(u64, Session)>,
    /// How many of its devices have those.
    pub following: usize,
    /// How many do not answer, or cannot be driven.
    pub out_of_reach: usize,
}

/// Something at a bus that wants attention.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Note {
    /// The bus.
    pub bus: BusId,
    /// What it is about.
    pub subject: Subject,
    /// What is wrong.
    pub why: String,
}

/// What a [`Note`] is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// The bus itself.
    Bus,
    /// Its link to this neighbour.
    Link(BusId),
    /// One of its devices.
    Device(DeviceId),
    /// One that cannot be judged.
    Unverified(DeviceId),
}

impl Summary {
    /// Of all that a node says of itself.
    pub fn of(node: NodeStatus, buses: &[BusStatus]) -> Self {
        let orders = buses.iter().flat_map(|bus| &bus.devices).filter_map(|real| real.order);
        let named = orders.filter_map(|order| noncompliance(order.compliance)).count();
        let node = NodeSummary {
            other_noncompliant_devices: node.noncompliant_devices.saturating_sub(named),
            uptime_s: node.uptime_s.round(),
            failover: node.failover.map(|failover| FailoverStatus { rejected: 0, ..failover }),
            broker_problem: node.broker_problem,
            has_seen_second_copy: node.has_seen_second_copy,
            clock_error_s: node.clock_error_s.map(f64::round),
            has_working_disk: node.has_working_disk,
            ordered_devices: node.ordered_devices,
            store_failures: node.store.failures,
            is_withheld: buses.iter().any(|status| status.is_withheld),
        };
        let mut summary = Self { node, ..Self::default() };
        for status in buses {
            summary.lines.push((status.bus, status.links.iter().map(|link| link.neighbour).collect()));
            summary.standings.push(Standing::of(status));
            summary.notes.extend(notes_of(status));
            summary
                .devices
                .extend(devices_of(status).into_iter().map(|device| (device, in_words(status, device))));
            let powers = Powers::of([status]);
            summary.figures.extend((powers != Powers::default()).then(|| (status.bus, rounded(powers))));
        }
        summary
    }

    /// Becomes the `next`, and returns what that changes.
    pub fn advance_to(&mut self, next: Self) -> SummaryChange {
        fn changed<T: Clone + PartialEq>(own: &mut T, next: T) -> Option<T> {
            Some(next).filter(|next| next != own).inspect(|next| own.clone_from(next))
        }
        SummaryChange {
            node: changed(&mut self.node, next.node),
            lines: changed(&mut self.lines, next.lines),
            standings: changed(&mut self.standings, next.standings),
            notes: changed(&mut self.notes, next.notes),
            figures: changed(&mut self.figures, next.figures),
            devices: changed(&mut self.devices, next.devices),
        }
    }

    /// The same after a `change`.
    pub fn with(self, change: SummaryChange) -> Self {
        Self {
            node: change.node.unwrap_or(self.node),
            lines: change.lines.unwrap_or(self.lines),
            standings: change.standings.unwrap_or(self.standings),
            notes: change.notes.unwrap_or(self.notes),
            figures: change.figures.unwrap_or(self.figures),
            devices: change.devices.unwrap_or(self.devices),
        }
    }

    /// Each bus, and how it stands.
    pub fn buses(&self) -> impl Iterator<Item = (BusId, &Standing)> {
        let places = self.lines.iter().zip(&self.standings.by_bus);
        places.filter_map(|((bus, _), &place)| Some((*bus, self.standings.distinct.get(place)?)))
    }
}

impl Standings {
    fn push(&mut self, standing: Standing) {
        let known = self.distinct.iter().position(|known| *known == standing);
        self.by_bus.push(known.unwrap_or(self.distinct.len()));
        self.distinct.extend(known.is_none().then_some(standing));
    }
}

impl Standing {
    fn of(status: &BusStatus) -> Self {
        let is_following = |device| {
            let real = status.devices.iter().find(|real| real.device == device);
            real.is_none_or(|real| real.state == DeviceState::Following && real.problem.is_none())
        };
        let told = status.applied.iter().flat_map(|applied| &applied.setpoints).map(|told| told.device);
        // A client follows its former limits until it polls.
        let limited = status.devices.iter().filter(|real| {
            let pair = real.limits.zip(status.applied.as_ref());
            pair.is_some_and(|(kept, applied)| kept.session == Some(applied.session))
        });
        Self {
            session: (status.issued_unix_ms, status.session),
            phase: status.phase,
            is_buffer: status.phase == Phase::Released && status.buffering.is_some(),
            obstacle: status.cause.zip(status.reason.clone()),
            applied: status.applied.as_ref().map(|applied| (applied.issued_unix_ms, applied.session)),
            following: told
                .chain(limited.map(|real| real.device))
                .filter(|&device| is_following(device))
                .count(),
            out_of_reach: status.devices.iter().filter(|real| real.problem.is_some()).count(),
        }
    }
}

fn devices_of(status: &BusStatus) -> BTreeSet<DeviceId> {
    let told = status.applied.iter().flat_map(|applied| &applied.setpoints).map(|told| told.device);
    let left_out = status.committed().into_iter().flat_map(|applied| &applied.left_out).copied();
    status.devices.iter().map(|real| real.device).chain(told).chain(left_out).collect()
}

/// Without its measurements, which would change it all the time.
fn in_words(status: &BusStatus, device: DeviceId) -> String {
    let real = status.devices.iter().find(|real| real.device == device);
    let told =
        status.applied.iter().flat_map(|applied| &applied.setpoints).find(|told| told.device == device);
    let limits = status.applied.iter().flat_map(|applied| &applied.limits).find(|own| own.device == device);
    let order = real.and_then(|real| real.order);
    let parts = [
        real.map(|real| <&str>::from(real.state).to_owned()),
        order.and_then(|order| order.export_kw).map(|kw| format!("capped at {kw:.2} kW by an order")),
        order.and_then(|order| order.import_kw).map(|kw| format!("may draw {kw:.2} kW by an order")),
        order.filter(|order| order.export_kw.or(order.import_kw).is_none()).map(|_| {
            if status.is_withheld { "under an order" } else { "handed back by an order" }.to_owned()
        }),
        real.and_then(|real| real.shed_kw).map(|kw| format!("held to {kw:.2} kW")),
        real.and_then(|real| real.position).map(|position| format!("at position {position}")),
        told.map(|told| format!("{:.2} kW and {:.2} kvar planned", told.p_kw, told.q_kvar)),
        limits.map(|own| {
            let reason = <&str>::from(own.reason);
            format!("may export {:.2} kW and import {:.2} kW ({reason})", own.export_kw, own.import_kw)
        }),
    ];
    let words = Vec::from_iter(parts.into_iter().flatten()).join(", ");
    if words.is_empty() { "no setpoint".to_owned() } else { words }
}

fn rounded(powers: Powers) -> Powers {
    let to = |steps: f64| move |value: f64| (value * steps).round() / steps;
    let (kw, pu) = (to(10.0), to(1000.0));
    Powers {
        planned_kw: powers.planned_kw.map(kw),
        measured_kw: powers.measured_kw.map(kw),
        curtailed_kw: powers.curtailed_kw.map(kw),
        lowest_v_pu: powers.lowest_v_pu.map(pu),
        highest_v_pu: powers.highest_v_pu.map(pu),
        highest_loading_share: powers.highest_loading_share.map(to(100.0)),
        ..powers
    }
}

fn notes_of(status: &BusStatus) -> Vec<Note> {
    let mut notes = Vec::new();
    let mut add = |subject, reasons: &[Option<String>]| {
        let why = Vec::from_iter(reasons.iter().flatten().map(String::as_str)).join("; ");
        notes.extend((!why.is_empty()).then_some(Note { bus: status.bus, subject, why }));
    };
    for link in status.links.iter().filter(|link| !link.up) {
        let span = |time_s: f64| format!("for {} s or more", first_digit(time_s as u64));
        let span = link.silent_s.map_or("since it started".to_owned(), span);
        let silence = format!("bus {} has not heard bus {} {span}", status.bus, link.neighbour);
        let why = match first_digit(link.counters.unauthentic) {
            0 => silence,
            count => format!("{silence} (datagrams dropped as unauthentic: {count} or more)"),
        };
        add(Subject::Link(link.neighbour), &[Some(why)]);
    }
    for device in devices_of(status) {
        add(Subject::Device(device), &of_device(status, device));
    }
    for real in status.devices.iter().filter(|real| real.delivery == Some(Delivery::Unverified)) {
        let why = "it is unverified, since it does not measure all that it is told";
        add(Subject::Unverified(real.device), &[Some(why.to_owned())]);
    }
    add(Subject::Bus, &of_bus(status));
    notes
}

/// 300 for 347, so that a count that keeps rising seldom changes a note.
fn first_digit(count: u64) -> u64 {
    count - count % 10_u64.pow(count.checked_ilog10().unwrap_or(0))
}

fn of_device(status: &BusStatus, device: DeviceId) -> [Option<String>; 7] {
    let real = status.devices.iter().find(|real| real.device == device);
    let leaving_out = status.committed().filter(|applied| applied.left_out.contains(&device));
    let cause =
        if status.applied.is_some() { "as out of reach" } else { "until a silent device nearby has let go" };
    let has_lapsed = real.is_some_and(|real| real.state == DeviceState::Lapsed);
    [
        real.and_then(|real| real.problem.clone()),
        real.and_then(|real| real.order).and_then(|order| noncompliance(order.compliance).map(str::to_owned)),
        has_lapsed.then(|| "its revert timer has run out".to_owned()),
        leaving_out.map(|applied| format!("session {} left it out, {cause}", applied.session)),
        leaving_out.filter(|applied| applied.assumed.contains(&device)).map(|_| {
            "the limits were proved only for what it is assumed to inject, and not for all that it may"
                .to_owned()
        }),
        real.and_then(|real| real.delivery_problem.clone()),
        real.and_then(|real| real.fallback_problem.clone()),
    ]
}

fn of_bus(status: &BusStatus) -> [Option<String>; 7] {
    let provisional =
        status.committed().filter(|applied| applied.is_provisional).map(|applied| applied.session);
    let provisional = status.is_provisional.then_some(status.session).or(provisional);
    [
        match status.phase {
            Phase::Displaced => Some("a second copy of its controller has taken its place".to_owned()),
            Phase::LocalControl => Some(format!("it has lost its setpoints for session {}", status.session)),
            _ => None,
        },
        status.exceeded(),
        (status.meter.filter(|&state| state != MeterState::Working))
            .map(|state| format!("its meter is {}, and is ignored", <&str>::from(state))),
        status.findings().reduce(|some, more| format!("{some}; {more}")),
        status.beyond_limit.as_ref().map(|what| format!("a limit is broken: {what}")),
        status.proof_void.as_ref().map(|why| format!("the proof is void: {why}")),
        provisional
            .map(|session| format!("it had no forecast for session {session}, and used its provisional one")),
    ]
}
