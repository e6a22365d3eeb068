//! Taking orders from the operator, and telling what the host has.

use crate::order_book::{OrderBook, StandingOrder};
use crate::{Host, Now, Output, Tap};
use feederwide_model::{BusId, DeviceId, HostId, Instant, Site};
use feederwide_supervisor::{DeviceStatus, Restraint};
use std::collections::{BTreeMap, BTreeSet};

/// A device that has orders in force.
pub struct OrderedDevice<'a> {
    /// Its bus.
    pub site: &'a Site,
    /// The device.
    pub device: DeviceId,
    /// The numbers of those orders.
    pub orders: Vec<u64>,
    /// Unless this host does not drive it.
    pub status: Option<DeviceStatus>,
}

/// An order that one of a host's shards has, and does not know to be lifted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct KeptOrder {
    /// Whether its time is over.
    pub is_expired: bool,
    /// If it is for a subtree, the buses that it has come to cover.
    pub subtree: BTreeSet<BusId>,
    /// The devices that it names by their numbers.
    pub devices: BTreeSet<DeviceId>,
    /// Whether it names neither buses nor devices.
    pub is_fleet_wide: bool,
}

/// Why an order was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OrderRefusal {
    /// This device has [`StandingOrder::FOR_A_DEVICE_MAX`] others.
    DeviceIsFull(DeviceId),
    /// A shard has [`StandingOrder::FOR_A_SHARD_MAX`] others.
    ShardIsFull,
    /// Another order has its number.
    NumberIsTaken,
}

impl<T: Tap> Host<T> {
    /// Takes orders or their ends, each after its number. They are safe once all the writes so far are durable.
    /// Returns for each how many devices have come under it, or left it.
    pub fn on_orders(
        &mut self,
        now: Now,
        orders: &[(u64, StandingOrder)],
        out: &mut Vec<Output>,
    ) -> Vec<Result<usize, OrderRefusal>> {
        self.list_devices();
        self.read_tree_time(now.instant);
        let time = self.order_time();
        let before = Vec::from_iter(orders.iter().map(|&(number, _)| self.devices_under(number)));
        let book_of = |&home| (home, self.orders.books.get(&home).cloned().unwrap_or_default());
        let mut books = BTreeMap::from_iter(self.orders.keepers.keys().map(book_of));
        let mut outcomes = Vec::from_iter(orders.iter().map(|(number, order)| {
            for (&home, book) in books.iter().filter(|(_, book)| book.would_tighten(*number, order, time)) {
                self.check_order(home, book, *number, order)?;
            }
            books.values_mut().for_each(|book| book.take_from_operator(*number, order, time));
            Ok(0)
        }));
        for (home, book) in books {
            self.amend_book(
                home,
                book,
                orders.iter().map(|(number, order)| (*number, order)),
                now.instant,
                out,
            );
        }
        self.orders.delivered.retain(|_, &mut (_, until)| time < until);
        for ((&(number, ref order), before), outcome) in orders.iter().zip(before).zip(&mut outcomes) {
            let (Ok(changed), after) = (outcome, self.devices_under(number)) else { continue };
            *changed = after.abs_diff(before);
            self.orders.delivered.remove(&number);
            self.orders.delivered.extend((after > 0).then_some((number, (now.instant, order.until))));
        }
        self.cappings.note_orders();
        self.review_due = now.instant;
        outcomes
    }

    fn devices_under(&self, number: u64) -> usize {
        let (time, devices) = (self.order_time(), self.orders.devices.values());
        let in_force = self.orders.books.iter().filter_map(|(home, book)| {
            let scope = &book.standing().get(&number).filter(|order| time < order.until)?.scope;
            Some(
                devices
                    .clone()
                    .filter(|(own, bus, device)| own == home && scope.covers(*bus, device))
                    .count(),
            )
        });
        in_force.sum()
    }

    fn check_order(
        &self,
        home: HostId,
        book: &OrderBook,
        number: u64,
        order: &StandingOrder,
    ) -> Result<(), OrderRefusal> {
        let time = self.order_time();
        match book.standing().get(&number) {
            Some(known) if !known.asks_the_same_as(order) => return Err(OrderRefusal::NumberIsTaken),
            None if book.is_full(time) => return Err(OrderRefusal::ShardIsFull),
            _ => {}
        }
        for (own, bus, device) in self.orders.devices.values() {
            let others = || book.in_force(*bus, device, time).filter(|&(other, _)| other != number).count();
            if *own == home && order.scope.covers(*bus, device) && others() >= StandingOrder::FOR_A_DEVICE_MAX
            {
                return Err(OrderRefusal::DeviceIsFull(device.id));
            }
        }
        Ok(())
    }

    /// By their numbers.
    pub fn kept_orders(&self) -> BTreeMap<u64, KeptOrder> {
        let mut all = BTreeMap::new();
        for (&number, StandingOrder { scope, until, .. }) in
            self.orders.books.values().flat_map(OrderBook::standing)
        {
            let kept = all.entry(number).or_insert(KeptOrder { is_expired: true, ..KeptOrder::default() });
            kept.is_expired &= *until <= self.order_time();
            kept.subtree.extend(scope.buses.iter().flatten().filter(|_| scope.is_subtree));
            kept.is_fleet_wide = scope.buses.is_none() && scope.devices.is_none();
            kept.devices.extend(scope.devices.iter().flatten());
        }
        all
    }

    /// Whether one of its shards knows that this order has been lifted.
    pub fn knows_lifting_of(&self, number: u64) -> bool {
        self.orders.books.values().any(|book| book.is_lifted(number))
    }

    /// Each device that it can drive, and that has orders in force. One that is switched out counts only for a cap.
    pub fn ordered_devices(&self, now: Instant) -> Vec<OrderedDevice<'_>> {
        let mut all = Vec::new();
        if self.orders.books.values().all(|book| book.standing().is_empty()) {
            return all;
        }
        let buses = self
            .buses
            .iter()
            .map(|bus| (&bus.config.site, bus.supervising.as_ref().map(|own| own.supervisor.statuses(now))));
        let former = self.cappings.former_sites.iter().map(|one| &one.site).filter(|site| self.has_cap(site));
        for (site, statuses) in buses.chain(former.map(|site| (site, self.partings.statuses(site.bus, now))))
        {
            let mut statuses =
                statuses.or_else(|| self.cappings.statuses(site.bus, now)).into_iter().flatten();
            for device in &site.devices {
                let (orders, status) = (self.orders_of(device.id), statuses.next());
                let is_capped = self.restraint_of(device.id).is_some_and(Restraint::has_bound);
                if is_capped || (!orders.is_empty() && self.place_of(site.bus).is_some()) {
                    all.push(OrderedDevice { site, device: device.id, orders, status });
                }
            }
        }
        all
    }
}
