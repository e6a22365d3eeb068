//! An operator's orders as a host keeps them: with their scopes, so that they bear on a device whenever that is added.

use feederwide_controller::tagged;
use feederwide_controller::tagged::{Tagged, Value};
use feederwide_model::{BusId, Device, DeviceId, DeviceKind, UnixTime};
use feederwide_supervisor::{Cap, Restraint};
use std::collections::{BTreeMap, BTreeSet};

/// So many liftings are kept. That is one a day for twenty years, and bounds what a faulty host can add.
const LIFTED_MAX: usize = 8192;

/// A lifted order keeps a list of its scope only if that is no longer than this.
const LISTED_IN_LIFTED_MAX: usize = 4;

/// One order.
#[derive(Clone, Debug, PartialEq)]
pub struct StandingOrder {
    /// What it asks of each device.
    pub demand: Demand,
    /// Which devices those are.
    pub scope: Scope,
    /// When it ends.
    pub until: UnixTime,
}

impl StandingOrder {
    /// The end of one that has been lifted, so that no wrong clock can keep it in force.
    pub const LIFTED: UnixTime = UnixTime::from_micros(0);
    /// That of one which does not expire.
    pub const FOR_GOOD: UnixTime = UnixTime::from_micros(i64::MAX);
    /// So many can be in force for one device.
    pub const FOR_A_DEVICE_MAX: usize = 8;
    /// And so many for one shard.
    pub const FOR_A_SHARD_MAX: usize = 1024;

    /// Whether both can be parts of one order.
    pub(crate) fn asks_the_same_as(&self, other: &Self) -> bool {
        let form = |Self { demand, scope, .. }: &Self| {
            (*demand, scope.kinds_spared(), scope.is_subtree, scope.buses.is_some(), scope.devices.is_some())
        };
        form(self) == form(other)
    }

    /// What is kept of it for good. That is short, and still covers each device in which it may have left a cap.
    fn lifted(mut self) -> Self {
        if self.scope.is_empty() {
            self.scope = Scope { devices: Some(BTreeSet::new()), ..Scope::default() };
            self.demand = Demand::HandBack;
        }
        self.scope.buses.take_if(|buses| self.scope.is_subtree || buses.len() > LISTED_IN_LIFTED_MAX);
        self.scope.devices.take_if(|devices| devices.len() > LISTED_IN_LIFTED_MAX);
        Self { until: Self::LIFTED, ..self }
    }
}

/// What an order asks of a device.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Demand {
    /// It gets no setpoints.
    HandBack,
    /// It stays within this.
    Cap(Cap),
    /// Likewise, with bounds that are shares of its rating.
    CapAtShare(Cap),
}

impl Demand {
    /// Whether its bounds enclose 0. Any other would be a setpoint.
    fn is_valid(self) -> bool {
        let (Self::Cap(cap) | Self::CapAtShare(cap)) = self else { return true };
        [cap.export_mw, cap.import_mw].into_iter().flatten().all(|bound| (0.0..=1e6).contains(&bound))
    }

    pub(crate) fn cap_of(self, device: &Device) -> Option<Cap> {
        match self {
            Self::HandBack => None,
            Self::Cap(cap) => Some(cap),
            Self::CapAtShare(shares) => Some(shares.times(device.s_max_mva)),
        }
    }
}

/// An order is for the devices that meet all of this.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Scope {
    /// They are at these buses.
    pub buses: Option<BTreeSet<BusId>>,
    /// Whether each bus that comes to be fed from one of those joins them.
    pub is_subtree: bool,
    /// They are among these.
    pub devices: Option<BTreeSet<DeviceId>>,
    /// They are of none of these kinds.
    pub spared_kinds: Vec<DeviceKind>,
}

impl Scope {
    pub(crate) fn covers(&self, bus: BusId, device: &Device) -> bool {
        self.buses.as_ref().is_none_or(|buses| buses.contains(&bus))
            && self.devices.as_ref().is_none_or(|devices| devices.contains(&device.id))
            && !self.spared_kinds.contains(&device.kind)
            // A site has equipment of every kind, so an order for one kind alone spares it.
            && !(device.is_connection() && self.kinds_spared().len() > 1)
    }

