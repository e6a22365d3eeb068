//! How the iteration makes room for the ranges of the devices that are left out, and when it gives that up.

use super::Iteration;
use crate::pace::Urgency;
use feederwide_model::{InjectionRange, Instant, Site, Spread};
use std::time::Duration;

/// The solver only estimates how far the ranges move the limits, and room that is not needed costs some of the 1%. So a
/// session that stays open tries each of these cautions from its age on, and again after its [`TURN`].
const CAUTIONS: [(Duration, f64); 6] = [
    (Duration::ZERO, 0.0),
    (Duration::from_secs(5), 1.0),
    (Duration::from_secs(10), 3.0),
    (TURN, 0.0),
    (Duration::from_secs(21), 1.0),
    (Duration::from_secs(27), 3.0),
];
/// A deep tree would not come to rest again, so it has only this one.
const DEEP_CAUTION: f64 = 1.0;

/// The age at which a session turns to the other ends of doubtful devices, and to one part of each battery with two rates.
const TURN: Duration = Duration::from_secs(15);

impl Iteration {
    /// The ranges that a vote must prove, by their devices' places.
    pub fn ranges_to_prove(&self) -> Vec<(usize, InjectionRange)> {
        let problem = self.problem.as_ref().filter(|_| !self.devices.is_assuming);
        problem.map(|problem| problem.ranges()).unwrap_or_default()
    }

    /// Sets whether the session is so late that it proves only the expected points.
    ///
    /// If no setpoints keep the limits even then, an inverter is taken to keep the cap that its case gives it.
    pub fn set_assuming(&mut self, site: &Site, is_assuming: bool) {
        if std::mem::replace(&mut self.devices.is_assuming, is_assuming) == is_assuming {
            return;
        }
        let left_out =
            Vec::from_iter(self.problem.iter().flat_map(|problem| &problem.left_out).map(|one| one.device));
        let was_infeasible = self.fruitless > 0 && self.unproved == 0;
        if is_assuming && (self.solver.has_run_away() || was_infeasible) {
            left_out.iter().for_each(|&device| self.devices.assume_case_cap(device));
        }
        if !left_out.is_empty() {
            self.pose_again(site);
        }
        self.needs_step |= !self.spreads.own().is_none();
    }

    /// Gives the solver its spread. The neighbours are told of the ranges even once those are given up, for the next session.
    pub(super) fn update_spread(&mut self) {
        let Some(problem) = &self.problem else { return };
        let caution = if self.is_deep { DEEP_CAUTION } else { CAUTIONS[self.range_reviews].1 };
        self.spreads.update(&problem.site, &problem.ranges(), caution, || self.solver.operating_point());
        self.solver.set_spread(if self.devices.is_assuming {
            Spread::default()
        } else {
            *self.spreads.own()
        });
    }

    /// Takes the next stage of an open session that ranges or half circles bear on, if that is due. Returns when the next is.
    ///
    /// At the [`TURN`], a device goes to its lower end unless the prices there call for less injection.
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
        if self.started_at + age > now {
            return Some(self.started_at + age);
        }
        (self.range_reviews, self.needs_step) = (self.range_reviews + 1, true);
        if has_choices && age == TURN {
            let premiums = self.solver.device_premiums(site);
            for one in &problem.left_out {
                if premiums[one.device].p + one.range.q_per_p * premiums[one.device].q >= 0.0 {
                    self.devices.solve_for_lower_point(one.device);
                }
            }
            for device in problem.half_circles() {
                self.devices.keep_to_part_near(device, self.solver.setpoints()[device]);
            }
            self.pose_again(site);
        }
        self.review_ranges_if_due(site, urgency, now)
    }
}
