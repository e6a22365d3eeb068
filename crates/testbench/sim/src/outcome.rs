//! How each session ended in each tree, tallied from the log as it goes by.

use crate::Options;
use crate::log::{Entry, HostEvent};
use feederwide_controller::{Event, EventKind, Order};
use feederwide_grid::{Case, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, Instant, Session};
use feederwide_record::{ServedCounter, is_buffer};
use serde::Serialize;
use std::collections::BTreeMap;
use std::time::Duration;

/// How a session ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Every bus but the buffers applied it within the deadline.
    Applied,
    /// It was committed, but a fault made some bus apply it late or never.
    Late,
    /// It was not committed.
    Failed,
    /// Faults kept its forecast from every bus.
    Withheld,
    /// Some bus was given its forecast, and yet none has put it on record. That breaks the third promise.
    #[default]
    Unheard,
}

/// One session in one tree. Its times count from when its forecast was issued.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Outcome {
    /// The tree's source.
    pub source: BusId,
    /// The session.
    pub session: Session,
    /// How it ended.
    pub outcome: Verdict,
    /// When the last bus cast its first vote.
    pub voted_s: Option<f64>,
    /// When the centre decided to commit. A fault can still keep that from taking effect.
    pub decided_s: Option<f64>,
    /// When the last bus applied it. Nothing waits for a buffer.
    pub applied_s: Option<f64>,
    /// That, as a multiple of the floor: the least delay of a link times the tree's diameter.
    pub floors: Option<f64>,
    /// The proven distance from the optimum, in percent of the cost scale.
    pub gap_percent: Option<f64>,
    /// Whether it was committed as safe, although that distance is not within the tolerance.
    pub unproved: bool,
    /// The limits that it is declared to exceed, at the buses that applied it.
    pub exceeded: usize,
    /// The devices that it left out, at the buses that applied it.
    pub left_out: usize,
    /// The limits that those may break, if they do not do what is expected of them.
    pub exposed: usize,
    /// The buses that voted on a provisional forecast. Those whose real one still came in time did not apply that vote.
    pub provisional: usize,
    /// The buses that reported it as in doubt.
    pub in_doubt: usize,
    /// The buses that applied it after the deadline, and were no buffers.
    pub late_applies: usize,
    /// The longest that a bus went from its release until it applied this session.
    pub changeover_s: f64,
    /// The fastest time scale at which any bus solved it, if that was faster than usual.
    #[serde(skip)]
    pub time_scale: Option<u32>,
    /// Why it failed, in the centre's words if it had any.
    pub reason: Option<String>,
}

pub(crate) struct OutcomeCounter<'a> {
    case: &'a Case,
    min_delay: Duration,
    period: Duration,
    /// By session and tree.
    rows: BTreeMap<(Session, usize), Row>,
    buses: Vec<Bus>,
}

#[derive(Default)]
struct Row {
    outcome: Outcome,
    is_heard: bool,
    committed: bool,
    voters: usize,
    /// By the tree's own index. Empty until the first bus releases.
    buses: Vec<ByDeadline>,
    /// When each bus applied it that did so after the deadline.
    late_s: BTreeMap<usize, f64>,
}

/// How far a bus has come with a commit by its deadline.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ByDeadline {
    Nothing,
    Released,
    Applied,
}

impl Row {
    fn note(&mut self, tree: &Tree, bus: usize, reached: ByDeadline) {
        self.buses.resize(tree.buses.len(), ByDeadline::Nothing);
        let own = &mut self.buses[bus - tree.buses.start];
        *own = reached.max(*own);
    }

    fn has_reached(&self, tree: &Tree, bus: usize, least: ByDeadline) -> bool {
        self.buses.get(bus - tree.buses.start) >= Some(&least)
    }
}

/// Enough to count each bus once in each session.
#[derive(Clone, Default)]
struct Bus {
    voted: Session,
    voted_provisionally: Session,
    applied: Session,
    ordered: Session,
    doubted: Session,
    released_at: Option<Instant>,
}

impl<'a> OutcomeCounter<'a> {
    pub fn new(case: &'a Case, options: &Options) -> Self {
        let (min_delay, period) = (options.min_delay(), options.period);
        let buses = vec![Bus::default(); case.sites().len()];
        Self { case, min_delay, period, rows: BTreeMap::new(), buses }
    }

    pub fn count(&mut self, entry: &Entry) {
        let tree = || self.case.network().tree_of(entry.bus);
        let bus = &mut self.buses[entry.bus];
        match entry.what {
            HostEvent::Report(ref event) => self.count_report(entry.at, entry.bus, event),
            HostEvent::Told(Order::Apply { session, ref setpoints, .. }) if bus.ordered < session => {
                bus.ordered = session;
                let row = self.rows.entry((session, tree())).or_default();
                let devices = self.case.sites()[entry.bus].devices.iter();
                let connections = devices.filter(|device| device.is_connection()).count();
                let untold = setpoints.iter().filter(|setpoint| setpoint.is_none()).count();
                row.outcome.left_out += untold.saturating_sub(connections);
            }
            HostEvent::SpedUp(session, time_scale) => {
                let row = self.rows.entry((session, tree())).or_default();
                row.outcome.time_scale = row.outcome.time_scale.max(Some(time_scale));
            }
            _ => {}
        }
    }

