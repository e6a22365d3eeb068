//! What is known of each host's orders, and what it is therefore sent.

use crate::Fleet;
use feederwide_model::{BusId, DeviceId};
use feederwide_node::orders::{Order, OrderReport};
use std::collections::{BTreeMap, BTreeSet};

/// So many of the newest liftings go to every host unasked, which saves a round trip. Any other goes where its order is found.
const UNASKED_LIFTINGS: usize = 32;

/// The orders for one host, by their numbers.
pub(super) type Message = BTreeMap<u64, Order>;

/// The orders, and what the hosts and the broker have last said of them.
pub struct Standing<'a> {
    pub(super) fleet: &'a Fleet,
    /// The bus of each device with supply.
    pub(super) placed: BTreeMap<DeviceId, BusId>,
    pub(super) hosts: Vec<HostStanding>,
    /// As in the book, with each subtree as far as the hosts have found it to reach.
    pub(super) orders: Vec<Order>,
    pub(super) now_unix_s: f64,
    /// Why the broker is out of reach, if it is.
    pub broker_problem: Option<String>,
}

#[derive(Default)]
pub(super) struct HostStanding {
    /// The devices with supply that it can drive.
    pub devices: BTreeSet<DeviceId>,
    /// Its buses that are switched out. The roster does not list their devices.
    pub unsupplied: BTreeSet<BusId>,
    /// All its buses, and those that feed them. It learns of no others.
    pub known_buses: BTreeSet<BusId>,
    pub report: Option<OrderReport>,
    /// The message that it answers.
    confirmed: Message,
    /// Why the last request got no answer, if that is known.
    pub failure: Option<String>,
    /// What others have left for it at the broker, and what a new message must therefore not erase.
    pub retained: Message,
    /// The buses that it has found in each order's subtree.
    subtrees: BTreeMap<u64, BTreeSet<BusId>>,
}

impl<'a> Standing<'a> {
    pub(super) fn new(fleet: &'a Fleet) -> Self {
        let own = fleet.hosts.iter().zip(fleet.devices()).zip(fleet.unsupplied_buses());
        let hosts = own.map(|((host, devices), unsupplied)| {
            let known_buses = &(&host.buses | &unsupplied) | &host.fed_from;
            HostStanding { devices, unsupplied, known_buses, ..HostStanding::default() }
        });
        let placed = fleet.placed_devices().map(|(bus, device)| (device, bus)).collect();
        Self {
            fleet,
            placed,
            hosts: hosts.collect(),
            orders: Vec::new(),
            now_unix_s: 0.0,
            broker_problem: None,
        }
    }

    /// The last answer of the host at this place, unless it is silent.
    pub fn report(&self, host: usize) -> Option<&OrderReport> {
        self.hosts[host].report.as_ref()
    }

    /// Why that host has not answered, or has not taken all that it was sent.
    pub fn problem(&self, host: usize) -> Option<&String> {
        self.report(host).map_or(&self.hosts[host].failure, |report| &report.error).as_ref()
    }

    /// The answers of all that have answered, after their places.
    pub fn reports(&self) -> impl Iterator<Item = (usize, &OrderReport)> {
        (0..self.hosts.len()).filter_map(|host| Some((host, self.report(host)?)))
    }

    /// The hosts that have not confirmed all that they are to be sent.
    pub fn unconfirmed(&self) -> impl Iterator<Item = usize> {
        (0..self.hosts.len()).filter(|&host| !self.has_confirmed(host))
    }

    pub(super) fn has_confirmed(&self, host: usize) -> bool {
        let HostStanding { report, confirmed, .. } = &self.hosts[host];
        report.as_ref().is_some_and(|report| report.error.is_none()) && {
            let message = self.message(host);
            // The broker retains the last message, so one that could be much shorter is replaced.
            message.iter().all(|(number, order)| confirmed.get(number) == Some(order))
                && confirmed.len() <= message.len() + UNASKED_LIFTINGS
        }
    }

    /// Takes the book's `orders` as they are now.
    pub(super) fn load(&mut self, mut orders: Vec<Order>, now_unix_s: f64) {
        for order in orders.iter_mut().filter(|order| order.is_subtree && !order.is_lifted) {
            let found = self.hosts.iter().filter_map(|host| host.subtrees.get(&order.number)).flatten();
            order.buses.iter_mut().for_each(|buses| buses.extend(found.clone()));
        }
        (self.orders, self.now_unix_s) = (orders, now_unix_s);
    }