    /// Each once, and in one order.
    fn kinds_spared(&self) -> Vec<DeviceKind> {
        let kinds = [DeviceKind::Solar, DeviceKind::Battery, DeviceKind::Flex];
        kinds.into_iter().filter(|kind| self.spared_kinds.contains(kind)).collect()
    }

    fn is_empty(&self) -> bool {
        self.buses.as_ref().is_some_and(BTreeSet::is_empty)
            || self.devices.as_ref().is_some_and(BTreeSet::is_empty)
    }

    fn grow(&mut self, children: &BTreeMap<BusId, Vec<BusId>>) {
        let Some(buses) = self.buses.as_mut().filter(|_| self.is_subtree) else { return };
        let mut open = Vec::from_iter(buses.iter().copied());
        while let Some(bus) = open.pop() {
            open.extend(children.get(&bus).into_iter().flatten().filter(|&&child| buses.insert(child)));
        }
    }

    /// It then covers the same of these `devices` with the shortest lists, and grows no further.
    fn narrow_to(&mut self, devices: &[(BusId, &Device)]) {
        let covered = devices.iter().filter(|(bus, device)| self.covers(*bus, device));
        let (buses, ids): (BTreeSet<_>, BTreeSet<_>) = covered.map(|(bus, device)| (*bus, device.id)).unzip();
        self.buses = self.buses.is_some().then_some(buses);
        self.devices = self.devices.is_some().then_some(ids);
        self.is_subtree = false;
    }

    /// Each host is sent only its own part of the lists.
    fn join(&mut self, other: &Self) {
        if let Some((own, more)) = self.buses.as_mut().zip(other.buses.as_ref()) {
            own.extend(more);
        }
        if let Some((own, more)) = self.devices.as_mut().zip(other.devices.as_ref()) {
            own.extend(more);
        }
    }
}

/// The orders of one shard, by their numbers. An order only ever gains devices or ends sooner, so copies can be merged in any order.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct OrderBook {
    /// With those that have expired, since the clock that says so may be wrong.
    standing: BTreeMap<u64, StandingOrder>,
    lifted: BTreeMap<u64, StandingOrder>,
    /// The standing orders that this host has only from another. No copy has this.
    pub hearsay: BTreeSet<u64>,
    /// Each number of a device that an order names, and that has passed to another device. No copy has this either.
    pub spared: BTreeSet<(u64, DeviceId)>,
}

// `controller/src/store/layout.rs` has the rules for tags.
tagged! {
    struct StandingOrder { 0 demand, 1 scope, 2 until };

    enum Demand { 0 HandBack, 1 Cap(cap), 2 CapAtShare(shares) };

    struct Scope { 0 buses, 1 is_subtree, 2 devices, 3 spared_kinds };
}

/// One map of all its orders. Nothing is read that an operator could not have given, from a disk or from another host.
impl Tagged for OrderBook {
    fn write(&self) -> Value {
        Vec::from_iter(self.entries().map(|(number, order)| (number, order.write()))).write()
    }

    fn read(value: Value) -> Option<Self> {
        let mut all = BTreeMap::<u64, StandingOrder>::read(value)?;
        all.retain(|_, order| order.demand.is_valid());
        all.values_mut().for_each(|order| order.scope.spared_kinds = order.scope.kinds_spared());
        let (lifted, standing) = all.into_iter().partition(|(_, order)| order.until <= StandingOrder::LIFTED);
        Some(Self { standing, lifted, ..Self::default() })
    }
}

