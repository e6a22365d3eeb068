//! How the iteration makes room for the ranges of the devices that are left out, and when it gives that up.

use super::Iteration;
use crate::pace::Urgency;
use feederwide_model::{InjectionRange, Instant, Site, Spread};
use std::time::Duration;

/// The solver only estimates how far the ranges move the limits. From each of these ages on, it is so much more cautious.
const CAUTIONS: [(Duration, f64); 4] = [
    (Duration::ZERO, 1.0),
    (Duration::from_secs(12), 2.0),
    (Duration::from_secs(20), 4.0),
    (Duration::from_secs(28), 7.0),
];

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
        if is_assuming && (self.solver.has_run_away() || self.fruitless > 0) {
            left_out.iter().for_each(|&device| self.devices.solve_for_lower_point(device));
        }
        if !left_out.is_empty() {
            self.pose_again(site);
        }
        self.needs_step |= !self.spreads.own().is_none();
    }

    /// Gives the solver its spread. The neighbours are told of the ranges even once those are given up, for the next session.
    pub(super) fn update_spread(&mut self, urgency: Urgency, now: Instant) {
        let Some(problem) = &self.problem else { return };
        let (solver, age) = (&self.solver, self.caution_age(urgency, now));
        let caution = CAUTIONS.iter().rfind(|(from, _)| *from <= age).map_or(1.0, |&(_, caution)| caution);
        self.spreads.update(&problem.site, &problem.ranges(), caution, || solver.operating_point());
        self.solver.set_spread(if self.devices.is_assuming {
            Spread::default()
        } else {
            *self.spreads.own()
        });
    }

    /// A deep tree would not come to rest again.
    fn caution_age(&self, urgency: Urgency, now: Instant) -> Duration {
        if urgency == Urgency::SessionOpen && !self.is_deep { now - self.started_at } else { Duration::ZERO }
    }

    /// Takes the next stage of an open session that ranges or half circles bear on, if that is due. Returns when the next is.
    ///
    /// Each is more cautious. Each also turns to the lower of a device's likely points, unless the prices there call for less
    /// injection. The first keeps each battery with two rates to one convex part.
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
        if has_choices {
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
