//! Which end the solver sees of a load that is left out, and may or may not keep to its published limit.
//!
//! The limits are proved for both ends, but the solver makes room only for one. It begins at the published limit, which is
//! what the load was last seen to take. A session that is late may need room for all that the load prefers.

use super::{Iteration, STEP_PATIENCE};
use crate::pace::Urgency;
use feederwide_certificate::LATE;
use feederwide_model::{Instant, Site};

impl Iteration {
    /// Turns to the other end of each load where the prices do not call for less injection. If that does not help, a tree
    /// that is not deep turns to that of every load. Returns when the next of these is due.
    pub(super) fn review_cut_loads_if_due(
        &mut self,
        site: &Site,
        urgency: Urgency,
        now: Instant,
    ) -> Option<Instant> {
        let loads = &self.problem.as_ref()?.cut_loads;
        let ages: &[_] = if self.is_deep { &[LATE] } else { &[LATE, STEP_PATIENCE] };
        let is_wanted = urgency == Urgency::SessionOpen && !loads.is_empty();
        let due = self.started_at + *ages.get(self.load_reviews).filter(|_| is_wanted)?;
        if due > now {
            return Some(due);
        }
        let premiums = self.solver.device_premiums(site);
        for &load in loads {
            let ratio = site.devices[load].q_per_p.unwrap_or(0.0);
            if self.load_reviews > 0 || premiums[load].p + ratio * premiums[load].q >= 0.0 {
                self.devices.solve_uncut(load);
            }
        }
        self.load_reviews += 1;
        self.pose_again(site);
        ages.get(self.load_reviews).map(|&age| self.started_at + age)
    }
}