impl OrderBook {
    /// What a new shard gets from the `books` of its host's others.
    pub fn inherited_from<'a>(books: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut all = Self::default();
        for book in books {
            let own = book.entries().filter(|(number, _)| !book.hearsay.contains(number));
            own.for_each(|(number, order)| _ = all.enter(number, order, StandingOrder::FOR_GOOD));
        }
        all
    }

    /// Takes an order, or more devices or an earlier end for one that it has. Returns whether one more order stands.
    fn enter(&mut self, number: u64, order: &StandingOrder, time: UnixTime) -> bool {
        if order.until <= StandingOrder::LIFTED {
            self.lift(number, order);
        } else if let Some(known) = self.standing.get_mut(&number) {
            if known.asks_the_same_as(order) {
                known.until = known.until.min(order.until);
                known.scope.join(&order.scope);
            }
        } else if !(self.is_lifted(number) || order.scope.is_empty() || self.is_full(time)) {
            self.standing.insert(number, order.clone());
            self.forget_longest_expired();
            return self.standing.contains_key(&number);
        }
        false
    }

    fn lift(&mut self, number: u64, order: &StandingOrder) {
        if self.is_lifted(number) {
            return;
        }
        let known = self.standing.remove(&number);
        if self.lifted.len() >= LIFTED_MAX {
            // Two full books must not trade their oldest liftings for ever.
            if known.is_none() && self.lifted.keys().next() > Some(&number) {
                return;
            }
            self.lifted.pop_first();
        }
        self.hearsay.remove(&number);
        self.lifted.insert(number, known.unwrap_or_else(|| order.clone()).lifted());
    }

    /// A late copy of such an order has expired too. As many are kept as can be in force, so a wrong clock costs none.
    fn forget_longest_expired(&mut self) {
        if self.standing.len() > 2 * StandingOrder::FOR_A_SHARD_MAX
            && let Some((&number, _)) = self.standing.iter().min_by_key(|(_, order)| order.until)
        {
            self.standing.remove(&number);
            self.hearsay.remove(&number);
        }
    }

    pub fn take_from_operator(&mut self, number: u64, order: &StandingOrder, time: UnixTime) {
        self.enter(number, order, time);
        self.hearsay.remove(&number);
    }

    /// Takes all that `other` knows. If it `is_hearsay`, that may be another host's word alone.
    pub fn merge(&mut self, other: &Self, time: UnixTime, is_hearsay: bool) {
        for (number, order) in other.entries() {
            if self.enter(number, order, time) && (is_hearsay || other.hearsay.contains(&number)) {
                self.hearsay.insert(number);
            }
        }
    }

    /// Whether an order in force asks anything that the book does not have under its number.
    pub fn would_tighten(&self, number: u64, order: &StandingOrder, time: UnixTime) -> bool {
        let has_it = self.standing.get(&number).is_some_and(|known| {
            let mut joined = known.scope.clone();
            joined.join(&order.scope);
            known.asks_the_same_as(order) && joined == known.scope
        });
        time < order.until && !(has_it || order.scope.is_empty() || self.is_lifted(number))
    }

    pub fn is_full(&self, time: UnixTime) -> bool {
        self.standing.values().filter(|order| time < order.until).count() >= StandingOrder::FOR_A_SHARD_MAX
    }

    pub fn is_empty(&self) -> bool {
        self.entries().next().is_none()
    }

    pub fn is_lifted(&self, number: u64) -> bool {
        self.lifted.contains_key(&number)
    }

    pub fn standing(&self) -> &BTreeMap<u64, StandingOrder> {
        &self.standing
    }

    /// The liftings come first, since they make room.
    pub fn entries(&self) -> impl Iterator<Item = (u64, &StandingOrder)> {
        self.lifted.iter().chain(&self.standing).map(|(&number, order)| (number, order))
    }

    /// With no other buses and devices in its lists than these.
    pub fn cut_to(mut self, buses: &BTreeSet<BusId>, devices: &BTreeSet<DeviceId>) -> Self {
        for StandingOrder { scope, .. } in self.standing.values_mut().chain(self.lifted.values_mut()) {
            scope.buses.iter_mut().for_each(|own| own.retain(|bus| buses.contains(bus)));
            scope.devices.iter_mut().for_each(|own| own.retain(|device| devices.contains(device)));
        }
        self
    }

    /// The scopes of the caps that `other` has never heard of.
    pub fn caps_not_in(&self, other: &Self) -> Vec<&Scope> {
        let is_new = |number| !other.is_lifted(number) && !other.standing.contains_key(&number);
        let new = self.entries().filter(|&(number, one)| one.demand != Demand::HandBack && is_new(number));
        new.map(|(_, order)| &order.scope).collect()
    }

    /// Books that each fit one note, and that merge to this one. A new order changes only the last of them.
    pub fn pieces(&self) -> Vec<Self> {
        const LISTED_MAX: usize = 24;
        // In numbers of nine bytes: what a note has room for, and the most that an order takes without its lists.
        const ROOM: usize = 80;
        const BARE_ORDER: usize = 8;
        fn split<T: Copy + Ord>(list: &Option<BTreeSet<T>>) -> Vec<Option<BTreeSet<T>>> {
            let all = Vec::from_iter(list.iter().flatten().copied());
            if all.is_empty() {
                return vec![list.clone()];
            }
            all.chunks(LISTED_MAX).map(|part| Some(part.iter().copied().collect())).collect()
        }
        let (mut pieces, mut room) = (Vec::<Self>::new(), 0);
        for (number, order) in self.entries() {
            let (buses, devices) = (split(&order.scope.buses), split(&order.scope.devices));
            for at in 0..buses.len().max(devices.len()) {
                let (buses, devices) = (buses[at % buses.len()].clone(), devices[at % devices.len()].clone());
                let size = BARE_ORDER + buses.iter().flatten().count() + devices.iter().flatten().count();
                if room < size || at > 0 {
                    pieces.push(Self::default());
                    room = ROOM;
                }
                room -= size;
                let (is_subtree, spared_kinds) = (order.scope.is_subtree, order.scope.spared_kinds.clone());
                let piece = pieces.last_mut().expect("there is room in it");
                let entries = if self.is_lifted(number) { &mut piece.lifted } else { &mut piece.standing };
                entries.insert(
                    number,
                    StandingOrder { scope: Scope { buses, devices, is_subtree, spared_kinds }, ..*order },
                );
            }
        }
        pieces
    }

    /// Has a standing order that names devices name one more.
    pub fn add_device(&mut self, number: u64, id: DeviceId) {
        let named = self.standing.get_mut(&number).and_then(|order| order.scope.devices.as_mut());
        named.into_iter().for_each(|named| _ = named.insert(id));
    }

    /// Adds to each subtree all that it feeds, given the `children` of each bus.
    pub fn grow_subtrees(&mut self, children: &BTreeMap<BusId, Vec<BusId>>) {
        self.standing.values_mut().for_each(|order| order.scope.grow(children));
    }

    /// Has each lifting that is new since `before` list just what its order covered of the shard's `devices`. That order
    /// is as it stood then, or else as it was `told`.
    pub fn narrow_liftings<'a>(
        &mut self,
        before: &Self,
        told: impl IntoIterator<Item = (u64, &'a StandingOrder)>,
        devices: &[(BusId, &Device)],
        children: &BTreeMap<BusId, Vec<BusId>>,
    ) {
        for (number, order) in told.into_iter().filter(|&(number, _)| !before.is_lifted(number)) {
            let Some(lifting) = self.lifted.get_mut(&number) else { continue };
            let mut order = before.standing.get(&number).unwrap_or(order).clone();
            if !order.scope.is_empty() {
                order.scope.grow(children);
                order.scope.narrow_to(devices);
                *lifting = order.lifted();
            }
        }
    }

    /// Those that have not ended, and are for this device.
    pub fn in_force<'a>(
        &'a self,
        bus: BusId,
        device: &'a Device,
        time: UnixTime,
    ) -> impl Iterator<Item = (u64, Demand)> + 'a {
        let own = self.standing.iter().filter(move |&(&number, order)| {
            time < order.until
                && order.scope.covers(bus, device)
                && !self.spared.contains(&(number, device.id))
        });
        own.map(|(&number, order)| (number, order.demand))
    }

    /// The tightest cap holds, also for a device that is handed back.
    pub fn restraint(&self, bus: BusId, device: &Device, time: UnixTime) -> Option<Restraint> {
        let caps = || self.in_force(bus, device, time).map(|(_, demand)| demand.cap_of(device));
        let tightest = caps().flatten().reduce(Cap::and);
        if caps().any(|cap| cap.is_none()) {
            return Some(tightest.map_or(Restraint::HandBack, Restraint::CapOnly));
        }
        tightest.map(Restraint::Cap)
    }

    /// How high these orders or their ends may take an inverter's fallback cap, if any of them is or was for it.
    pub fn highest_fallback_mw(&self, bus: BusId, device: &Device, time: UnixTime) -> Option<f64> {
        let is_handed_back = self.in_force(bus, device, time).any(|(_, demand)| demand == Demand::HandBack);
        let is_concerned = device.kind == DeviceKind::Solar
            && self.entries().any(|(_, order)| order.scope.covers(bus, device));
        is_concerned.then(|| device.fallback_mw.filter(|_| !is_handed_back).unwrap_or(device.s_max_mva))
    }
}

#[cfg(test)]
mod tests;
