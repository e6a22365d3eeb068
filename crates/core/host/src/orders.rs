//! An operator's orders. Each shard has one [book](crate::order_book) of them, also while all its buses are switched out.
//!
//! An order changes an inverter's fallback cap, and a successor that cannot read the inverter proves its sessions on the
//! cap in its record. So the record never has a lower one than the orders [could leave](OrderBook::highest_fallback_mw), and the
//! case's own cap is taken away only once every standby has that record.

mod doubt;
mod expiry;
mod keeping;
mod numbers;
mod taking;
mod telling;

pub use doubt::LostOrders;
pub use keeping::saved_orders;
pub use taking::{KeptOrder, OrderRefusal, OrderedDevice};

use crate::order_book::{Demand, OrderBook, Scope, StandingOrder};
use crate::shard::Guard;
use crate::{Host, Output, Tap};
use feederwide_controller::Slot;
use feederwide_model::{
    BusId, Device, DeviceId, DeviceKind, HostId, InjectionRange, Instant, Site, UnixTime,
};
use feederwide_supervisor::{DeviceRecord, Doubt, Restraint, Supervisor};
use std::collections::{BTreeMap, BTreeSet};

/// The books of a host's shards.
#[derive(Default)]
pub(crate) struct Orders {
    /// By the shards' homes.
    books: BTreeMap<HostId, OrderBook>,
    /// For each shard, the bus under which its book is saved.
    keepers: BTreeMap<HostId, BusId>,
    /// The buses whose records hold anything.
    occupied: BTreeSet<BusId>,
    deposits: keeping::Deposits,
    /// By the numbers of the standing orders.
    meant: BTreeMap<u64, numbers::Meant>,
    /// The devices that a former process may have capped, for an order that this one lacks.
    doubted: BTreeMap<DeviceId, Doubt>,
    /// The pieces of its deposit that have come back, and that it cannot open. They stay in it until they are lifted.
    unreadable: BTreeSet<Vec<u8>>,
    /// Whether its disk had the orders, so that such pieces show no more than a new key.
    has_own_copy: bool,
    clock: expiry::OrderClock,
    /// The shards whose standbys may lack the records that go with the book, each since when.
    uncopied: BTreeMap<HostId, Instant>,
    /// While there are books: each device, also if it is switched out, after its home and its bus.
    devices: BTreeMap<DeviceId, (HostId, BusId, Device)>,
    /// When the operator last delivered each order in force to this process, and when it ends.
    delivered: BTreeMap<u64, (Instant, UnixTime)>,
    /// What they asked of the devices that are switched out, when those were last seen to.
    of_former: BTreeMap<DeviceId, Restraint>,
}

/// What the orders ask of each of a bus's devices, in order.
pub(crate) struct ToldOrders(Vec<Told>);

struct Told {
    restraint: Option<Restraint>,
    /// The numbers of those that hand it back.
    hand_backs: Vec<u64>,
    /// When one was last delivered.
    delivered_at: Option<Instant>,
    /// Whether some may have gone with a disk.
    doubt: Option<Doubt>,
}

impl ToldOrders {
    pub fn tell(self, supervisor: &mut Supervisor, now: Instant) {
        for (position, Told { restraint, hand_backs, delivered_at, doubt }) in self.0.into_iter().enumerate()
        {
            supervisor.restrain(position, restraint, now);
            supervisor.note_hand_backs(position, hand_backs);
            supervisor.set_doubt(position, doubt);
            delivered_at.into_iter().for_each(|at| supervisor.note_order_delivered(position, at));
        }
    }
}

impl Orders {
    pub fn is_empty(&self) -> bool {
        self.books.is_empty()
    }

    fn of(&self, device: DeviceId) -> Option<(&OrderBook, BusId, &Device)> {
        let (home, bus, device) = self.devices.get(&device)?;
        Some((self.books.get(home)?, *bus, device))
    }
}

