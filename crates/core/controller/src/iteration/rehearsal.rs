//! A deep unbalanced tree makes the room for its next session while it has time for that.
//!
//! Its farthest buses vote before news of the source can reach them, so a session [hardly adds](feederwide_model::RoomPlan::Held) to the
//! room that it finds. Between sessions the tree goes on solving the last forecast, for the ranges as they are by then.

use super::Iteration;
use crate::pace::Urgency;
use feederwide_model::{RoomPlan, Site};

impl Iteration {
    pub(super) fn rehearse(&mut self, site: &Site, urgency: Urgency) {
        let is_idle = urgency == Urgency::BetweenSessions && self.strategy.time.is_caught_up;
        if !is_idle || self.strategy.approach(site).room_plan == RoomPlan::Anew {
            return;
        }
        if self.strategy.begin_rehearsal() {
            self.solver.reclaim_room();
            self.needs_step = true;
        }
        if self.devices.take_in_those_that_answer() {
            self.pose_again(site);
        }
    }
}
