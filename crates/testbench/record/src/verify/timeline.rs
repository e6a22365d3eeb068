//! A record sorted into trees and sessions, compactly enough for a day of 12,000 buses.

use super::{Breach, NEVER, Promise};
use crate::{
    AssumedRow, CorrectionRow, EnvelopeRow, EventRow, ExceededRow, ExcursionRow, FallbackRow, KeptRow, Kind,
    PositionRow, RecordedRange, Row, SetpointRow,
};
use feederwide_grid::{Case, Tree};
use feederwide_model::{
    Allotment, BusId, Correction, DeviceId, HostId, Position, Session, Setpoint, Violation,
};
use serde::Serialize;
use std::collections::{BTreeMap, BTreeSet};

/// An event. `bus` is the tree's own index.
#[derive(Clone, Copy)]
pub struct Event {
    pub time_s: f64,
    pub bus: usize,
    pub kind: Kind,
    pub session: Session,
    pub candidate: Option<u64>,
    pub vote: Option<u64>,
    /// Whether the bus gives that as its reason.
    pub is_out_of_touch: bool,
    /// Whether it is an apply that overwrites older setpoints. The bus saves that it has applied only at the next.
    pub is_in_place: bool,
}

/// A committed setpoint. `device` is the tree's own index.
#[derive(Clone, Copy)]
pub struct Order {
    pub time_s: Option<f64>,
    pub device: usize,
    pub setpoint: Setpoint,
}

/// A bus's controller stopping or starting.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Killed,
    Paused,
    LeaseEnded,
    /// It came back where it was.
    Restarted,
    /// It carried on after a pause.
    Resumed,
    #[serde(untagged)]
    StartedOn(HostId),
}

impl Change {
    /// What a `crash` or `restart` row stands for.
    fn of(row: &EventRow) -> Self {
        let reason = row.reason.as_deref().unwrap_or_default();
        let host = reason.strip_prefix("host ").and_then(|number| number.parse().ok());
        match (row.kind, reason) {
            (Kind::Crash, "lease") => Self::LeaseEnded,
            (Kind::Crash, "pause") => Self::Paused,
            (Kind::Crash, _) => Self::Killed,
            (_, "pause") => Self::Resumed,
            _ => host.map_or(Self::Restarted, |host| Self::StartedOn(HostId(host))),
        }
    }

    /// Whether it begins a new incarnation.
    pub fn is_start(self) -> bool {
        matches!(self, Self::Restarted | Self::StartedOn(_))
    }

    /// Whether its controller keeps all that it knew.
    pub fn is_of_pause(self) -> bool {
        matches!(self, Self::Paused | Self::Resumed)
    }

    pub fn is_crash(self) -> bool {
        matches!(self, Self::Killed | Self::Paused | Self::LeaseEnded)
    }
}

/// What happened in one session of one tree.
#[derive(Default)]
pub struct SessionHistory {
    pub events: Vec<Event>,
    pub orders: Vec<Order>,
    /// The committed position of each stepper.
    pub positions: BTreeMap<DeviceId, Position>,
    /// The lowest and the highest that it is proved for, of those whose positions it did not know.
    pub position_ranges: BTreeMap<DeviceId, [Position; 2]>,
    /// The devices that it left out, by the tree's own indices.
    pub left_out: BTreeSet<usize>,
    /// The caps that some of those were proved with, in place of the case's.
    pub other_caps: BTreeMap<usize, f64>,
    /// What each of them may do, if the record says.
    pub ranges: BTreeMap<usize, RecordedRange>,
    /// What it gave each connection.
    pub allotments: BTreeMap<usize, Allotment>,
    /// The buses that solved on their provisional forecasts, likewise.
    pub provisional: BTreeSet<usize>,
    /// How measurements had corrected the buses' models, by the network's indices.
    pub corrections: BTreeMap<usize, Correction>,
    /// The limits that its buses declared to be exceeded, worst first.
    pub exceeded: BTreeSet<Violation>,
    /// Those that they declared to be exposed to the ranges.
    pub exposed: BTreeSet<Violation>,
    /// When the plant was beyond a limit, with its devices at this session's setpoints.
    pub excursions: Vec<ExcursionRow>,
    /// The earliest reason given for failing, with its time.
    pub reason: Option<(f64, String)>,
    pub certified_gap: Option<f64>,
    /// Whether it was committed as safe, at an unproved cost.
    pub is_unproved: bool,
}

impl SessionHistory {
    /// Whether its commit has any, of a device or of a stepper.
    pub fn has_ranges(&self) -> bool {
        !(self.ranges.is_empty() && self.position_ranges.is_empty() && self.allotments.is_empty())
    }
}