impl<T: Tap> Host<T> {
    /// What the orders in force ask of a device. Its driver needs that with each request.
    pub fn restraint_of(&self, id: DeviceId) -> Option<Restraint> {
        let (home, bus, device) = self.orders.devices.get(&id)?;
        let wanted = self.orders.books.get(home)?.restraint(*bus, device, self.order_time())?;
        let must_keep_cap = device.kind == DeviceKind::Solar
            && device.fallback_mw.is_some()
            && self.orders.uncopied.contains_key(home)
            && !self
                .devices
                .get(&id)
                .is_some_and(|record| record.is_handed_back_for(&self.hand_backs_of(id)));
        Some(if wanted == Restraint::HandBack && must_keep_cap {
            Restraint::BEFORE_HAND_BACK
        } else {
            wanted
        })
    }

    /// The numbers of the orders in force for a device.
    fn orders_of(&self, device: DeviceId) -> Vec<u64> {
        let Some((book, bus, device)) = self.orders.of(device) else { return Vec::new() };
        book.in_force(bus, device, self.order_time()).map(|(number, _)| number).collect()
    }

    /// Of those, the ones that hand it back.
    fn hand_backs_of(&self, device: DeviceId) -> Vec<u64> {
        let Some((book, bus, device)) = self.orders.of(device) else { return Vec::new() };
        let in_force = book.in_force(bus, device, self.order_time());
        in_force.filter_map(|(number, demand)| (demand == Demand::HandBack).then_some(number)).collect()
    }

    /// Tells a bus's supervisor which orders are in force now.
    pub(crate) fn restrain(&mut self, place: usize, now: Instant) {
        self.note_copied(self.buses[place].shard, now);
        let told = self.told_orders(self.buses[place].config.site.equipment());
        if let Some(own) = &mut self.buses[place].supervising {
            told.tell(&mut own.supervisor, now);
        }
    }

    pub(crate) fn told_orders(&self, equipment: impl Iterator<Item = DeviceId>) -> ToldOrders {
        let delivered_at = |device| {
            self.orders_of(device)
                .iter()
                .filter_map(|number| Some(self.orders.delivered.get(number)?.0))
                .max()
        };
        let told = |device| Told {
            restraint: self.restraint_of(device),
            hand_backs: self.hand_backs_of(device),
            delivered_at: delivered_at(device),
            doubt: self.doubt_about(device),
        };
        ToldOrders(equipment.map(told).collect())
    }

    pub(crate) fn has_cap(&self, site: &Site) -> bool {
        site.devices.iter().any(|device| self.restraint_of(device.id).is_some_and(Restraint::has_bound))
    }

    /// Only a release loosens or removes what a device keeps by itself. So a bus that is switched out gets one when that may be needed.
    pub(crate) fn release_former_for_orders(&mut self) {
        let mut asked = BTreeMap::new();
        for former in &self.cappings.former_sites {
            for id in former.site.equipment() {
                asked.extend(self.restraint_of(id).map(|restraint| (id, restraint)));
                let (before, after) = (self.orders.of_former.get(&id), asked.get(&id));
                if before != after && (before.is_some() || after.is_some_and(|new| !new.has_bound())) {
                    self.partings.release_again(former);
                }
            }
        }
        self.orders.of_former = asked;
    }

    /// A standby that is away stops believing a cap by itself, in time.
    fn note_copied(&mut self, index: usize, now: Instant) {
        let shard = &self.shards[index];
        let Some(&since) = self.orders.uncopied.get(&shard.home) else { return };
        let is_all_sent = || shard.places.iter().all(|&place| self.buses[place].running.is_some());
        let are_informed = self.failover.has_copied_all(shard.home, Slot::Orders.number(), now);
        if shard.guard != Guard::Standbys
            || ((are_informed || since + InjectionRange::CAP_LIFETIME <= now) && is_all_sent())
        {
            self.orders.uncopied.remove(&shard.home);
            for place in shard.places.clone() {
                self.restrain(place, now);
                self.tell_supervisor(place, |_| {});
            }
        }
    }

    /// Replaces a device's record.
    pub(crate) fn put_device(&mut self, device: DeviceId, record: DeviceRecord) {
        self.devices.insert(device, record);
        self.raise_recorded_cap(device);
    }

