//! Why a session's last votes and its last bus were last, as far as a record shows that.

use super::course::{Course, Phase};
use super::{Facts, Usage};
use crate::{Hit, Outage};
use feederwide_grid::Tree;
use feederwide_model::BusId;
use serde::Serialize;

/// A device that went or came this long before a forecast may still be changing its bus's problem.
const NOTICE_S: f64 = 60.0;
/// A machine is busy if it ran, queued or synced for this share of the time that it lost...
const BUSY_SHARE: f64 = 0.5;
/// ...and for this many times as much of it as the average host.
const BUSIER: f64 = 2.0;

/// Why the chain of votes that ended in a decision lost the most time where it did.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each has its words")]
pub enum LateVote {
    #[strum(to_string = "a fault at or beside the bus")]
    Fault,
    #[strum(to_string = "a controller elsewhere in the tree went down or came back")]
    Takeover,
    #[strum(to_string = "a late forecast")]
    Forecast,
    #[strum(to_string = "a busy or slow machine")]
    Machine,
    #[strum(to_string = "more work: the bus had to vote again")]
    Revote,
    #[strum(to_string = "waiting for neighbours before a first vote")]
    Waiting,
    #[strum(to_string = "a vote was slow to come from another machine, or to be merged")]
    Link,
}

/// Why the last bus to apply a session was last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "each has its words")]
pub enum LateApply {
    #[strum(to_string = "a fault at or beside the bus")]
    Fault,
    #[strum(to_string = "a busy or slow machine")]
    Machine,
    #[strum(to_string = "waiting for the commit to come")]
    Commit,
    #[strum(to_string = "waiting for devices and neighbours to release")]
    Changeover,
}

pub(super) struct Inquest<'a> {
    pub facts: &'a Facts<'a>,
    pub tree: &'a Tree,
    pub course: &'a Course,
    pub issued_s: f64,
    /// With the seconds that it covers.
    pub mean_usage: Option<(Usage, f64)>,
}

impl Inquest<'_> {
    /// Goes out from the centre, always to the neighbour whose committed vote came last. Returns the bus on that path whose
    /// own came longest after that one's, or at the end of the path after the forecast's issue, and how long.
    pub fn late_voter(&self) -> Option<(BusId, f64, LateVote)> {
        let (network, mut path) = (self.facts.network, Vec::new());
        let (mut inner, mut next) =
            (None, Some(self.tree.centre).zip(self.time_s(self.tree.centre, Phase::Vote)));
        while let Some((bus, voted_s)) = next {
            let outer =
                network.links(bus).iter().map(|&(other, _)| other).filter(|&other| Some(other) != inner);
            let voted = outer.filter_map(|other| Some((other, self.time_s(other, Phase::Vote)?)));
            (inner, next) = (Some(bus), voted.max_by(|a, b| a.1.total_cmp(&b.1)));
            path.push((
                bus,
                next.map(|(outer, _)| outer),
                next.map_or(self.issued_s, |(_, time_s)| time_s),
                voted_s,
            ));
        }
        let (bus, outer, from_s, until_s) =
            path.into_iter().max_by(|a, b| (a.3 - a.2).total_cmp(&(b.3 - b.2)))?;
        let is_after = |phase, time_s: f64| self.time_s(bus, phase).is_some_and(|own_s| own_s > time_s);
        let crosses = outer.is_some_and(|outer| self.facts.host_of[outer] != self.facts.host_of[bus]);
        let first_s = self.time_s(bus, Phase::FirstVote).unwrap_or(until_s);
        let cause = match () {
            _ if self.has_fault(bus, until_s) => LateVote::Fault,
            _ if self.has_takeover(from_s, until_s) => LateVote::Takeover,
            _ if is_after(Phase::Forecast, from_s.midpoint(until_s)) => LateVote::Forecast,
            _ if self.is_busy(bus, from_s, until_s) => LateVote::Machine,
            _ if crosses && (first_s <= from_s || first_s >= until_s) => LateVote::Link,
            _ if first_s < until_s => LateVote::Revote,
            _ => LateVote::Waiting,
        };
        Some((network.sites()[bus].bus, until_s - from_s, cause))
    }

    /// If nine tenths of the hosts had applied the session after `most_s`.
    pub fn last_to_apply(&self, most_s: f64) -> Option<(BusId, LateApply)> {
        let applied = self.tree.buses.clone().filter_map(|bus| Some((bus, self.time_s(bus, Phase::Apply)?)));
        let (bus, until_s) = applied.max_by(|a, b| a.1.total_cmp(&b.1))?;
        let decided_s = self.course.decided_s.unwrap_or(self.issued_s + most_s);
        let released_s = self.time_s(bus, Phase::Release).unwrap_or(until_s);
        let cause = match () {
            _ if self.has_fault(bus, until_s) => LateApply::Fault,
            _ if self.is_busy(bus, decided_s, until_s) => LateApply::Machine,
            _ if released_s - decided_s > until_s - released_s => LateApply::Commit,
            _ => LateApply::Changeover,
        };
        Some((self.facts.network.sites()[bus].bus, cause))
    }

    fn time_s(&self, bus: usize, phase: Phase) -> Option<f64> {
        self.course.time_s(bus - self.tree.buses.start, phase, self.issued_s)
    }

    /// A device that is out of reach throughout is no fault of this session.
    fn has_fault(&self, bus: usize, until_s: f64) -> bool {
        let Facts { network, allowances, courses, .. } = self.facts;
        let is_recent = |time_s: &f64| (self.issued_s - NOTICE_S..=until_s).contains(time_s);
        let bears = |outage: &Outage| {
            let lasts = outage.from_s <= until_s && outage.until_s.is_none_or(|end_s| end_s > self.issued_s);
            let changes = outage.until_s.iter().chain([&outage.from_s]).any(is_recent);
            changes || (lasts && (outage.hit != Hit::Device || outage.device.is_none()))
        };
        network.links(bus).iter().map(|&(other, _)| other).chain([bus]).any(|near| {
            let known =
                allowances.fault_times.as_ref().and_then(|all| all.by_bus.get(&network.sites()[near].bus));
            known.into_iter().flatten().any(bears)
                || courses.outages_s.get(&near).into_iter().flatten().any(is_recent)
        })
    }

    fn has_takeover(&self, from_s: f64, until_s: f64) -> bool {
        let mut all_s =
            self.facts.courses.outages_s.range(self.tree.buses.clone()).flat_map(|(_, own_s)| own_s);
        all_s.any(|time_s| (from_s..=until_s).contains(time_s))
    }

    fn is_busy(&self, bus: usize, from_s: f64, until_s: f64) -> bool {
        let own =
            self.facts.usages.of(self.facts.host_of[bus], from_s, until_s).filter(|_| self.facts.knows_hosts);
        own.zip(self.mean_usage).is_some_and(|(own, (mean, span_s))| {
            own.busy_s() > (until_s - from_s) * BUSY_SHARE.max(BUSIER * mean.busy_s() / span_s).min(0.9)
        })
    }
}
