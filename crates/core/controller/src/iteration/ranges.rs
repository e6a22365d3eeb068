//! How the iteration makes room for the ranges of the devices that are left out, and when it gives that up.

use super::Iteration;
use crate::devices::LeftOut;
use crate::pace::Urgency;
use crate::voting::{Failing, Known, RangeBasis};
use feederwide_certificate::LATE;
use feederwide_model::{
    Declaration, Device, InjectionRange, Instant, Limit, Port, Power, Reach, Site, Spread,
};
use std::time::Duration;

/// What the proof needs beyond the linear circuit's room is only estimated, and costs some of the 1%. So a session that stays
/// open tries each of these multiples of the estimate from its age on. After [`LATE`] it keeps only cheap room.
/// Each change unsettles an unbalanced iterate, so that keeps the first, and declares its [shortfall](super::shortfall).
const CAUTIONS: [(Duration, f64); 6] = [
    (Duration::ZERO, 1.0),
    (Duration::from_secs(5), 1.0),
    (INSISTING, 1.5),
    (LATE, 2.0),
    (Duration::from_secs(22), 3.0),
    (RANGE_PATIENCE, 1.0),
];
/// Until this age, a tree that has time for a second try gives up no room on a guess that its cost cannot be proved.
const INSISTING: Duration = Duration::from_secs(10);
/// That ends sooner if the relaxation has been [inexact](super::inexact) for as long in the solver's time, and at least for this long.
const LEAST_INSISTING: Duration = Duration::from_secs(2);
/// From this age on, each limit that nearly binds declares the greatest shortfall, in place of caution. Best effort assumes its devices instead.
pub(crate) const RANGE_PATIENCE: Duration = Duration::from_secs(35);
/// A tree that news has crossed less often by then may only be slow, and would not come to rest again.
const CROSSINGS_FOR_CAUTION: u32 = 12;

/// With best effort, an unbalanced bus that the ranges move farther than this assumes its own devices for the rest of the session,
/// once it is exposed or has tried for 5 s.
const WIDEST_PU: f64 = 0.12;
/// The same for the magnitude of an exposed balanced bus.
const WIDEST_BALANCED_PU: f32 = 0.22;

/// From each of the [`CAUTIONS`] on, the premium, in typical prices, below which an inverter is taken to keep the cap that its case gives it.
/// The last is about where wasting power pays, so that the cost cannot be proved.
const STRAINED_PREMIUMS: [f64; 4] = [f64::NEG_INFINITY, -20.0, -5.0, -1.0];

impl Iteration {
    /// The ranges that a vote must prove, by their devices' places.
    pub fn ranges_to_prove(&self) -> Vec<(usize, InjectionRange)> {
        let problem =
            self.problem.as_ref().filter(|_| !self.devices.is_assuming && !self.devices.are_too_wide);
        problem.map(|problem| problem.ranges()).unwrap_or_default()
    }

    /// Which of the tree's ranges a vote counts on.
    pub fn range_basis(&self) -> RangeBasis {
        let Spread { exposure, up_to_date, is_insistent, .. } = *self.solver.spread();
        // The last session's ranges may be gone. A deep tree has no time to wait for that news.
        let is_marked_by_former =
            !self.is_deep && exposure != Declaration::default() && up_to_date.contains(&0.0);
        // Those of a large tree never quite rest, so they are waited for only until the first review.
        let is_unsettled = is_insistent && self.range_reviews == 0 && self.swings.are_moving();
        let known = match self.solver.spread().is_none() {
            _ if self.spreads.awaits_comparison() || is_marked_by_former || is_unsettled => Known::Unsure,
            true => Known::Unmoved,
            false => Known::These(self.spreads.known_withdrawals()),
        };
        RangeBasis { known, made: self.spreads.withdrawn(self.devices.is_assuming) }
    }

