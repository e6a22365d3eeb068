//! Where the time of a record's sessions went: a row for each tree and session, and [`tables()`] that sum those up.
//!
//! A host has finished a phase when the last of its home buses has. One that comes only after the deadline, as at
//! a dark site, counts for nothing, unless the decision itself was late.
//! Where the record names no machines, each bus counts as one.

mod causes;
mod course;
mod tables;
mod usage;

pub use causes::{LateApply, LateVote};
pub use tables::{Table, tables};
pub use usage::{Usage, write_usage};

pub(crate) use usage::USAGE;

use crate::files::{as_issued, read_homes, read_rows};
use crate::{Allowances, ServedCounter};
use causes::Inquest;
use course::{Course, Courses, Phase};
use feederwide_grid::statistics::percentile;
use feederwide_grid::{Case, InputError, Network, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{BusId, HostId, Session};
use rayon::prelude::*;
use serde::Serialize;
use std::collections::BTreeMap;
use std::path::Path;
use usage::Usages;

/// One tree's session. Times are in seconds from the issue of its forecast, and are absent for what never happened.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
#[expect(missing_docs, reason = "docs/study/timing.md describes each column")]
pub struct TimingRow {
    pub source: BusId,
    pub buses: usize,
    pub hosts: usize,
    pub session: Session,
    pub absent_hosts: Option<usize>,
    pub slow_hops: usize,
    pub limit_s: f64,
    pub decided_s: Option<f64>,
    pub forecast_half_s: Option<f64>,
    pub forecast_90_s: Option<f64>,
    pub forecast_last_s: Option<f64>,
    pub first_vote_half_s: Option<f64>,
    pub first_vote_90_s: Option<f64>,
    pub first_vote_last_s: Option<f64>,
    pub vote_half_s: Option<f64>,
    pub vote_90_s: Option<f64>,
    pub vote_last_s: Option<f64>,
    pub release_half_s: Option<f64>,
    pub release_90_s: Option<f64>,
    pub release_last_s: Option<f64>,
    pub apply_half_s: Option<f64>,
    pub apply_90_s: Option<f64>,
    pub apply_last_s: Option<f64>,
    pub told_half_s: Option<f64>,
    pub told_999_s: Option<f64>,
    pub reachable: u64,
    pub served: u64,
    pub marks: usize,
    pub mean_votes: Option<f64>,
    pub most_votes: Option<u32>,
    pub for_forecast_percent: Option<f64>,
    pub for_solving_percent: Option<f64>,
    pub for_votes_percent: Option<f64>,
    pub for_commit_percent: Option<f64>,
    pub for_changeover_percent: Option<f64>,
    pub computing_percent: Option<f64>,
    pub kernel_percent: Option<f64>,
    pub queueing_percent: Option<f64>,
    pub disk_percent: Option<f64>,
    pub syncs: Option<f64>,
    pub late_voter: Option<BusId>,
    pub late_voter_lost_s: Option<f64>,
    pub late_voter_cause: Option<LateVote>,
    pub last_bus: Option<BusId>,
    pub last_bus_cause: Option<LateApply>,
    pub failure: Option<String>,
}

/// The rows of the record in a folder, by tree and then by session.
pub fn timing_in(case: &Case, folder: &Path, allowances: &Allowances) -> Result<Vec<TimingRow>, InputError> {
    let case = &*as_issued(case, folder)?;
    let network = case.network();
    let (mut courses, mut devices) = (Courses::new(network), ServedCounter::new(network));
    read_rows(folder, |row| {
        devices.see(&row);
        courses.see(row);
        Ok(())
    })?;
    let (homes, usages) = (read_homes(folder)?, Usages::read(folder)?);
    let host_of = |(bus, site): (usize, &feederwide_model::Site)| {
        homes.get(&site.bus).copied().unwrap_or(HostId(bus as u32))
    };
    let host_of = Vec::from_iter(network.sites().iter().enumerate().map(host_of));
    let facts =
        Facts { network, allowances, host_of, knows_hosts: !homes.is_empty(), usages, courses, devices };
    let trees = 0..network.trees().len();
    let all = Vec::from_iter(trees.flat_map(|tree| case.sessions().map(move |session| (tree, session))));
    Ok(all.into_par_iter().map(|(tree, session)| facts.row(tree, session)).collect())
}

struct Facts<'a> {
    network: &'a Network,
    allowances: &'a Allowances,
    /// By the bus's index.
    host_of: Vec<HostId>,
    knows_hosts: bool,
    usages: Usages,
    courses: Courses<'a>,
    devices: ServedCounter<'a>,
}

/// When each host finished each phase, if it did.
type Finishes = BTreeMap<HostId, [Option<f64>; Phase::COUNT]>;