    /// The outcome of one session, in each tree. The `counter` knows the devices that it left out.
    pub fn outcomes(&self, session: Session, counter: &ServedCounter) -> impl Iterator<Item = Outcome> {
        self.case.network().trees().iter().enumerate().map(move |(index, tree)| {
            let source = tree.source;
            let Some(row) = self.rows.get(&(session, index)).filter(|row| row.is_heard || row.committed)
            else {
                return Outcome { source, session, ..Outcome::default() };
            };
            let is_awaited = |&bus: &usize| {
                let is_left_out = |device| counter.is_left_out(session, device);
                let has_released = |bus| row.has_reached(tree, bus, ByDeadline::Released);
                !row.has_reached(tree, bus, ByDeadline::Applied)
                    && !is_buffer(self.case.network(), bus, is_left_out, has_released)
            };
            let late_s =
                Vec::from_iter(tree.buses.clone().filter(is_awaited).map(|bus| row.late_s.get(&bus)));
            let late_applies = late_s.iter().flatten().count();
            let last_s =
                late_s.iter().flatten().copied().chain(&row.outcome.applied_s).copied().reduce(f64::max);
            let applied_s = last_s.filter(|_| late_applies == late_s.len());
            let floor_s = self.min_delay.as_secs_f64() * tree.diameter as f64;
            let outcome = match (row.committed, applied_s, late_applies) {
                (false, ..) => Verdict::Failed,
                (true, Some(_), 0) => Verdict::Applied,
                (true, ..) => Verdict::Late,
            };
            let floors = applied_s.filter(|_| floor_s > 0.0).map(|applied_s| applied_s / floor_s);
            let reason = row.outcome.reason.clone().filter(|_| !row.committed);
            Outcome {
                source,
                session,
                outcome,
                applied_s,
                late_applies,
                floors,
                reason,
                ..row.outcome.clone()
            }
        })
    }

    fn count_report(&mut self, at: Instant, index: usize, event: &Event) {
        let tree_index = self.case.network().tree_of(index);
        let (tree, bus) = (&self.case.network().trees()[tree_index], &mut self.buses[index]);
        let row = self.rows.entry((event.session, tree_index)).or_default();
        let issued = Instant::default() + self.period * event.session.0.saturating_sub(1);
        let (age, outcome) = (at - issued, &mut row.outcome);
        let is_first =
            |newest: &mut Session| std::mem::replace(newest, event.session.max(*newest)) < event.session;
        row.committed |= matches!(event.kind, EventKind::Decide | EventKind::Release | EventKind::Apply);
        let is_decision =
            event.kind == EventKind::Converged && (event.gap_share.is_some() || event.is_unproved);
        if is_decision && !row.committed {
            outcome.decided_s = Some(age.as_secs_f64());
            outcome.gap_percent = event.gap_share.map(|share| 100.0 * share);
        }
        outcome.unproved |= event.is_unproved && event.kind != EventKind::Converged;
        outcome.provisional += usize::from(event.is_provisional && is_first(&mut bus.voted_provisionally));
        match event.kind {
            EventKind::Forecast => row.is_heard = true,
            EventKind::Converged if is_first(&mut bus.voted) => {
                row.voters += 1;
                outcome.voted_s = (row.voters == tree.buses.len()).then_some(age.as_secs_f64());
            }
            EventKind::Release => {
                bus.released_at.get_or_insert(at);
                if age <= DEADLINE {
                    row.note(tree, index, ByDeadline::Released);
                }
            }
            EventKind::Apply => {
                let changeover = bus.released_at.take().map_or(Duration::ZERO, |released| at - released);
                outcome.changeover_s = outcome.changeover_s.max(changeover.as_secs_f64());
                if is_first(&mut bus.applied) {
                    outcome.exceeded += event.exceeded.len();
                    outcome.exposed += event.exposed.len();
                    if age <= DEADLINE {
                        outcome.applied_s = Some(age.as_secs_f64());
                        row.note(tree, index, ByDeadline::Applied);
                    } else {
                        row.late_s.insert(index, age.as_secs_f64());
                    }
                }
            }
            EventKind::InDoubt => outcome.in_doubt += usize::from(is_first(&mut bus.doubted)),
            EventKind::Failed if outcome.reason.is_none() || index == tree.centre => {
                outcome.reason.clone_from(&event.reason);
            }
            _ => {}
        }
    }
}
