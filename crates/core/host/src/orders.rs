//! An operator's orders. Each shard has one [book](crate::order_book) of them, which is saved with its first bus and copied to its standbys.
//!
//! An order changes an inverter's fallback cap, and a successor that cannot read the inverter proves its sessions on the
//! cap in its record. So the record never has a lower one than the orders [could leave](OrderBook::highest_fallback_mw), and the
//! case's own cap is taken away only once every standby has that record.

mod telling;

use crate::order_book::{OrderBook, Scope, StandingOrder};
use crate::shard::Guard;
use crate::{FormerSite, Host, Now, Output, Record, Tap};
use feederwide_controller::{Records, Slot};
use feederwide_model::{
    BusId, Device, DeviceId, DeviceKind, HostId, InjectionRange, Instant, Site, UnixTime,
};
use feederwide_supervisor::{DeviceRecord, DeviceStatus, Restraint, Supervisor};
use std::collections::{BTreeMap, BTreeSet};

/// The books of a host's shards.
#[derive(Default)]
pub(crate) struct Orders {
    /// By the shards' homes.
    books: BTreeMap<HostId, OrderBook>,
    /// The buses under which those are saved.
    keepers: BTreeSet<BusId>,
    /// The shards whose standbys may lack the records that go with the book, each since when.
    uncopied: BTreeMap<HostId, Instant>,
    /// While there are books: each device, also if it is switched out, after its home and its bus.
    devices: BTreeMap<DeviceId, (HostId, BusId, Device)>,
    /// When the operator last delivered each order in force to this process, and when it ends.
    delivered: BTreeMap<u64, (Instant, UnixTime)>,
    /// By shard: the caps, or ends of caps, that this process has from the operator, and has seen in no holder's copy.
    untold: BTreeMap<HostId, BTreeSet<u64>>,
    /// What they asked of the devices that are switched out, when those were last seen to.
    of_former: BTreeMap<DeviceId, Restraint>,
}

/// What the orders ask of each of a bus's devices, and when one of those was last delivered.
pub(crate) struct ToldOrders(Vec<(Option<Restraint>, Option<Instant>)>);

impl ToldOrders {
    pub fn tell(self, supervisor: &mut Supervisor, now: Instant) {
        for (position, (restraint, delivered_at)) in self.0.into_iter().enumerate() {
            supervisor.restrain(position, restraint, now);
            delivered_at.into_iter().for_each(|at| supervisor.note_order_delivered(position, at));
        }
    }
}

impl Orders {
    /// Takes the books out of what a disk holds.
    pub fn open(saved: &mut BTreeMap<BusId, BTreeMap<Slot, Record>>, now: Now) -> Self {
        let mut orders = Self::default();
        for (&bus, records) in saved {
            let record = records.remove(&Slot::Orders);
            let book = record.and_then(|record| Records::of_bus(bus).open(Slot::Orders, &record));
            if let Some((home, book)) = book.filter(|(_, book)| *book != OrderBook::default()) {
                orders.books.entry(home).or_default().merge(&book, StandingOrder::LIFTED);
                orders.keepers.insert(bus);
                orders.uncopied.insert(home, now.instant);
            }
        }
        orders
    }

    pub fn is_empty(&self) -> bool {
        self.books.is_empty()
    }

    fn all(&self) -> OrderBook {
        let mut all = OrderBook::default();
        self.books.values().for_each(|book| all.merge(book, StandingOrder::LIFTED));
        all
    }

    fn of(&self, device: DeviceId) -> Option<(&OrderBook, BusId, &Device)> {
        let (home, bus, device) = self.devices.get(&device)?;
        Some((self.books.get(home)?, *bus, device))
    }
}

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

/// Why an order was not taken.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TooManyOrders {
    /// This device has [`StandingOrder::FOR_A_DEVICE_MAX`] others.
    ForDevice(DeviceId),
    /// A shard has [`StandingOrder::FOR_A_SHARD_MAX`] others.
    ForShard,
}

