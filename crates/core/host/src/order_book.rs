//! An operator's orders as a host keeps them: with their scopes, so that they bear on a device whenever that is added.

use feederwide_controller::tagged;
use feederwide_model::{BusId, Device, DeviceId, DeviceKind, UnixTime};
use feederwide_supervisor::{Cap, Restraint};
use std::collections::{BTreeMap, BTreeSet};

/// So many orders that have ended are remembered, so that a late copy does not bring one back.
const ENDED_MAX: usize = 32;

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
    fn cap_of(self, device: &Device) -> Option<Cap> {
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
    }

    fn is_empty(&self) -> bool {
        self.buses.as_ref().is_some_and(BTreeSet::is_empty)
            || self.devices.as_ref().is_some_and(BTreeSet::is_empty)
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
pub(crate) struct OrderBook(BTreeMap<u64, StandingOrder>);

// `controller/src/store/layout.rs` has the rules for tags.
tagged! {
    newtype OrderBook;

    struct StandingOrder { 0 demand, 1 scope, 2 until };

    enum Demand { 0 HandBack, 1 Cap(cap), 2 CapAtShare(shares) };

    struct Scope { 0 buses, 1 is_subtree, 2 devices, 3 spared_kinds };
}

impl OrderBook {
    /// Takes an order, or more devices or an earlier end for one that it has.
    pub fn enter(&mut self, number: u64, order: &StandingOrder, time: UnixTime) {
        let was_in_force = self.0.get(&number).is_some_and(|known| time < known.until);
        if let Some(known) = self.0.get_mut(&number) {
            known.until = known.until.min(order.until);
            known.scope.join(&order.scope);
        } else if !order.scope.is_empty() && (order.until <= time || self.has_room_for(number, time)) {
            self.0.insert(number, order.clone());
        }
        let mut ended =
            Vec::from_iter(self.0.iter().filter(|(_, one)| one.until <= time).map(|(&number, _)| number));
        // One that has only just ended is the likeliest to come again.
        ended.sort_by_key(|&other| (was_in_force && other == number, other));
        for number in &ended[..ended.len().saturating_sub(ENDED_MAX)] {
            self.0.remove(number);
        }
    }

    pub fn has_room_for(&self, number: u64, time: UnixTime) -> bool {
        let others = self.0.iter().filter(|&(&other, order)| other != number && time < order.until);
        others.count() < StandingOrder::FOR_A_SHARD_MAX
    }

    /// Takes all that `other` knows.
    pub fn merge(&mut self, other: &Self, time: UnixTime) {
        for (&number, order) in &other.0 {
            self.enter(number, order, time);
        }
    }

    /// With no other buses and devices in its lists than these.
    pub fn cut_to(mut self, buses: &[BusId], devices: &BTreeSet<DeviceId>) -> Self {
        for Scope { buses: own_buses, devices: own_devices, .. } in
            self.0.values_mut().map(|order| &mut order.scope)
        {
            if let Some(own) = own_buses {
                own.retain(|bus| buses.binary_search(bus).is_ok());
            }
            if let Some(own) = own_devices {
                own.retain(|device| devices.contains(device));
            }
        }
        self
    }

    pub fn get(&self, number: u64) -> Option<&StandingOrder> {
        self.0.get(&number)
    }

    /// The scopes of the caps that `other` has never heard of.
    pub fn caps_not_in(&self, other: &Self) -> Vec<&Scope> {
        let new = self
            .0
            .iter()
            .filter(|(number, one)| one.demand != Demand::HandBack && !other.0.contains_key(number));
        new.map(|(_, order)| &order.scope).collect()
    }

    /// Books whose lists have at most `length` entries, and which merge to this one's order with this `number`.
    pub fn pieces_of(&self, number: u64, length: usize) -> Vec<Self> {
        fn split<T: Copy + Ord>(list: &Option<BTreeSet<T>>, length: usize) -> Vec<Option<BTreeSet<T>>> {
            let Some(all) = list.as_ref().map(|all| Vec::from_iter(all.iter().copied())) else {
                return vec![None];
            };
            all.chunks(length).map(|part| Some(part.iter().copied().collect())).collect()
        }
        let Some(order) = self.get(number).filter(|order| !order.scope.is_empty()) else { return Vec::new() };
        let (buses, devices) = (split(&order.scope.buses, length), split(&order.scope.devices, length));
        let pairs = buses.iter().cycle().zip(devices.iter().cycle()).take(buses.len().max(devices.len()));
        let piece = |(buses, devices): (&Option<_>, &Option<_>)| {
            let (is_subtree, spared_kinds) = (order.scope.is_subtree, order.scope.spared_kinds.clone());
            let scope = Scope { buses: buses.clone(), devices: devices.clone(), is_subtree, spared_kinds };
            Self([(number, StandingOrder { scope, ..*order })].into())
        };
        pairs.map(piece).collect()
    }

    /// Adds to each subtree all that it feeds, given the `children` of each bus.
    pub fn grow_subtrees(&mut self, children: &BTreeMap<BusId, Vec<BusId>>) {
        let subtrees = self.0.values_mut().filter(|order| order.scope.is_subtree);
        for buses in subtrees.filter_map(|order| order.scope.buses.as_mut()) {
            let mut open = Vec::from_iter(buses.iter().copied());
            while let Some(bus) = open.pop() {
                open.extend(children.get(&bus).into_iter().flatten().filter(|&&child| buses.insert(child)));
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
        let own =
            self.0.iter().filter(move |(_, order)| time < order.until && order.scope.covers(bus, device));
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
        let is_concerned =
            device.kind == DeviceKind::Solar && self.0.values().any(|order| order.scope.covers(bus, device));
        is_concerned.then(|| device.fallback_mw.filter(|_| !is_handed_back).unwrap_or(device.s_max_mva))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const INVERTER: Device = Device::new(DeviceId(7), DeviceKind::Solar, 2.0);

    fn cap(mw: f64) -> Cap {
        Cap { export_mw: Some(mw), import_mw: None }
    }

    #[test]
    fn the_tightest_cap_holds_and_a_late_copy_brings_no_lifted_order_back() {
        let at = UnixTime::from_secs_f64;
        let order = |demand, until_s| StandingOrder { demand, scope: Scope::default(), until: at(until_s) };
        let restraint = |book: &OrderBook, time_s| book.restraint(BusId(1), &INVERTER, at(time_s));
        let mut book = OrderBook::default();
        for (number, demand, until_s) in [
            (1, Demand::Cap(cap(0.0)), 900.0),
            (2, Demand::CapAtShare(cap(0.25)), 200.0),
            (3, Demand::HandBack, 300.0),
        ] {
            book.enter(number, &order(demand, until_s), at(100.0));
        }
        let old = book.clone();
        assert_eq!(restraint(&old, 100.0), Some(Restraint::CapOnly(cap(0.0))));
        for number in (10..50).chain([1]) {
            book.enter(number, &order(Demand::Cap(cap(0.0)), 0.0), at(100.0));
        }
        book.merge(&old, at(100.0));
        let expected = [Some(Restraint::CapOnly(cap(0.5))), Some(Restraint::HandBack), None];
        assert_eq!([100.0, 200.0, 300.0].map(|time_s| restraint(&book, time_s)), expected);
        assert_eq!(book.0.len(), 2 + ENDED_MAX);
    }

    #[test]
    fn an_order_s_pieces_merge_to_it() {
        let (buses, devices) = ((0..70).map(BusId).collect(), (0..200).map(DeviceId).collect());
        let scope = Scope { buses: Some(buses), devices: Some(devices), ..Scope::default() };
        let order = StandingOrder { demand: Demand::Cap(cap(0.0)), scope, until: StandingOrder::FOR_GOOD };
        let (book, mut merged) = (OrderBook([(1, order)].into()), OrderBook::default());
        let pieces = book.pieces_of(1, 30);
        pieces.iter().rev().for_each(|piece| merged.merge(piece, StandingOrder::LIFTED));
        assert_eq!((pieces.len(), merged), (7, book));
    }

    #[test]
    fn only_a_subtree_gains_the_buses_that_it_comes_to_feed() {
        let lines = [(0, 1), (0, 4), (1, 2), (2, 3)];
        let mut children = BTreeMap::<_, Vec<_>>::new();
        lines
            .iter()
            .for_each(|&(parent, child)| children.entry(BusId(parent)).or_default().push(BusId(child)));
        for (is_subtree, expected) in [(true, vec![1, 2, 3]), (false, vec![1])] {
            let scope = Scope { buses: Some([BusId(1)].into()), is_subtree, ..Scope::default() };
            let (mut book, time) = (OrderBook::default(), UnixTime::from_micros(1));
            book.enter(
                1,
                &StandingOrder { demand: Demand::HandBack, scope, until: StandingOrder::FOR_GOOD },
                time,
            );
            book.grow_subtrees(&children);
            let ordered = (0..5).filter(|&bus| book.restraint(BusId(bus), &INVERTER, time).is_some());
            assert_eq!(Vec::from_iter(ordered), expected);
        }
    }
}
