//! Passing a cap on from a host that does not hold its shard.
//!
//! The holder may be out of the operator's reach, or may come back without the order and undo the cap. So a candidate tells
//! the others of each cap that it has from the operator itself, until a holder's copy shows it. It passes on nothing that
//! it has from another host, so no order spreads beyond one group. Nor what it has from its disk, which may be old.

use crate::order_book::{Demand, OrderBook};
use crate::shard::Guard;
use crate::{Host, Output, Tap};
use feederwide_controller::{Records, Slot};
use feederwide_model::{BusId, HostId, Instant};
use std::collections::BTreeMap;

/// So many buses and so many devices fit one note, whatever their numbers.
const LISTED_MAX: usize = 24;

/// A note is of no one bus, since the two hosts' bundles may differ.
fn of_notes() -> Records {
    Records::of_bus(BusId(0))
}

impl<T: Tap> Host<T> {
    pub(super) fn tell_candidates(&mut self, shard: usize, number: u64) {
        if self.shards[shard].guard == Guard::Standbys {
            self.orders.untold.entry(self.shards[shard].home).or_default().insert(number);
            self.note_told(shard, &OrderBook::default());
        }
    }

    /// Goes on telling only what `theirs` lacks.
    pub(super) fn note_told(&mut self, shard: usize, theirs: &OrderBook) {
        let (home, places) = (self.shards[shard].home, &self.shards[shard].places);
        let Some((untold, book)) = self.orders.untold.get_mut(&home).zip(self.orders.books.get(&home)) else {
            return;
        };
        let sites = || places.iter().map(|&place| &self.buses[place].config.site);
        let buses = Vec::from_iter(sites().map(|site| site.bus));
        let book = book.clone().cut_to(&buses, &sites().flat_map(|site| site.equipment()).collect());
        untold.retain(|&number| {
            book.get(number).is_some_and(|own| {
                own.demand != Demand::HandBack
                    && theirs.get(number).is_none_or(|known| own.until < known.until)
            })
        });
        let pieces = untold.iter().flat_map(|&number| book.pieces_of(number, LISTED_MAX));
        self.failover
            .set_notes(home, pieces.map(|piece| of_notes().seal(Slot::Orders, &(home, piece))).collect());
    }

    pub(crate) fn take_told_orders(&mut self, now: Instant, out: &mut Vec<Output>) {
        let mut told = BTreeMap::<HostId, OrderBook>::new();
        for (home, note) in self.failover.take_notes() {
            if let Some((_, piece)) = of_notes().open::<(HostId, OrderBook)>(Slot::Orders, &note) {
                told.entry(home).or_default().merge(&piece, self.order_time());
            }
        }
        for (home, book) in told {
            if let Some(shard) = self.shards.iter().position(|shard| shard.home == home) {
                self.merge_book(shard, book, now, out);
            }
        }
    }
}