/// All that happened in one tree.
pub struct History<'a> {
    pub case: &'a Case,
    pub tree: &'a Tree,
    pub sessions: BTreeMap<Session, SessionHistory>,
    /// Releases and applications of every session, in order of time.
    pub moves: Vec<Event>,
    /// Crashes and restarts in order of time, each with the tree's own index.
    pub changes: Vec<(f64, usize, Change)>,
    /// When devices fell back, each with the tree's own index.
    pub fallbacks: Vec<(f64, usize)>,
    /// By the tree's own index, the limits that each connection has taken up, in order of time.
    pub kept: BTreeMap<usize, Vec<KeptRow>>,
    /// The steps that steppers took.
    pub steps: Vec<PositionRow>,
    pub end_s: f64,
}

impl History<'_> {
    pub fn bus_id(&self, bus: usize) -> BusId {
        self.case.sites()[self.tree.buses.start + bus].bus
    }

    /// A device's number, and the tree's own index of its bus.
    pub fn device(&self, device: usize) -> (DeviceId, usize) {
        let (bus, device) = &self.case.network().devices()[self.tree.devices.start + device];
        (device.id, bus - self.tree.buses.start)
    }

    pub fn neighbours(&self, bus: usize) -> impl Iterator<Item = usize> + Clone {
        let source = self.tree.buses.start;
        self.case.network().links(source + bus).iter().map(move |&(neighbour, _)| neighbour - source)
    }

    /// For each bus, the time of its first event in `session` that `counts`.
    pub fn first_where(&self, session: Session, counts: impl Fn(&Event) -> bool) -> Vec<f64> {
        let mut times = vec![NEVER; self.tree.buses.len()];
        for event in self.sessions[&session].events.iter().filter(|event| counts(event)) {
            times[event.bus] = times[event.bus].min(event.time_s);
        }
        times
    }

    /// The latest time at which the forecast of `session` can have been issued, given when each session's arrived.
    pub fn issued_by_s(&self, session: Session, period_s: f64) -> f64 {
        let events = self.sessions.values().flat_map(|own| &own.events);
        let periods_to_go = |event: &Event| f64::from(session.0) - f64::from(event.session.0);
        (events.filter(|event| event.kind == Kind::Forecast))
            .map(|event| event.time_s + period_s * periods_to_go(event))
            .fold(f64::INFINITY, f64::min)
    }

    pub fn breach(&self, promise: Promise, session: Session, detail: String) -> Breach {
        Breach { promise, source: self.bus_id(0), session, detail }
    }
}

/// A record being sorted.
pub struct Timeline<'a> {
    case: &'a Case,
    histories: Vec<History<'a>>,
}

impl<'a> Timeline<'a> {
    pub fn new(case: &'a Case) -> Self {
        let start = |tree| History {
            case,
            tree,
            sessions: case.sessions().map(|session| (session, SessionHistory::default())).collect(),
            moves: Vec::new(),
            changes: Vec::new(),
            fallbacks: Vec::new(),
            kept: BTreeMap::new(),
            steps: Vec::new(),
            end_s: f64::NEG_INFINITY,
        };
        Self { case, histories: case.network().trees().iter().map(start).collect() }
    }

    /// The batteries' readings are part of the case by now.
    pub fn add(&mut self, row: Row) -> Result<(), String> {
        match row {
            Row::Event(row) => self.add_event(&row)?,
            Row::Setpoint(SetpointRow { time_s, session, device, setpoint }) => {
                let (history, device) = self.find_device(device)?;
                history.sessions.entry(session).or_default().orders.push(Order { time_s, device, setpoint });
            }
            Row::Fallback(FallbackRow { time_s, device }) => {
                let (history, device) = self.find_device(device)?;
                history.fallbacks.push((time_s, device));
            }
            Row::Assumed(AssumedRow { session, bus: id, device: None, .. }) => {
                let (history, bus) = self.find_bus(id)?;
                if history.case.provisional_at(session, history.tree.buses.start + bus).is_none() {
                    return Err(format!("bus {id} has no provisional forecast for session {session}"));
                }
                history.sessions.entry(session).or_default().provisional.insert(bus);
            }
            Row::Assumed(AssumedRow { session, bus, device: Some(id), fallback_mw, range }) => {
                let (history, device) = self.find_device(id)?;
                if history.bus_id(history.device(device).1) != bus {
                    return Err(format!("device {id} is not at bus {bus}"));
                }
                let own = history.sessions.entry(session).or_default();
                own.left_out.insert(device);
                own.other_caps.extend(fallback_mw.map(|cap_mw| (device, cap_mw)));
                own.ranges.extend(range.map(|range| (device, range)));
            }
            Row::Exceeded(ExceededRow { session, violation }) => {
                let (history, _) = self.find_bus(violation.bus)?;
                history.sessions.entry(session).or_default().exceeded.insert(violation);
            }
            Row::Exposed(ExceededRow { session, violation }) => {
                let (history, _) = self.find_bus(violation.bus)?;
                history.sessions.entry(session).or_default().exposed.insert(violation);
            }
            Row::Correction(CorrectionRow { session, bus: id, correction }) => {
                let (history, bus) = self.find_bus(id)?;
                if bus == 0 || !correction.is_bounded() {
                    return Err(format!(
                        "bus {id} cannot have such a correction: a source has none, and no part is beyond {}",
                        Correction::MOST
                    ));
                }
                history
                    .sessions
                    .entry(session)
                    .or_default()
                    .corrections
                    .insert(history.tree.buses.start + bus, correction);
            }
            Row::Envelope(EnvelopeRow { session, device, allotment }) => {
                let (history, device) = self.find_connection(device)?;
                history.sessions.entry(session).or_default().allotments.insert(device, allotment);
            }
            Row::Kept(row) => {
                let (history, device) = self.find_connection(row.device)?;
                history.kept.entry(device).or_default().push(row);
            }
            Row::Position(row) => self.add_position(row)?,
            Row::Charge(_) | Row::Votes(_) => {}
        }
        Ok(())
    }