impl<T: Tap> Host<T> {
    /// Takes the order with this `number`, or its end. It is safe once all the writes so far are durable.
    /// Returns how many devices have come under it, or left it.
    pub fn on_order(
        &mut self,
        now: Now,
        number: u64,
        order: &StandingOrder,
        out: &mut Vec<Output>,
    ) -> Result<usize, TooManyOrders> {
        if self.orders.devices.is_empty() {
            self.list_devices(&self.cappings.former_sites.clone());
        }
        let (time, before) = (self.order_time(), self.devices_under(number));
        if time < order.until {
            self.check_room(number, order)?;
        }
        for shard in 0..self.shards.len() {
            if self.amend_book(shard, |book| book.enter(number, order, time), now.instant, out) {
                self.tell_candidates(shard, number);
            }
        }
        if self.shards.is_empty() {
            self.keep_for_later(number, order, now.instant, out);
        }
        let after = self.devices_under(number);
        self.orders.delivered.retain(|&other, &mut (_, until)| other != number && time < until);
        self.orders.delivered.extend((after > 0).then_some((number, (now.instant, order.until))));
        self.cappings.note_orders();
        self.review_due = now.instant;
        Ok(after.abs_diff(before))
    }

    /// A host whose buses are all switched out keeps one book, which each shard gets as it returns.
    fn keep_for_later(&mut self, number: u64, order: &StandingOrder, now: Instant, out: &mut Vec<Output>) {
        let mut book = self.orders.all();
        book.enter(number, order, self.order_time());
        if book == self.orders.all() {
            return;
        }
        for &bus in &self.orders.keepers {
            let record = Records::of_bus(bus).seal(Slot::Orders, &(self.number, book.clone()));
            self.disk.write(bus, Slot::Orders, record.into(), now, out);
        }
        self.orders.books = [(self.number, book)].into();
    }

    fn devices_under(&self, number: u64) -> usize {
        self.orders.devices.keys().filter(|&&device| self.orders_of(device).contains(&number)).count()
    }

    fn check_room(&self, number: u64, order: &StandingOrder) -> Result<(), TooManyOrders> {
        if !self.orders.books.values().all(|book| book.has_room_for(number, self.order_time())) {
            return Err(TooManyOrders::ForShard);
        }
        for (&id, (_, bus, device)) in &self.orders.devices {
            let own = self.orders_of(id);
            let is_full = own.len() >= StandingOrder::FOR_A_DEVICE_MAX && !own.contains(&number);
            if is_full && order.scope.covers(*bus, device) {
                return Err(TooManyOrders::ForDevice(id));
            }
        }
        Ok(())
    }