impl Facts<'_> {
    fn row(&self, place: usize, session: Session) -> TimingRow {
        let (tree, unheard) = (&self.network.trees()[place], Course::default());
        let course = self.courses.of(place, session).unwrap_or(&unheard);
        let (issued_s, served, told_s) = self.devices.told(place, session, self.allowances);
        let finishes = self.finishes(tree, course, issued_s);
        let [forecast, first_vote, vote, release, apply] = Phase::ALL.map(|phase| {
            let all = finishes.values().filter_map(|own| own[phase as usize]);
            [50, 90, 100].map(|percent| Some(percentile(all.clone(), percent)).filter(|s| s.is_finite()))
        });
        let decided_s = course.decided_s.map(|time_s| time_s - issued_s);
        let told = |per_mille: usize| {
            let time_s = told_s.get((per_mille * told_s.len()).div_ceil(1000).checked_sub(1)?);
            time_s.copied().filter(|time_s| time_s.is_finite())
        };
        let (slow_hops, delay_s) = self.slow_hops(tree);
        let span_s = apply[1].unwrap_or(DEADLINE.as_secs_f64()).max(1e-6);
        let waits = decided_s.and_then(|decided_s| waits_percent(&finishes, decided_s, span_s));
        let used =
            self.usages.mean(|host| !self.knows_hosts || finishes.contains_key(&host), issued_s, span_s);
        let percent = |part: fn(&Usage) -> f64| used.map(|used| 100.0 * part(&used) / span_s);
        let inquest =
            Inquest { facts: self, tree, course, issued_s, mean_usage: used.map(|used| (used, span_s)) };
        let (late_voter, last) =
            (inquest.late_voter(), apply[1].and_then(|most_s| inquest.last_to_apply(most_s)));
        TimingRow {
            source: tree.source,
            buses: tree.buses.len(),
            hosts: finishes.len(),
            session,
            absent_hosts: decided_s
                .map(|_| finishes.values().filter(|own| own[Phase::Apply as usize].is_none()).count()),
            slow_hops,
            limit_s: slow_hops as f64 * delay_s,
            decided_s,
            forecast_half_s: forecast[0],
            forecast_90_s: forecast[1],
            forecast_last_s: forecast[2],
            first_vote_half_s: first_vote[0],
            first_vote_90_s: first_vote[1],
            first_vote_last_s: first_vote[2],
            vote_half_s: vote[0],
            vote_90_s: vote[1],
            vote_last_s: vote[2],
            release_half_s: release[0],
            release_90_s: release[1],
            release_last_s: release[2],
            apply_half_s: apply[0],
            apply_90_s: apply[1],
            apply_last_s: apply[2],
            told_half_s: told(500),
            told_999_s: told(999),
            reachable: served.reachable,
            served: served.served,
            marks: course.marks,
            mean_votes: course.votes.map(|votes| votes.all as f64 / tree.buses.len() as f64),
            most_votes: course.votes.map(|votes| votes.most),
            for_forecast_percent: waits.map(|waits| waits[0]),
            for_solving_percent: waits.map(|waits| waits[1]),
            for_votes_percent: waits.map(|waits| waits[2]),
            for_commit_percent: waits.map(|waits| waits[3]),
            for_changeover_percent: waits.map(|waits| waits[4]),
            computing_percent: percent(|used| used.user_s),
            kernel_percent: percent(|used| used.system_s),
            queueing_percent: percent(|used| used.queued_s),
            disk_percent: percent(|used| used.disk_s),
            syncs: used.map(|used| used.syncs),
            late_voter: late_voter.map(|(bus, ..)| bus),
            late_voter_lost_s: late_voter.map(|(_, lost_s, _)| lost_s),
            late_voter_cause: late_voter.map(|(.., cause)| cause),
            last_bus: last.map(|(bus, _)| bus),
            last_bus_cause: last.map(|(_, cause)| cause),
            failure: course.failure.clone().filter(|_| decided_s.is_none()),
        }
    }

    fn finishes(&self, tree: &Tree, course: &Course, issued_s: f64) -> Finishes {
        let mut finishes = Finishes::new();
        for (nth, bus) in tree.buses.clone().enumerate() {
            let own = finishes.entry(self.host_of[bus]).or_default();
            for (finish, phase) in own.iter_mut().zip(Phase::ALL) {
                let after_s = course.time_s(nth, phase, issued_s).map(|time_s| time_s - issued_s);
                *finish = finish.iter().copied().chain(after_s).reduce(f64::max);
            }
        }
        finishes
    }

    /// The most links with a delay that lie on one path through the `tree`, and the least that this is.
    fn slow_hops(&self, tree: &Tree) -> (usize, f64) {
        let Some(delay_s) = self.allowances.machine_delay_s else {
            return (tree.diameter, self.allowances.min_delay_s);
        };
        // By bus, the most on a path from it that leads away from the source. Children come after their parents.
        let (mut heights, mut most) = (vec![0; tree.buses.len()], 0);
        for bus in tree.buses.clone().rev() {
            let Some(parent) = self.network.parent(bus) else { continue };
            let height =
                heights[bus - tree.buses.start] + usize::from(self.host_of[bus] != self.host_of[parent]);
            let of_parent = &mut heights[parent - tree.buses.start];
            (most, *of_parent) = (most.max(*of_parent + height), height.max(*of_parent));
        }
        (most, delay_s)
    }
}

/// How much of the first `span_s` passed, on the average host that applied the session, until it had the forecast, until its
/// vote, until the decision, until it released, and until it applied.
fn waits_percent(finishes: &Finishes, decided_s: f64, span_s: f64) -> Option<[f64; 5]> {
    let (mut sums_s, mut hosts) = ([0.0; 5], 0.0);
    for &[forecast, _, vote, release, apply] in
        finishes.values().filter(|own| own[Phase::Apply as usize].is_some())
    {
        let mut since_s = 0.0;
        for (sum_s, until_s) in sums_s.iter_mut().zip([forecast, vote, Some(decided_s), release, apply]) {
            let until_s = until_s.unwrap_or(since_s).clamp(since_s, span_s);
            *sum_s += until_s - std::mem::replace(&mut since_s, until_s);
        }
        hosts += 1.0;
    }
    (hosts > 0.0).then(|| sums_s.map(|sum_s| 100.0 * sum_s / (hosts * span_s)))
}
