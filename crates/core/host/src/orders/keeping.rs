//! The books on a host's disk, and which books it has after a start or a reload.

use super::Orders;
use super::numbers::Meant;
use crate::order_book::{OrderBook, StandingOrder};
use crate::{Host, Output, Record, Tap};
use feederwide_controller::tagged::{Tagged, Value};
use feederwide_controller::{Records, Slot};
use feederwide_model::{BusId, DeviceId, HostId, Instant, Site, UnixTime};
use feederwide_supervisor::Doubt;
use std::collections::{BTreeMap, BTreeSet};

/// The sealed pieces that a host keeps for each other one.
pub(super) type Deposits = BTreeMap<HostId, Vec<Vec<u8>>>;

/// One shard's record. It is a list that begins like a copy, so a reader may leave off after the book.
#[derive(Default)]
struct Saved {
    home: HostId,
    book: OrderBook,
    /// Only in one of a host's records.
    deposits: Deposits,
    /// A time that most of a tree's hosts have agreed on.
    time: Option<UnixTime>,
    meant: BTreeMap<u64, Meant>,
    /// Whether the host began it beside a deposit that it cannot open.
    has_lost_deposit: bool,
}

impl Tagged for Saved {
    fn write(&self) -> Value {
        let as_bytes = |pieces: &[Vec<u8>]| Vec::from_iter(pieces.iter().cloned().map(Value::Bytes));
        let deposits = Vec::from_iter(self.deposits.iter().map(|(&host, pieces)| (host, as_bytes(pieces))));
        [
            self.home.write(),
            self.book.write(),
            self.book.hearsay.write(),
            deposits.write(),
            self.time.write(),
            self.meant.write(),
            self.has_lost_deposit.write(),
        ]
        .write()
    }

    fn read(value: Value) -> Option<Self> {
        let [home, book, hearsay, deposits, time, meant, lost] = Tagged::read(value)?;
        let mut book = OrderBook::read(book)?;
        book.hearsay = Tagged::read(hearsay)?;
        let bytes =
            |pieces: Vec<Value>| pieces.into_iter().filter_map(|piece| piece.into_bytes().ok()).collect();
        let deposits = Vec::read(deposits)?.into_iter().map(|(host, pieces)| (host, bytes(pieces))).collect();
        Some(Self {
            home: Tagged::read(home)?,
            book,
            deposits,
            time: Tagged::read(time)?,
            meant: Tagged::read(meant)?,
            has_lost_deposit: Tagged::read(lost)?,
        })
    }
}

/// The orders and liftings that a host has had from the operator, by these `records` of its buses' [`Slot::Orders`].
/// Each device that they name is `renumbered`.
pub fn saved_orders<'a>(
    records: impl IntoIterator<Item = (BusId, &'a [u8])>,
    renumbered: impl Fn(DeviceId) -> DeviceId,
) -> Vec<(u64, StandingOrder)> {
    let open = |(bus, record)| Some(Records::of_bus(bus).open::<Saved>(Slot::Orders, record)?.book);
    let all = OrderBook::inherited_from(&Vec::from_iter(records.into_iter().filter_map(open)));
    let mut orders = Vec::from_iter(all.entries().map(|(number, order)| (number, order.clone())));
    for devices in orders.iter_mut().filter_map(|(_, order)| order.scope.devices.as_mut()) {
        *devices = devices.iter().copied().map(&renumbered).collect();
    }
    orders
}

impl Orders {
    /// Takes the books out of what a disk holds.
    pub fn open(saved: &mut BTreeMap<BusId, BTreeMap<Slot, Record>>) -> Self {
        let mut orders = Self::default();
        for (&bus, records) in saved {
            let record = records.remove(&Slot::Orders);
            let opened = record.and_then(|record| Records::of_bus(bus).open(Slot::Orders, &record));
            let Some(Saved { home, book, deposits, time, meant, has_lost_deposit }) = opened else {
                continue;
            };
            orders.has_own_copy |= !book.is_empty() && !has_lost_deposit;
            meant.into_iter().for_each(|(number, own)| orders.meant.entry(number).or_default().extend(own));
            orders.clock.saved = orders.clock.saved.max(time);
            orders.occupied.extend((!book.is_empty() || !deposits.is_empty()).then_some(bus));
            orders.deposits.extend(deposits);
            if !book.is_empty() {
                orders.books.entry(home).or_default().merge(&book, StandingOrder::FOR_GOOD, false);
            }
        }
        orders
    }
}