    /// What the orders in force ask of a device. Its driver needs that with each request.
    pub fn restraint_of(&self, id: DeviceId) -> Option<Restraint> {
        let (home, bus, device) = self.orders.devices.get(&id)?;
        let wanted = self.orders.books.get(home)?.restraint(*bus, device, self.order_time())?;
        let must_keep_cap = device.kind == DeviceKind::Solar
            && device.fallback_mw.is_some()
            && self.orders.uncopied.contains_key(home)
            && !self.devices.get(&id).is_some_and(|record| record.is_handed_back);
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

    /// Each device that it can drive, and that has orders in force. One that is switched out counts only for a cap.
    pub fn ordered_devices(&self, now: Instant) -> Vec<OrderedDevice<'_>> {
        let mut all = Vec::new();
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
        ToldOrders(equipment.map(|device| (self.restraint_of(device), delivered_at(device))).collect())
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

    /// Saves, copies and carries out a `change` of a shard's book, if it is any. Returns whether it is.
    fn amend_book(
        &mut self,
        shard: usize,
        change: impl FnOnce(&mut OrderBook),
        now: Instant,
        out: &mut Vec<Output>,
    ) -> bool {
        let home = self.shards[shard].home;
        let before = self.orders.books.get(&home).cloned().unwrap_or_default();
        let mut book = before.clone();
        change(&mut book);
        let is_changed = book != before;
        if is_changed {
            book.grow_subtrees(&self.children());
            self.doubt_hand_backs(shard, &book.caps_not_in(&before), now, out);
            self.orders.books.insert(home, book);
            self.put_book_in_force(shard, now, out);
            self.cappings.note_orders();
        }
        is_changed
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

    fn put_book_in_force(&mut self, shard: usize, now: Instant, out: &mut Vec<Output>) {
        let (home, places) = (self.shards[shard].home, self.shards[shard].places.clone());
        let Some(record) = self.book_record(places[0]) else { return };
        self.disk.write(self.bus_numbers[places[0]], Slot::Orders, record.into(), now, out);
        self.orders.keepers.insert(self.bus_numbers[places[0]]);
        self.orders.uncopied.insert(home, now);
        self.copy_orders(places[0], now);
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

    /// The record of a shard's book, if that has one and its first bus is at `place`.
    fn book_record(&self, place: usize) -> Option<Vec<u8>> {
        let shard = Some(&self.shards[self.buses[place].shard]).filter(|shard| shard.places[0] == place)?;
        let content = (shard.home, self.orders.books.get(&shard.home)?.clone());
        Some(Records::of_bus(self.bus_numbers[place]).seal(Slot::Orders, &content))
    }

    pub(crate) fn copy_orders(&mut self, place: usize, now: Instant) {
        if let Some(record) = self.book_record(place) {
            self.copy(place, Slot::Orders, &record, now);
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
        let opened =
            Records::of_bus(self.bus_numbers[place]).open::<(HostId, OrderBook)>(Slot::Orders, record);
        let Some((_, theirs)) = opened else { return };
        self.merge_book(self.buses[place].shard, theirs.clone(), now, out);
        self.note_told(self.buses[place].shard, &theirs);
    }

    fn merge_book(&mut self, shard: usize, theirs: OrderBook, now: Instant, out: &mut Vec<Output>) {
        if self.orders.devices.is_empty() {
            self.list_devices(&self.cappings.former_sites.clone());
        }
        let theirs = theirs.cut_to(&self.bus_numbers, &self.orders.devices.keys().copied().collect());
        let time = self.order_time();
        self.amend_book(shard, |book| book.merge(&theirs, time), now, out);
    }

    /// After a start or a reload. A shard that is new here gets all the orders that the host has.
    pub(crate) fn share_out_orders(
        &mut self,
        former_sites: &[FormerSite],
        now: Instant,
        out: &mut Vec<Output>,
    ) {
        self.orders.devices.clear();
        if self.shards.is_empty() {
            // Its number may have changed with its buses.
            if !self.orders.books.is_empty() {
                self.orders.books = [(self.number, self.orders.all())].into();
            }
            self.orders.keepers.extend(former_sites.first().map(|former| former.site.bus));
            return self.list_devices(former_sites);
        }
        if self.orders.books.is_empty() {
            return;
        }
        self.list_devices(former_sites);
        let (all, children) = (self.orders.all(), self.children());
        let former_keepers = std::mem::take(&mut self.orders.keepers);
        for shard in 0..self.shards.len() {
            let book = self.orders.books.entry(self.shards[shard].home).or_insert_with(|| all.clone());
            book.grow_subtrees(&children);
            self.put_book_in_force(shard, now, out);
        }
        // A book that no shard keeps up would miss the liftings.
        self.orders.books.retain(|&home, _| self.shards.iter().any(|shard| shard.home == home));
        for &bus in former_keepers.difference(&self.orders.keepers) {
            let empty = Records::of_bus(bus).seal(Slot::Orders, &(self.number, OrderBook::default()));
            self.disk.write(bus, Slot::Orders, empty.into(), now, out);
        }
    }

    fn list_devices(&mut self, former_sites: &[FormerSite]) {
        // A site whose shard is gone goes by a book that the host still keeps up.
        let former = former_sites.iter().map(|one| {
            let shard = self.shards.iter().find(|shard| Some(shard.home) == one.home).or(self.shards.first());
            (shard.map_or(self.number, |shard| shard.home), &one.site)
        });
        for (home, site) in former.chain(self.buses.iter().map(|bus| (bus.config.home, &bus.config.site))) {
            self.orders
                .devices
                .extend(site.devices.iter().map(|&device| (device.id, (home, site.bus, device))));
        }
    }

    /// The host's buses, by their parents.
    fn children(&self) -> BTreeMap<BusId, Vec<BusId>> {
        let mut children = BTreeMap::<_, Vec<_>>::new();
        for site in self.buses.iter().map(|bus| &bus.config.site) {
            if let Some(port) = site.parent_port() {
                children.entry(site.neighbours[port]).or_default().push(site.bus);
            }
        }
        children
    }

    /// One wall clock that is ahead must not end an order.
    fn order_time(&self) -> UnixTime {
        let error_us = (self.failover.wall_clock_error_s() * 1e6) as i64;
        UnixTime::from_micros(self.last_step.wall.as_micros().saturating_sub(error_us).max(0))
    }
}
