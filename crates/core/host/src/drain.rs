//! Emptying a host for maintenance. It hands its shards to the best standbys that have all their records, and takes one
//! only if no other host can run it and save.

use crate::shard::Guard;
use crate::{Host, Tap};
use feederwide_model::Instant;

impl<T: Tap> Host<T> {
    /// Begins or ends that.
    pub fn set_drained(&mut self, is_drained: bool, now: Instant) {
        (self.is_drained, self.review_due) = (is_drained, now);
    }

    /// Whether it has been told to.
    pub fn is_drained(&self) -> bool {
        self.is_drained && self.shards.iter().any(|shard| shard.guard == Guard::Standbys)
    }

    /// Whether a handover now would disturb no session.
    pub fn is_settled(&self, now: Instant) -> bool {
        self.buses.iter().flat_map(|bus| &bus.running).all(|running| running.controller.is_settled(now))
    }

    /// Whether it runs no bus, and its successors have claimed all the devices that it reached.
    pub fn is_idle(&self) -> bool {
        self.shards
            .iter()
            .all(|shard| shard.epoch().is_none() && !shard.is_holding_over() && shard.left.is_none())
    }
}
