//! What passes between a host's books and other hosts.
//!
//! Every host that can run a shard merges the book of every other: the holder's comes as a copy, and the others' as notes.
//! All of that passes [one gate](Host::take_told_book), and none of it is passed on beyond the shard's group.
//!
//! A host also deposits the book of its own shard with the hosts that grant its leases, sealed under a key of its own.
//! It gets no lease before it has that back, so an old or empty disk loosens nothing, with or without standbys.

use crate::order_book::OrderBook;
use crate::{Host, Output, Record, Tap};
use feederwide_controller::{Records, Slot};
use feederwide_model::{BusId, HostId, Instant};
use std::collections::{BTreeMap, BTreeSet};

/// A note is of no one bus, since the two hosts' bundles may differ.
const OF_NOTES: BusId = BusId(0);

fn seal(bus: BusId, home: HostId, book: OrderBook) -> Vec<u8> {
    Records::of_bus(bus).seal(Slot::Orders, &(home, book))
}

fn open(bus: BusId, record: &[u8]) -> Option<OrderBook> {
    Some(Records::of_bus(bus).open::<(HostId, OrderBook)>(Slot::Orders, record)?.1)
}

impl<T: Tap> Host<T> {
    /// Has the other hosts told of the book of the shard with this `home`.
    pub(super) fn tell_book(&mut self, home: HostId, now: Instant) {
        let pieces = self.orders.books[&home].pieces();
        let notes = Vec::from_iter(pieces.into_iter().map(|piece| seal(OF_NOTES, home, piece)));
        if home == self.number {
            self.failover.set_deposit(notes.iter().rev().map(|note| self.own_key.seal(note.clone(), 0)));
        }
        let first = self.shards.iter().find(|shard| shard.home == home).map(|shard| shard.places[0]);
        self.failover.set_notes(home, notes, first.is_some());
        first.into_iter().for_each(|place| self.copy_orders(place, now));
        self.review_due = now;
    }

    /// Copies a shard's book, if that has one and its first bus is at `place`.
    pub(crate) fn copy_orders(&mut self, place: usize, now: Instant) {
        let shard = &self.shards[self.buses[place].shard];
        if let Some(book) = self.orders.books.get(&shard.home).filter(|_| shard.places[0] == place) {
            self.copy(place, Slot::Orders, &seal(self.bus_numbers[place], shard.home, book.clone()), now);
        }
    }

    /// Takes the holder's copy for the shard of the bus at `place`.
    pub(crate) fn store_orders(
        &mut self,
        place: usize,
        record: &Record,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let book = open(self.bus_numbers[place], record);
        self.take_told_book(self.buses[place].config.home, Vec::from_iter(book), now, out);
    }

    /// Takes the notes that have come, and what has come back of its deposit.
    pub(crate) fn take_told_orders(&mut self, now: Instant, out: &mut Vec<Output>) {
        let mut told = BTreeMap::<HostId, Vec<OrderBook>>::new();
        for (home, note) in self.failover.take_notes() {
            told.entry(home).or_default().extend(open(OF_NOTES, &note));
        }
        for (home, pieces) in told {
            self.take_told_book(home, pieces, now, out);
        }
        let returned = self.failover.take_returned().into_iter();
        let own =
            Vec::from_iter(returned.filter_map(|piece| open(OF_NOTES, &self.own_key.open(&[], &piece)?)));
        if !own.is_empty() {
            self.merge_books(self.number, own, now, out);
        }
        if let Some(deposits) = self.failover.take_unsaved_deposits() {
            self.save_deposits(deposits, now, out);
        }
    }

    /// The gate for all that another host says. Its values were checked as they were read, and its lists are cut to the shard.
    fn take_told_book(&mut self, home: HostId, pieces: Vec<OrderBook>, now: Instant, out: &mut Vec<Output>) {
        let (mut buses, mut devices) = (BTreeSet::new(), BTreeSet::new());
        for (_, site) in self.sites_by_home().filter(|&(own, _)| own == home) {
            // A subtree may begin just above the shard.
            buses.extend(site.parent_port().map(|port| site.neighbours[port]).into_iter().chain([site.bus]));
            devices.extend(site.equipment());
        }
        if !buses.is_empty() {
            let pieces = pieces.into_iter().map(|piece| piece.cut_to(&buses, &devices));
            self.merge_books(home, pieces, now, out);
        }
    }

    fn merge_books(
        &mut self,
        home: HostId,
        others: impl IntoIterator<Item = OrderBook>,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        let mut book = self.orders.books.get(&home).cloned().unwrap_or_default();
        let others = Vec::from_iter(others);
        for other in &others {
            book.merge(other, self.order_time(), self.failover.has_standbys());
        }
        self.amend_book(home, book, others.iter().flat_map(OrderBook::entries), now, out);
    }
}
