//! Which end the solver sees of a device that is left out, and may or may not keep to its published limit.
//!
//! The limits are proved for both ends, but the solver makes room only for one. It begins where the device injects most.
//! A session that is late may need room for the other: a load that takes all that it prefers, or an inverter that has tripped.

use super::{Iteration, STEP_PATIENCE};
use crate::pace::Urgency;
use feederwide_certificate::LATE;
use feederwide_model::{Instant, Site};

impl Iteration {
    /// Turns to the other end of each device where the prices do not call for less injection. If that does not help, a tree
    /// that is not deep turns to that of every device. Returns when the next of these is due.
    pub(super) fn review_ends_if_due(
        &mut self,
        site: &Site,
        urgency: Urgency,
        now: Instant,
    ) -> Option<Instant> {
        let devices = &self.problem.as_ref()?.two_ended;
        let ages: &[_] = if self.is_deep { &[LATE] } else { &[LATE, STEP_PATIENCE] };
        let is_wanted = urgency == Urgency::SessionOpen && !devices.is_empty();
        let due = self.started_at + *ages.get(self.end_reviews).filter(|_| is_wanted)?;
        if due > now {
            return Some(due);
        }
        let premiums = self.solver.device_premiums(site);
        for &device in devices {
            let ratio = site.devices[device].q_per_p.unwrap_or(0.0);
            if self.end_reviews > 0 || premiums[device].p + ratio * premiums[device].q >= 0.0 {
                self.devices.solve_at_lower_end(device);
            }
        }
        self.end_reviews += 1;
        self.pose_again(site);
        ages.get(self.end_reviews).map(|&age| self.started_at + age)
    }
}
