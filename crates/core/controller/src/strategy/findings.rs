//! Which finding calls for which remedy, and how long it must last first.
//!
//! | finding | who acts | remedy |
//! | --- | --- | --- |
//! | a limit fails for the ranges | the branch that it came from | declares a [shortfall](feederwide_model::Approach::shortfall) |
//! | the ranges leave a region | the branch that is cramped | [widens](feederwide_certificate::Tactics::widening) its regions |
//! | no lower bound, or a gap | an unbalanced tree | tries its next [way](super::bounds) to a bound |
//! | a limit or a region, with margins or best effort | the same | the same, since the ways differ in their regions |
//! | inexact, with room | the tree | stops insisting on room |

use super::branches::ANSWERING;
use super::timetable::INSISTING;
use super::{Situation, Strategy, gains_by_narrow_regions};
use crate::voting::Failing;
use feederwide_certificate::{Finding, Obstacle};
use feederwide_model::{Advice, Instant, Port, RoomPrice};
use std::fmt;
use std::time::Duration;

/// A gap usually closes as the iterate settles, so it must last this many times as long as a missing bound.
const GAP_PATIENCE: u32 = 2;
/// A session keeps only its first so many changes.
const MOST_CHANGES: usize = 16;

/// A remedy that this bus has called for.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Change {
    age: Duration,
    remedy: &'static str,
    /// None for a guess that has left no solution.
    reason: Option<Obstacle>,
}

impl fmt::Display for Change {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "after {:.1} s it {}: ", self.age.as_secs_f64(), self.remedy)?;
        match self.reason {
            Some(obstacle) => obstacle.fmt(out),
            None => out.write_str("it had found no solution"),
        }
    }
}

impl Strategy {
    /// Takes what the last attempt to vote has found.
    pub fn set_failing(
        &mut self,
        Failing { finding, has_ranges }: Failing,
        situation: Situation,
        now: Instant,
    ) {
        // Nothing would come back in time in a deep tree, nor reach beyond a host of release 0.4.0.
        let answer = self.time.answering().filter(|_| self.takes_advice && !self.time.is_deep);
        let may_be_for_width = gains_by_narrow_regions(situation.site) || self.bounds.way().1.narrows_regions;
        let of_cost = answer.and_then(|answer| match finding {
            Some(Finding::NoLowerBound(_)) => Some(answer),
            Some(Finding::Gap(_)) => Some(answer * GAP_PATIENCE),
            // Regions of either width can stop the votes before they reach the centre, so any bus may then move on.
            Some(Finding::Limit { .. } | Finding::RegionLeft { .. } | Finding::Unsettled(_))
                if may_be_for_width =>
            {
                Some(answer * GAP_PATIENCE)
            }
            _ => None,
        });
        self.bounds.ladder.follow(of_cost.filter(|_| situation.site.wiring.is_some()), now);

        let is_inexact =
            matches!(finding, Some(Finding::Inexact { .. })) && self.room_price() == RoomPrice::Insistent;
        // That must last as long in the solver's time.
        let insisting = (INSISTING / situation.time_scale).max(self.time.answering().unwrap_or_default());
        let of_inexact = self.time.settling().filter(|_| is_inexact).map(|time| time.max(insisting));
        self.room.follow(of_inexact.filter(|_| has_ranges), now);

        self.obstacle = finding.as_ref().and_then(|finding| finding.proved().err());
        let (short, cramped) = match finding {
            Some(Finding::Limit { for_ranges, .. }) => (for_ranges, Vec::new()),
            Some(Finding::RegionLeft { cramped }) if self.takes_advice => (Vec::new(), cramped),
            _ => Default::default(),
        };
        self.shortfall.set_failing(short, now);
        self.widening.set_failing(cramped, now + ANSWERING);
    }

    /// When it next acts on that.
    pub fn advice_due(&self) -> Option<Instant> {
        let all = [self.shortfall.due(), self.widening.due(), self.room.due(), self.bounds.ladder.due()];
        all.into_iter().flatten().min()
    }

    /// Does so in an open session. Returns whether its approach or its advice has changed.
    pub fn advise_if_due(&mut self, now: Instant) -> bool {
        if self.advice_due().is_none_or(|due| due > now) {
            return false;
        }
        let taken = [
            self.shortfall.step_if_due(now).then_some("has a branch declare more"),
            self.widening.step_if_due(now).then_some("has a branch widen its regions"),
            self.room.climb_if_due(now).then_some("stops insisting on room"),
            self.bounds.ladder.climb_if_due(now).then(|| self.bounds.way().0),
        ];
        taken.into_iter().flatten().for_each(|remedy| self.note(remedy, self.obstacle, now));
        true
    }