    /// Whether the vote on `port`, which has this `basis`, is from before the ranges that its sender now tells of. This bus would
    /// be credited and marked for those, in a commit that lacks them.
    pub fn lacks_told_ranges(&self, port: Port, basis: RangeBasis) -> bool {
        let counts_on_them = !self.solver.spread().is_none() && self.spreads.has_heard_of_ranges(port);
        counts_on_them && basis.known == Known::Unmoved && !self.is_deep
    }

    /// How far the ranges may move the bus, even if the session is too late to keep room for that.
    pub fn whole_spread(&self) -> &Spread {
        self.spreads.own()
    }

    /// Sets whether the session is so late that it proves only the expected points.
    pub fn set_assuming(&mut self, site: &Site, is_assuming: bool) {
        if std::mem::replace(&mut self.devices.is_assuming, is_assuming) == is_assuming {
            return;
        }
        if self.problem.as_ref().is_some_and(|problem| !problem.left_out.is_empty()) {
            self.pose_again(site);
        }
        self.needs_step |= !self.spreads.own().is_none();
    }

    /// Takes what has failed the last attempt to vote.
    pub fn set_failing(&mut self, Failing { origins, is_inexact }: Failing, now: Instant) {
        self.shortfall.set_failing(origins);
        let crossing = self.crossing.filter(|_| is_inexact && self.solver.spread().is_insistent);
        let patience = crossing.map(|crossing| {
            (crossing * CROSSINGS_FOR_CAUTION).max(INSISTING / self.time_scale).max(LEAST_INSISTING)
        });
        self.inexact.follow(patience, now);
    }

    /// When it next acts on that.
    pub fn shortfall_due(&self, urgency: Urgency) -> Option<Instant> {
        self.shortfall
            .due()
            .into_iter()
            .chain(self.inexact.due())
            .min()
            .filter(|_| urgency == Urgency::SessionOpen)
    }

    /// Gives the solver its spread. The neighbours are told of the ranges even once those are given up, for the next session.
    pub(super) fn update_spread(&mut self, site: &Site) {
        let Some(problem) = &self.problem else { return };
        let (age, caution) = CAUTIONS[self.range_reviews];
        let has_had_time = self.has_had_time(age);
        let caution = if has_had_time && site.wiring.is_none() && self.shortfall.steps(None) == 0 {
            caution
        } else {
            CAUTIONS[0].1
        };
        let ranges = if self.devices.are_too_wide { Vec::new() } else { problem.ranges() };
        let solved = (&problem.forecast, self.solver.setpoints());
        self.spreads.update(&problem.site, solved, &ranges, caution, || self.solver.operating_point());
        if !ranges.is_empty() && self.are_ranges_too_wide(site) {
            self.devices.are_too_wide = true;
            self.pose_again(site);
            return self.update_spread(site);
        }
        for port in 0..self.peers.len() {
            self.spreads.tell_shortfall(port, self.inexact.tell(self.shortfall.steps(Some(port))));
        }
        let shortfall =
            if age < RANGE_PATIENCE { self.shortfall.steps(None) } else { Spread::MOST_SHORTFALL };
        let is_insistent =
            age < INSISTING && !self.is_deep && self.has_had_time(INSISTING) && !self.inexact.is_known();
        self.solver.set_spread(if self.devices.is_assuming {
            Spread::default()
        } else {
            Spread { is_insistent, is_hurried: has_had_time && age > LATE, shortfall, ..*self.spreads.own() }
        });
    }

    fn has_had_time(&self, age: Duration) -> bool {
        self.crossing.is_some_and(|crossing| crossing * CROSSINGS_FOR_CAUTION <= age)
    }

    fn are_ranges_too_wide(&self, site: &Site) -> bool {
        let (spread, is_exposed) =
            (self.spreads.own(), self.solver.spread().exposure != Declaration::default());
        let is_wide = match site.wiring {
            Some(_) => spread.voltage_pu > WIDEST_PU && (is_exposed || self.range_reviews > 0),
            None => {
                is_exposed
                    && spread.towards_limits[0][..2].iter().any(|swing| swing.linear > WIDEST_BALANCED_PU)
            }
        };
        site.softness.is_best_effort && is_wide
    }