    /// Takes a host's answer to the message that it was `sent`.
    pub(super) fn note_report(&mut self, place: usize, sent: &Message, report: OrderReport) {
        let (host, in_force) = (&mut self.hosts[place], report.in_force());
        for kept in report.kept.iter().filter(|kept| sent.contains_key(&kept.number)) {
            let is_own =
                |bus: &&BusId| self.fleet.hosts[place].buses.contains(bus) || host.unsupplied.contains(bus);
            host.subtrees.entry(kept.number).or_default().extend(kept.subtree.iter().filter(is_own));
        }
        let standing = self.orders.iter().filter(|order| order.is_in_force(self.now_unix_s));
        let standing = BTreeSet::from_iter(standing.map(|order| order.number));
        host.retained.retain(|number, order| {
            let is_alive = in_force.contains(number) || order.is_in_force(self.now_unix_s);
            match sent.get(number) {
                Some(sent) if sent.is_lifted => standing.contains(number),
                Some(_) => order.is_lifted || (is_alive && !report.lifted.contains(number)),
                None => true,
            }
        });
        (host.report, host.confirmed) = (Some(report), sent.clone());
    }

    /// Takes what somebody else has left at the broker for a host.
    pub(super) fn note_retained(&mut self, host: usize, orders: Vec<Order>) {
        orders.into_iter().for_each(|order| add(&mut self.hosts[host].retained, order));
    }

    /// The orders in force that bear on a host, and the lifting of each other one that it or the broker has.
    pub(super) fn message(&self, place: usize) -> Message {
        let host = &self.hosts[place];
        let in_force = host.report.as_ref().map(OrderReport::in_force).unwrap_or_default();
        let expired = host.report.iter().flat_map(|report| &report.kept).filter(|kept| kept.is_expired);
        let expired = BTreeSet::from_iter(expired.map(|kept| kept.number));
        let (mut message, mut liftings) = (host.retained.clone(), 0);
        for order in self.orders.iter().rev() {
            liftings += usize::from(order.is_lifted);
            let is_there = in_force.contains(&order.number) || host.retained.contains_key(&order.number);
            let is_lifting_due = order.is_lifted && (is_there || liftings <= UNASKED_LIFTINGS);
            if order.is_in_force(self.now_unix_s) {
                add(&mut message, self.cut(order, host));
            } else if is_lifting_due || expired.contains(&order.number) {
                // An expiry becomes final only once this clock and the host's agree on it.
                add(&mut message, Order { is_lifted: true, ..self.cut(order, host) });
            }
        }
        message
    }

    fn cut(&self, order: &Order, host: &HostStanding) -> Order {
        let may_drive = |device: &DeviceId| {
            host.devices.contains(device) || !(host.unsupplied.is_empty() || self.placed.contains_key(device))
        };
        Order {
            buses: order.buses.as_ref().map(|buses| buses & &host.known_buses),
            devices: order
                .devices
                .as_ref()
                .map(|devices| devices.iter().copied().filter(may_drive).collect()),
            by: order.by.clone(),
            reason: order.reason.clone(),
            ..*order
        }
    }
}

/// As in a host's book, a lifting is final and an order only gains devices.
fn add(message: &mut Message, mut order: Order) {
    let is_for_nothing = order.buses.as_ref().is_some_and(BTreeSet::is_empty)
        || order.devices.as_ref().is_some_and(BTreeSet::is_empty);
    match message.get(&order.number) {
        Some(known) if known.is_lifted => return,
        _ if order.is_lifted && is_for_nothing => order = Order::lifting(order.number),
        _ if order.is_lifted => (order.by, order.reason) = Default::default(),
        _ if is_for_nothing => return,
        Some(known) => {
            order.buses.iter_mut().for_each(|own| own.extend(known.buses.iter().flatten()));
            order.devices.iter_mut().for_each(|own| own.extend(known.devices.iter().flatten()));
        }
        None => {}
    }
    message.insert(order.number, order);
}
