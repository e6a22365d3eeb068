//! The time by which orders expire. One wrong wall clock must neither end an order nor bring one back.
//!
//! So it is the time of a tree's majority, or else that of the host's groups. Without standbys, a host that has restarted has
//! neither at first. It then knows only that the time is later than the agreed one that it last saved.

use crate::order_book::StandingOrder;
use crate::{Host, Now, Output, Tap};
use feederwide_model::{Instant, UnixTime};
use std::collections::BTreeSet;
use std::time::Duration;

/// A host that restarts and is cut off ends an order late by this, and by the time for which it was down.
const SAVE_EVERY: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct OrderClock {
    /// While an order can expire: the time that most of a tree's hosts last agreed on.
    agreed: Option<Now>,
    /// The last such time that was saved.
    pub saved: Option<UnixTime>,
    /// From a start until there is one.
    recalled: Option<Recalled>,
}

struct Recalled {
    /// It is at least this late.
    earliest: Now,
    /// The ends of the orders on the disk. The host's own clock is not believed to have passed one.
    ends: BTreeSet<UnixTime>,
}

impl<T: Tap> Host<T> {
    fn ends_of_orders(&self) -> BTreeSet<UnixTime> {
        let standing = self.orders.books.values().flat_map(|book| book.standing().values());
        standing.map(|order| order.until).filter(|&until| until < StandingOrder::FOR_GOOD).collect()
    }

    /// At the start of a process.
    pub(crate) fn recall_order_time(&mut self, instant: Instant) {
        let saved = self.orders.clock.saved.filter(|_| !self.failover.has_standbys());
        self.orders.clock.recalled =
            saved.map(|wall| Recalled { earliest: Now { instant, wall }, ends: self.ends_of_orders() });
    }

    /// Keeps it up to date, for as long as that matters.
    pub(crate) fn review_order_time(&mut self, now: Instant, out: &mut Vec<Output>) {
        let ends = self.ends_of_orders();
        if ends.is_empty() {
            self.orders.clock = OrderClock::default();
            return;
        }
        self.read_tree_time(now);
        let OrderClock { agreed: Some(agreed), saved, .. } = &mut self.orders.clock else { return };
        let time = agreed.at(now).wall;
        // A majority that was ahead may have been put right.
        let is_due = saved.is_none_or(|saved| {
            let next_end = ends.iter().find(|&&end| saved < end);
            saved - time > SAVE_EVERY
                || next_end.is_some_and(|&end| end <= time || time - saved >= SAVE_EVERY)
        });
        if is_due && !self.failover.has_standbys() {
            *saved = Some(time);
            self.save_book(self.number, now, out);
        }
    }

    pub(super) fn read_tree_time(&mut self, instant: Instant) {
        let wall =
            self.buses.iter().find_map(|bus| bus.running.as_ref()?.controller.time_of_majority(instant));
        self.orders.clock.agreed = wall.map(|wall| Now { instant, wall }).or(self.orders.clock.agreed);
    }

    pub(super) fn order_time(&self) -> UnixTime {
        let own = self.last_time();
        let time = match &self.orders.clock {
            OrderClock { agreed: Some(agreed), .. } => agreed.at(own.instant).wall,
            OrderClock { recalled: Some(Recalled { earliest, ends }), .. } => {
                let earliest = earliest.at(own.instant).wall;
                let is_in_doubt = ends.iter().any(|&end| earliest < end && end <= own.wall);
                if is_in_doubt { earliest } else { own.wall.max(earliest) }
            }
            _ => own.wall,
        };
        time.max(StandingOrder::LIFTED)
    }
}
