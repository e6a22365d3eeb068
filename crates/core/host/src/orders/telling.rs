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

/// One would tell the next process of the loss. These are enough for the former key to bring any usual book back.
const UNREADABLE_MAX: usize = 256;

fn seal(bus: BusId, home: HostId, book: OrderBook) -> Vec<u8> {
    Records::of_bus(bus).seal(Slot::Orders, &(home, book))
}

fn open(bus: BusId, record: &[u8]) -> Option<OrderBook> {
    Some(Records::of_bus(bus).open::<(HostId, OrderBook)>(Slot::Orders, record)?.1)
}

impl<T: Tap> Host<T> {
    /// Has the other hosts told of the book of the shard with this `home`.
    pub(super) fn tell_book(&mut self, home: HostId, now: Instant) {
        if home == self.number {
            self.deposit();
        }
        let first = self.shards.iter().find(|shard| shard.home == home).map(|shard| shard.places[0]);
        self.failover.set_notes(home, self.notes_of(home), first.is_some());
        first.into_iter().for_each(|place| self.copy_orders(place, now));
        self.review_due = now;
    }

    fn notes_of(&self, home: HostId) -> Vec<Vec<u8>> {
        let pieces = self.orders.books.get(&home).map(OrderBook::pieces).unwrap_or_default();
        pieces.into_iter().map(|piece| seal(OF_NOTES, home, piece)).collect()
    }

    /// Has the hosts that grant its leases keep its own book.
    pub(super) fn deposit(&mut self) {
        let sealed =
            self.notes_of(self.number).into_iter().rev().map(|note| self.own_key.current.seal(note, 0));
        self.failover.set_deposit(sealed.chain(self.orders.unreadable.iter().cloned()));
    }

    /// Whether it would get its orders back if it lost its disk now. `None` while a copy may be on its way.
    pub fn are_orders_kept_elsewhere(&self, now: Instant) -> Option<bool> {
        let mut own = self.orders.books.get(&self.number).into_iter().flat_map(OrderBook::standing);
        if own.any(|(_, it)| self.order_time() < it.until) {
            self.failover.is_deposit_kept(now)
        } else {
            Some(true)
        }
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
        let (mut own, mut has_unreadable) = (Vec::new(), false);
        for piece in self.failover.take_returned() {
            match self.own_key.open(&[], &piece) {
                Some(note) => own.extend(open(OF_NOTES, &note)),
                None if !self.orders.has_own_copy && self.orders.unreadable.len() < UNREADABLE_MAX => {
                    has_unreadable |= self.orders.unreadable.insert(piece)
                }
                None => {}
            }
        }
        if has_unreadable {
            self.deposit();
            for home in Vec::from_iter(self.orders.books.keys().copied()) {
                self.save_book(home, now, out);
            }
        }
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
        self.list_devices();
        for other in &others {
            self.note_standing_caps(home, other, true);
            book.merge(other, self.order_time(), self.failover.has_standbys());
        }
        self.amend_book(home, book, others.iter().flat_map(OrderBook::entries), now, out);
    }
}