    /// Returns whether that was needed.
    fn raise_recorded_cap(&mut self, id: DeviceId) -> bool {
        let highest_mw = self
            .orders
            .of(id)
            .and_then(|(book, bus, device)| book.highest_fallback_mw(bus, device, self.order_time()));
        let is_too_low = |record: &&mut DeviceRecord| record.cap_mw.is_some() && record.cap_mw < highest_mw;
        self.devices.get_mut(&id).filter(is_too_low).map(|record| record.cap_mw = highest_mw).is_some()
    }

    /// Replaces the book of the shard with this `home` by one that has grown from it by what it was `told`, if it has.
    fn amend_book<'a>(
        &mut self,
        home: HostId,
        mut book: OrderBook,
        told: impl IntoIterator<Item = (u64, &'a StandingOrder)>,
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        self.list_devices();
        let empty = OrderBook::default();
        let before = self.orders.books.get(&home).unwrap_or(&empty);
        if book == *before {
            return;
        }
        let (children, own) =
            (self.children(), self.orders.devices.values().filter(|(own, ..)| *own == home));
        book.grow_subtrees(&children);
        book.narrow_liftings(
            before,
            told,
            &Vec::from_iter(own.map(|(_, bus, device)| (*bus, device))),
            &children,
        );
        let new_caps = book.caps_not_in(before);
        if let Some(shard) = self.shards.iter().position(|shard| shard.home == home) {
            self.doubt_hand_backs(shard, &new_caps, now, out);
        }
        self.put_book_in_force(home, book, now, out);
    }

    /// Another host may have put these caps in devices that are on record as handed back, even if they have been lifted since.
    fn doubt_hand_backs(&mut self, shard: usize, caps: &[&Scope], now: Instant, out: &mut Vec<Output>) {
        for place in self.shards[shard].places.clone() {
            let (bus, mut must_save) = (&mut self.buses[place], false);
            for (position, device) in bus.config.site.devices.iter().enumerate() {
                let record = self.devices.get_mut(&device.id).filter(|record| record.is_handed_back);
                if let Some(record) =
                    record.filter(|_| caps.iter().any(|cap| cap.covers(bus.config.site.bus, device)))
                {
                    (record.is_handed_back, must_save) = (false, true);
                    bus.supervising.iter_mut().for_each(|own| own.supervisor.restrain(position, None, now));
                }
            }
            if must_save {
                self.save_devices(place, now, out);
            }
        }
    }

    /// Saves a shard's book, passes it on and carries it out.
    fn put_book_in_force(&mut self, home: HostId, mut book: OrderBook, now: Instant, out: &mut Vec<Output>) {
        self.list_devices();
        self.note_meant_devices(&mut book);
        self.note_standing_caps(home, &book, false);
        self.orders.books.insert(home, book);
        self.save_book(home, now, out);
        self.tell_book(home, now);
        self.cappings.note_orders();
        let Some(shard) = self.shards.iter().find(|shard| shard.home == home) else {
            self.orders.uncopied.remove(&home);
            return;
        };
        let places = shard.places.clone();
        self.orders.uncopied.insert(home, now);
        for &place in &places {
            let devices = Vec::from_iter(self.buses[place].config.site.equipment());
            if devices.into_iter().filter(|&device| self.raise_recorded_cap(device)).count() > 0 {
                self.save_devices(place, now, out);
            }
        }
        for place in places {
            self.restrain(place, now);
            self.tell_supervisor(place, |_| {});
        }
    }

    fn list_devices(&mut self) {
        if self.orders.devices.is_empty() {
            let devices = self.sites_by_home().flat_map(|(home, site)| {
                site.devices.iter().map(move |&device| (device.id, (home, site.bus, device)))
            });
            self.orders.devices = devices.collect();
        }
    }

    /// The host's buses, by their parents.
    fn children(&self) -> BTreeMap<BusId, Vec<BusId>> {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for (_, site) in self.sites_by_home() {
            if let Some(port) = site.parent_port() {
                children.entry(site.neighbours[port]).or_default().push(site.bus);
            }
        }
        children
    }
}