    /// After a step: lets the left-out devices follow what the prices and the declared voltages say of them.
    pub(super) fn follow_prices(&mut self, site: &Site, urgency: Urgency) {
        let Some(problem) = self.problem.as_ref().filter(|problem| !problem.left_out.is_empty()) else {
            return;
        };
        let (premiums, mut has_changed) = (self.solver.device_premiums(site), false);
        if self.solver.miss().is_some() {
            let forgone = |one: &LeftOut| forgone(&site.devices[one.device], one, premiums[one.device]);
            self.solver.set_forgone(problem.left_out.iter().map(forgone).sum());
        }
        // A deep tree's prices swing for longer.
        let strained = STRAINED_PREMIUMS[self.range_reviews.min(if self.is_deep { 2 } else { 3 })];
        // A device is turned to its worst end only while there is time to turn back.
        let Spread { is_insistent, exposure, .. } = *self.solver.spread();
        for one in &problem.left_out {
            let Power { p, q } = premiums[one.device];
            let premium = (p + one.range.q_per_p * q) / self.solver.typical_price();
            if premium < strained && urgency == Urgency::SessionOpen {
                has_changed |= self.devices.expect_case_cap(&site.devices[one.device], one);
            }
            if self.solver.miss().is_some() {
                has_changed |= self.devices.turn_back(one)
                    | (urgency == Urgency::SessionOpen && self.devices.take_in(one));
            } else if is_insistent && exposure.of(Limit::Current) != Reach::Kept {
                has_changed |=
                    self.devices.expect_worst_end(site, one, self.solver.operating_point().flow_mw());
            }
        }
        if has_changed {
            self.solver.reclaim_room();
        }
        if problem.left_out.iter().any(|one| site.devices[one.device].has_curve()) {
            let declared = self.solver.spread().exposure.or(self.solver.estimate().declared());
            has_changed |= self.devices.allow_for_excesses(declared);
        }
        if has_changed {
            self.pose_again(site);
        }
    }

    /// Takes the next stage of an open session that ranges or half circles bear on, if that is due. Returns when the next is.
    ///
    /// A [`LATE`] session turns to one part of each battery with two rates.
    pub(super) fn review_ranges_if_due(
        &mut self,
        site: &Site,
        urgency: Urgency,
        now: Instant,
    ) -> Option<Instant> {
        let problem =
            self.problem.as_ref().filter(|_| urgency == Urgency::SessionOpen && !self.devices.is_assuming)?;
        let has_choices = !problem.left_out.is_empty() || problem.half_circles().next().is_some();
        let &(age, _) =
            CAUTIONS.get(self.range_reviews + 1).filter(|_| has_choices || !self.spreads.own().is_none())?;
        let due = self.started_at + self.postponed(age);
        if due > now {
            return Some(due);
        }
        (self.range_reviews, self.needs_step) = (self.range_reviews + 1, true);
        if age == LATE && problem.half_circles().next().is_some() {
            for device in problem.half_circles() {
                self.devices.keep_to_part_near(device, self.solver.setpoints()[device]);
            }
            self.pose_again(site);
        }
        self.review_ranges_if_due(site, urgency, now)
    }
}

/// What more `device` would earn at a `premium` that dwarfs its costs, if it were not left out.
fn forgone(device: &Device, one: &LeftOut, Power { p, q }: Power) -> f64 {
    let far = 100.0 * device.s_max_mva / p.hypot(q).max(1e-9);
    let (best, expected) =
        (device.nearest(one.forecast, Power { p: far * p, q: far * q }), one.range.expected);
    (p * (best.p - expected.p) + q * (best.q - expected.q)).max(0.0)
}
