//! When each bus passed each phase of each session.

use crate::{EventRow, Kind, Row, VotesRow};
use feederwide_grid::Network;
use feederwide_model::Session;
use feederwide_model::tolerance::DEADLINE;
use std::collections::BTreeMap;

#[derive(Clone, Copy)]
pub(super) enum Phase {
    Forecast,
    FirstVote,
    /// The one that is part of the commit.
    Vote,
    Release,
    Apply,
}

impl Phase {
    pub const COUNT: usize = 5;
    pub const ALL: [Self; Self::COUNT] =
        [Self::Forecast, Self::FirstVote, Self::Vote, Self::Release, Self::Apply];
}

/// One tree's session.
#[derive(Default)]
pub(super) struct Course {
    /// The time of its first row.
    origin_s: f64,
    /// By the tree's own index: when each phase first ended after that, or NaN.
    after_s: Vec<[f32; Phase::COUNT]>,
    pub decided_s: Option<f64>,
    /// The centre's reason, or else the first.
    pub failure: Option<String>,
    pub marks: usize,
    pub votes: Option<VotesRow>,
}

impl Course {
    /// If that was by the deadline, or within twice the time that the decision took.
    pub fn time_s(&self, nth_bus: usize, phase: Phase, issued_s: f64) -> Option<f64> {
        let time_s = self.origin_s + f64::from(self.after_s.get(nth_bus)?[phase as usize]);
        let most_s =
            DEADLINE.as_secs_f64().max(self.decided_s.map_or(0.0, |time_s| 2.0 * (time_s - issued_s)));
        (time_s - issued_s <= most_s).then_some(time_s)
    }
}

pub(super) struct Courses<'a> {
    network: &'a Network,
    /// By the tree's place in the network.
    sessions: BTreeMap<(usize, Session), Course>,
    /// By bus: when its controller went down or came back.
    pub outages_s: BTreeMap<usize, Vec<f64>>,
}

impl<'a> Courses<'a> {
    pub fn new(network: &'a Network) -> Self {
        Self { network, sessions: BTreeMap::new(), outages_s: BTreeMap::new() }
    }

    pub fn of(&self, tree: usize, session: Session) -> Option<&Course> {
        self.sessions.get(&(tree, session))
    }

    /// A row that is not of the network counts for nothing.
    pub fn see(&mut self, row: Row) {
        let network = self.network;
        match row {
            Row::Event(row) if let Some(bus) = network.bus_index(row.bus) => self.see_event(bus, row),
            Row::Exposed(row) if let Some(bus) = network.bus_index(row.violation.bus) => {
                self.course(bus, row.session).marks += 1
            }
            Row::Votes(row) if let Some(bus) = network.bus_index(row.source) => {
                self.course(bus, row.session).votes = Some(row)
            }
            _ => {}
        }
    }

    fn see_event(&mut self, bus: usize, row: EventRow) {
        let Some(session) = row.session else {
            return self.outages_s.entry(bus).or_default().push(row.time_s);
        };
        let tree = &self.network.trees()[self.network.tree_of(bus)];
        let course = self.course(bus, session);
        if course.after_s.is_empty() {
            (course.origin_s, course.after_s) =
                (row.time_s, vec![[f32::NAN; Phase::COUNT]; tree.buses.len()]);
        }
        let phases: &[Phase] = match row.kind {
            Kind::Forecast => &[Phase::Forecast],
            Kind::Converged if row.candidate.is_some() => &[Phase::FirstVote, Phase::Vote],
            Kind::Converged => &[Phase::FirstVote],
            Kind::Release => &[Phase::Release],
            Kind::Apply => &[Phase::Apply],
            Kind::Decide => {
                course.decided_s = Some(course.decided_s.unwrap_or(row.time_s).min(row.time_s));
                &[]
            }
            Kind::Failed if course.failure.is_none() || bus == tree.centre => {
                course.failure = row.reason;
                &[]
            }
            _ => &[],
        };
        for &phase in phases {
            let first_s = &mut course.after_s[bus - tree.buses.start][phase as usize];
            *first_s = first_s.min((row.time_s - course.origin_s) as f32);
        }
    }

    fn course(&mut self, bus: usize, session: Session) -> &mut Course {
        self.sessions.entry((self.network.tree_of(bus), session)).or_default()
    }
}