impl<T: Tap> Host<T> {
    /// Each site that it can drive, with or without supply, after the home of its shard.
    pub(super) fn sites_by_home(&self) -> impl Iterator<Item = (HostId, &Site)> {
        let former =
            self.cappings.former_sites.iter().map(|one| (one.home.unwrap_or(self.number), &one.site));
        self.buses.iter().map(|bus| (bus.config.home, &bus.config.site)).chain(former)
    }

    /// After the first reload of a process.
    pub(crate) fn recall_deposits(&mut self) {
        self.orders.doubted =
            self.devices_as_recorded().into_iter().map(|id| (id, Doubt::default())).collect();
        self.orders.books.clone().iter().for_each(|(&home, book)| self.note_standing_caps(home, book, false));
        for (&host, pieces) in &self.orders.deposits {
            self.failover.recall_deposit(host, pieces.clone());
        }
    }

    /// After a start or a reload. A shard that is new here gets the orders that the host has had from the operator.
    pub(crate) fn share_out_orders(&mut self, now: Instant, out: &mut Vec<Output>) {
        let as_recorded = self.devices_as_recorded();
        self.orders.doubted.retain(|id, _| as_recorded.contains(id));
        let mut keepers = BTreeMap::new();
        self.sites_by_home().for_each(|(home, site)| _ = keepers.entry(home).or_insert(site.bus));
        if keepers.is_empty() {
            // It keeps one book for the buses that it may get again.
            let mut former = self.orders.occupied.iter().chain(self.orders.keepers.values());
            keepers.extend(former.next().map(|&bus| (self.number, bus)));
        }
        let mut former = std::mem::take(&mut self.orders.books);
        let inherited = OrderBook::inherited_from(former.values());
        let vacated = std::mem::take(&mut self.orders.occupied);
        self.orders.keepers.clone_from(&keepers);
        self.orders.devices.clear();
        for home in keepers.into_keys() {
            let mut book = former.remove(&home).unwrap_or_else(|| inherited.clone());
            if !book.is_empty() {
                book.grow_subtrees(&self.children());
                self.put_book_in_force(home, book, now, out);
            } else if !self.orders.deposits.is_empty() {
                self.save_book(home, now, out);
            }
        }
        // A book that no shard keeps up would miss the liftings.
        for &bus in BTreeSet::difference(&vacated, &self.orders.occupied) {
            let empty = Records::of_bus(bus).seal(Slot::Orders, &Saved::default());
            self.disk.write(bus, Slot::Orders, empty.into(), now, out);
        }
    }

    pub(super) fn save_deposits(&mut self, deposits: Deposits, now: Instant, out: &mut Vec<Output>) {
        self.orders.deposits = deposits;
        if let Some(&first) = self.orders.keepers.keys().next() {
            self.save_book(first, now, out);
        }
    }

    pub(super) fn save_book(&mut self, home: HostId, now: Instant, out: &mut Vec<Output>) {
        let Orders { books, keepers, occupied, deposits, clock, meant, unreadable, .. } = &mut self.orders;
        let Some(&bus) = keepers.get(&home) else { return };
        let deposits = if keepers.keys().next() == Some(&home) { deposits.clone() } else { Deposits::new() };
        let book = books.get(&home).cloned().unwrap_or_default();
        let meant = book.standing().keys().filter_map(|&it| Some((it, meant.get(&it)?.clone()))).collect();
        let saved = Saved {
            home,
            book,
            deposits,
            time: clock.saved,
            meant,
            has_lost_deposit: !unreadable.is_empty(),
        };
        occupied.insert(bus);
        self.disk.write(bus, Slot::Orders, Records::of_bus(bus).seal(Slot::Orders, &saved).into(), now, out);
    }
}