    pub fn add_excursion(&mut self, row: ExcursionRow) -> Result<(), String> {
        let (history, _) = self.find_bus(row.source)?;
        history.sessions.entry(row.session).or_default().excursions.push(row);
        Ok(())
    }

    fn add_event(&mut self, row: &EventRow) -> Result<(), String> {
        let &EventRow { time_s, bus, kind, session, candidate, vote, .. } = row;
        let (history, bus) = self.find_bus(bus)?;
        let is_out_of_touch = row.reason.as_deref() == Some(feederwide_controller::OUT_OF_TOUCH);
        let event = Event {
            time_s,
            bus,
            kind,
            session: session.unwrap_or_default(),
            candidate,
            vote,
            is_out_of_touch,
            is_in_place: row.reason.as_deref() == Some(crate::rows::IN_PLACE),
        };
        history.end_s = history.end_s.max(time_s);
        if matches!(kind, Kind::Crash | Kind::Restart) {
            history.changes.push((time_s, bus, Change::of(row)));
            return Ok(());
        }
        if matches!(kind, Kind::Release | Kind::Apply) {
            history.moves.push(event);
        }
        let own = history.sessions.entry(session.ok_or("session is empty")?).or_default();
        own.events.push(event);
        own.certified_gap = own.certified_gap.or(row.gap_share);
        own.is_unproved |= row.is_unproved;
        if let (Kind::Failed, Some(reason)) = (kind, &row.reason)
            && own.reason.as_ref().is_none_or(|(earliest, _)| time_s < *earliest)
        {
            own.reason = Some((time_s, reason.clone()));
        }
        Ok(())
    }

    fn add_position(&mut self, row: PositionRow) -> Result<(), String> {
        let network = self.case.network();
        let found = network.steppers().find(|(_, stepper)| stepper.id == row.device);
        let (bus, _) = found.ok_or_else(|| format!("device {} is no stepper of the case", row.device))?;
        let history = &mut self.histories[network.tree_of(bus)];
        let own = history.sessions.entry(row.session).or_default();
        own.position_ranges.extend(row.range.map(|ends| (row.device, ends)));
        match row.time_s {
            Some(_) => history.steps.push(row),
            None => own.positions.extend([(row.device, row.position)]),
        }
        Ok(())
    }

    /// The history of a bus's tree, and the bus's index in that tree.
    fn find_bus(&mut self, id: BusId) -> Result<(&mut History<'a>, usize), String> {
        let network = self.case.network();
        let bus = network.bus_index(id).ok_or_else(|| format!("bus is `{id}`, which is not in the case"))?;
        let tree = network.tree_of(bus);
        Ok((&mut self.histories[tree], bus - network.trees()[tree].buses.start))
    }

    /// The history of a device's tree, and the device's index in that tree.
    fn find_device(&mut self, id: DeviceId) -> Result<(&mut History<'a>, usize), String> {
        let network = self.case.network();
        let device =
            network.device_index(id).ok_or_else(|| format!("device is `{id}`, which is not in the case"))?;
        let tree = network.tree_of(network.devices()[device].0);
        Ok((&mut self.histories[tree], device - network.trees()[tree].devices.start))
    }

    fn find_connection(&mut self, id: DeviceId) -> Result<(&mut History<'a>, usize), String> {
        let (history, device) = self.find_device(id)?;
        let is_one = history.case.network().devices()[history.tree.devices.start + device].1.is_connection();
        if is_one {
            Ok((history, device))
        } else {
            Err(format!("device {id} has limits, but is no connection"))
        }
    }

    pub fn finish(mut self) -> Vec<History<'a>> {
        for history in &mut self.histories {
            history.moves.sort_by(|a, b| a.time_s.total_cmp(&b.time_s));
            history.kept.values_mut().for_each(|rows| rows.sort_by(|a, b| a.time_s.total_cmp(&b.time_s)));
            history.changes.sort_by(|a, b| a.0.total_cmp(&b.0));
        }
        self.histories
    }
}
