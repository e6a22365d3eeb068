//! A correction that leaves a session no solution gives way, since a failed session protects nobody.
//!
//! It is one of the session's [guesses](crate::strategy). A limit that the iterate exceeds moves back by that much, so the
//! devices still do what they can for it. It goes half of the way at least, even if the iterate is only near it, since that of a far
//! bus lags. At the next attempt it goes all the way to where the records have it, and at the last every limit does.

use super::Iteration;
use crate::corrections::given_way;
use feederwide_model::{Correction, Leg, Limit, Site};

/// A limit that gives way leaves this much room beyond the iterate.
const SLACK: f64 = 0.005;

impl Iteration {
    /// Whether to begin again with an eased correction. Until the search for the nearest miss has blamed a limit, the iterate
    /// says little of how far each must move. A deep tree has no time to wait for that.
    pub(super) fn must_give_way(&self, site: &Site) -> bool {
        self.solver.miss().is_some()
            && (self.is_deep() || self.solver.violation(site.bus).is_some())
            && self.eased_correction(site, self.strategy.restarts() + 1).is_some()
    }

    /// The correction that it would go on with, if it began again now, for this number of `restarts` in all, unless that is the present one.
    pub(super) fn eased_correction(&self, site: &Site, restarts: u8) -> Option<Correction> {
        let correction = self.devices.correction;
        let problem = self.problem.as_ref().filter(|_| !correction.is_none())?;
        let (corrected, point) = (&problem.site, self.solver.operating_point());
        let legs = corrected.wiring.as_ref().map_or(vec![Leg::BALANCED], |wiring| {
            wiring.limited(&wiring.legs(&corrected.devices, &problem.forecast.phase_loads))
        });
        let excess = |kind: Limit| {
            let Some(cost) = corrected.limit_cost(kind) else { return 0.0 };
            let magnitudes = match kind {
                Limit::Current => Vec::from_iter(point.current.iter().map(|own| own.norm())),
                _ => legs
                    .iter()
                    .map(|leg| leg.voltage(point.voltage.as_slice()).norm() / leg.nominal)
                    .collect(),
            };
            let worst =
                magnitudes.into_iter().map(|own| kind.excess(cost.limit.at, own) + SLACK).fold(0.0, f64::max);
            match restarts {
                1 => worst,
                2 if worst == 0.0 => 0.0,
                _ => f64::INFINITY,
            }
        };
        Some(given_way(site, correction, excess)).filter(|eased| *eased != correction)
    }
}