    pub(super) fn note(&mut self, remedy: &'static str, reason: Option<Obstacle>, now: Instant) {
        if self.changes.len() < MOST_CHANGES {
            self.changes.push(Change { age: self.time.age(now), remedy, reason });
        }
    }

    /// What this bus has called for in its session, and why.
    pub fn changes(&self) -> &[Change] {
        &self.changes
    }

    /// Takes the `advice` of the neighbour on `port`. Returns whether the iterate that came with it is for the same problem.
    pub fn hear(&mut self, port: Port, advice: Advice) -> bool {
        self.shortfall.hear(port, advice.shortfall);
        self.widening.hear(port, advice.widening);
        self.room.hear(advice.room_cuts);
        self.bounds.ladder.hear(advice.bound_tries);
        self.attempt.hear(advice.restarts) || !self.takes_advice
    }

    /// Its own advice for that neighbour.
    pub fn advice(&self, port: Port) -> Advice {
        Advice {
            shortfall: self.shortfall.steps(Some(port)),
            widening: self.widening.steps(Some(port)),
            room_cuts: self.room.step,
            bound_tries: self.bounds.ladder.step,
            restarts: self.attempt.restarts,
            ..Advice::default()
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{BusId, Site};

    #[test]
    fn a_deep_tree_that_has_not_proved_its_cost_tells_of_the_next_way_beforehand_and_keeps_that() {
        let (site, start) = (Site::new(BusId(1)), Instant::default());
        let situation = Situation { site: &site, has_ranges: false, names_ranges: false, time_scale: 1 };
        let mut centre = Strategy { takes_advice: true, ..Strategy::new(start) };
        (centre.time.is_deep, centre.time.crossing) = (true, Some(Duration::from_secs(20)));
        let mut other = centre.clone();
        let safe =
            feederwide_certificate::Certificate { cost: 1.0, bound: f64::NEG_INFINITY, gap_share: 1.0 };
        let mut way_after = |finding: Finding| {
            let is_proved = finding.proved().is_ok();
            centre.set_failing(Failing { finding: Some(finding), has_ranges: false }, situation, start);
            centre.begin_rehearsal();
            other.hear(0, centre.advice(0));
            [&mut centre, &mut other].map(|own| {
                own.begin_session(is_proved, false, start);
                own.advice(0).bound_tries
            })
        };
        assert_eq!(way_after(Finding::Gap(safe)), [1; 2]);
        assert_eq!([(); 10].map(|()| way_after(Finding::Proved(safe))), [[1; 2]; 10]);
        assert_eq!(way_after(Finding::Unsettled(Obstacle::Residual)), [1; 2]);
        assert_eq!([(); 2].map(|()| way_after(Finding::NoLowerBound(safe))), [[2; 2], [0; 2]]);
    }

    #[test]
    fn a_dear_guess_goes_only_once_the_cost_is_found_wanting() {
        let (site, start) = (Site::new(BusId(1)), Instant::default());
        let mut strategy = Strategy { takes_advice: true, ..Strategy::new(start) };
        let before = strategy.strained_premium();
        strategy.hear(0, Advice { bound_tries: 1, ..Advice::default() });
        let advised = strategy.strained_premium();
        strategy.begin_session(true, false, start);
        assert_eq!([before, advised, strategy.strained_premium()], [-100.0, -1.0, -100.0]);
        assert!(
            !strategy.tactics(&site).narrows_regions,
            "a site without priced limits gains nothing by that"
        );
    }

    #[test]
    fn a_region_that_stays_too_narrow_widens_only_its_branch_also_in_the_next_session() {
        let (site, start) = (Site::new(BusId(1)), Instant::default());
        let situation = Situation { site: &site, has_ranges: true, names_ranges: true, time_scale: 1 };
        let mut strategy = Strategy { takes_advice: true, ..Strategy::new(start) };
        let finding = Some(Finding::RegionLeft { cramped: vec![Some(1)] });
        strategy.set_failing(Failing { finding, has_ranges: true }, situation, start);
        assert!(!strategy.advise_if_due(start + ANSWERING / 2) && strategy.advise_if_due(start + ANSWERING));
        let logged = strategy.changes()[0].to_string();
        assert!(
            logged.starts_with("after 1.5 s it has a branch widen its regions: what the devices"),
            "{logged}"
        );

        let widenings = |strategy: &Strategy| [0, 1].map(|port| strategy.advice(port).widening);
        let mut failed = strategy.clone();
        strategy.begin_session(true, false, start);
        failed.begin_session(false, false, start);
        assert_eq!([widenings(&strategy), widenings(&failed)], [[0, 1], [0, 0]]);
    }
}
