//! Whether the hosts' answers show all that the book and the roster lead one to expect. What is missing never counts as done.

use super::Standing;
use feederwide_model::{DeviceId, Site};
use feederwide_node::orders::{Action, Compliance, DeviceCompliance, Order, OrderReport, layout_of};
use std::collections::{BTreeMap, BTreeSet};

/// How a fleet stands under some of its orders.
#[derive(Default)]
pub struct Audit {
    /// The places of the hosts that those concern.
    pub hosts: BTreeSet<usize>,
    /// Each device that is or ought to be under one, as the host that knows most of it tells, after that host's place.
    pub devices: BTreeMap<DeviceId, (usize, DeviceCompliance)>,
    /// All that is wrong, apart from the devices' compliance.
    pub findings: BTreeSet<Finding>,
}

/// Which orders an audit is about.
#[derive(Clone, Copy)]
pub enum Subject<'a> {
    /// All that the book or any host has in force.
    All,
    /// Those with these numbers.
    Numbers(&'a BTreeSet<u64>),
    /// Likewise, and every host must answer, since it may have others.
    AtEveryHost(&'a BTreeSet<u64>),
}

/// Something that keeps an order from counting as done. Hosts are given by their places, and orders by their numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finding {
    /// This host has not answered.
    Silent(usize),
    /// It has, but has not confirmed all that it is to be sent.
    Unconfirmed(usize),
    /// It runs another network than the roster has, so there may be devices that nobody has asked about.
    OtherNetwork(usize),
    /// It has this order in force, which has ended.
    Outlived(usize, u64),
    /// This device's hosts have answered, and none has it under all its orders.
    Missed(DeviceId),
    /// This order is in force by the book, and holds for no device.
    Unheld(u64),
    /// This order is in force by the book, and a host or the broker has its lifting.
    LiftedElsewhere(u64),
    /// This host lacks an order that the book lacks too, and that others show to be for it.
    Lacking(usize, u64),
    /// This host has found traces of orders that it has lost.
    Lost(usize),
}

impl Audit {
    /// By the answers so far.
    pub fn new(standing: &Standing, subject: Subject) -> Self {
        let is_meant = |number: &u64| match subject {
            Subject::All => true,
            Subject::Numbers(numbers) | Subject::AtEveryHost(numbers) => numbers.contains(number),
        };
        let meant = standing.orders.iter().filter(|order| is_meant(&order.number));
        let (mut wanted, ended): (Vec<_>, Vec<_>) =
            meant.partition(|order| order.is_in_force(standing.now_unix_s));
        let is_concerned = |&host: &usize| {
            let has_one = standing.report(host).is_some_and(|report| report.in_force().iter().any(is_meant));
            let may_have_one = match subject {
                Subject::AtEveryHost(_) => true,
                Subject::Numbers(_) => ended.iter().any(|order| standing.may_have(host, order)),
                Subject::All => !standing.hosts[host].devices.is_empty(),
            };
            has_one || may_have_one || wanted.iter().any(|order| standing.needs(host, order))
        };
        let all = 0..standing.hosts.len();
        let mut audit = Self { hosts: all.clone().filter(is_concerned).collect(), ..Self::default() };
        if audit.hosts.is_empty() {
            audit.hosts.extend(all);
        }
        let lifted = wanted.extract_if(.., |order| standing.is_lifted_elsewhere(order.number));
        audit.findings.extend(lifted.map(|order| Finding::LiftedElsewhere(order.number)));
        audit.check_hosts(standing, &wanted, &ended.iter().map(|order| order.number).collect());
        audit.check_devices(standing, &wanted, is_meant);
        audit.check_foreign(standing, is_meant);
        // They take nothing from a new order.
        if matches!(subject, Subject::All | Subject::AtEveryHost(_)) || !ended.is_empty() {
            for &host in &audit.hosts {
                let lost = standing.report(host).and_then(OrderReport::lost);
                audit.findings.extend(lost.map(|_| Finding::Lost(host)));
            }
        }
        audit
    }

    /// Those that the book lacks are not passed on, since they rest on one host's word.
    fn check_foreign(&mut self, standing: &Standing, is_meant: impl Fn(&u64) -> bool) {
        let known = BTreeSet::from_iter(standing.orders.iter().map(|order| order.number));
        let kept = standing.reports().flat_map(|(_, report)| &report.kept).filter(|it| !it.is_lost);
        let foreign = kept.filter(|it| !it.is_expired && is_meant(&it.number) && !known.contains(&it.number));
        let mut parts = Vec::from_iter(foreign);
        parts.dedup();
        for (host, report) in standing.reports() {
            let in_force = report.in_force();
            for part in parts.iter().filter(|part| !in_force.contains(&part.number)) {
                let order = Order {
                    buses: (!part.subtree.is_empty()).then(|| part.subtree.clone()),
                    is_subtree: !part.subtree.is_empty(),
                    devices: (!part.devices.is_empty()).then(|| part.devices.clone()),
                    ..Order::default()
                };
                let is_scope_known = part.is_fleet_wide || order.is_subtree || order.devices.is_some();
                if is_scope_known && standing.needs(host, &order) {
                    self.findings.insert(Finding::Lacking(host, part.number));
                }
            }
        }
    }

    fn check_hosts(&mut self, standing: &Standing, wanted: &[&Order], ended: &BTreeSet<u64>) {
        let rests_on_roster = wanted.iter().any(|order| order.devices.is_none());
        for &host in &self.hosts {
            let Some(report) = standing.report(host) else {
                self.findings.insert(Finding::Silent(host));
                continue;
            };
            let is_other = rests_on_roster && standing.shows_other_network(host, report);
            self.findings.extend(is_other.then_some(Finding::OtherNetwork(host)));
            self.findings.extend((!standing.has_confirmed(host)).then_some(Finding::Unconfirmed(host)));
            self.findings
                .extend(report.in_force().intersection(ended).map(|&it| Finding::Outlived(host, it)));
        }
    }

    fn check_devices(&mut self, standing: &Standing, wanted: &[&Order], is_meant: impl Fn(&u64) -> bool) {
        let expected = standing.expected(wanted);
        for (host, report) in standing.reports() {
            for one in report.devices.iter().filter(|one| standing.may_speak_for(host, one)) {
                let has_all =
                    expected.get(&one.device).into_iter().flatten().all(|it| one.orders.contains(it));
                let is_best =
                    self.devices.get(&one.device).is_none_or(|known| known.1.compliance < one.compliance);
                if has_all && is_best && one.orders.iter().any(&is_meant) {
                    self.devices.insert(one.device, (host, one.clone()));
                }
            }
        }
        let homes = self
            .hosts
            .iter()
            .flat_map(|&host| standing.fleet.own_buses(host).iter().map(move |&bus| (bus, host)));
        let homes = BTreeMap::from_iter(homes);
        for (device, orders) in expected {
            if self.devices.contains_key(&device) {
                continue;
            }
            let place = standing.placed.get(&device).and_then(|bus| Some((*bus, *homes.get(bus)?)));
            if place.is_none_or(|(_, home)| standing.report(home).is_some()) {
                self.findings.insert(Finding::Missed(device));
            }
            let compliance = Compliance::NotDriven;
            let unheard = |bus| DeviceCompliance {
                device,
                bus,
                orders,
                compliance,
                p_kw: None,
                is_lasting: false,
                is_capped: false,
                is_untimed: false,
            };
            self.devices.extend(place.map(|(bus, home)| (device, (home, unheard(bus)))));
        }
        let held = BTreeSet::from_iter(self.devices.values().flat_map(|(_, device)| &device.orders));
        let unheld = wanted.iter().map(|order| order.number).filter(|number| !held.contains(number));
        self.findings.extend(unheld.map(Finding::Unheld));
    }

    /// The first of its hosts that runs other lines or devices than these `sites` have.
    pub fn host_unlike(&self, standing: &Standing, sites: &[Site]) -> Option<usize> {
        let sites = BTreeMap::from_iter(sites.iter().map(|site| (site.bus, site)));
        self.hosts.iter().copied().find(|&host| {
            let own = standing.fleet.hosts[host].buses.iter().filter_map(|bus| sites.get(bus).copied());
            standing
                .report(host)
                .and_then(|report| report.layout.as_ref())
                .is_some_and(|it| *it != layout_of(own))
        })
    }

    /// Whether every host has saved the orders, and every device has taken them.
    pub fn is_complete(&self) -> bool {
        self.findings.is_empty() && self.devices.keys().all(|&device| !self.is_open(device))
    }

    fn is_open(&self, device: DeviceId) -> bool {
        self.devices.get(&device).is_some_and(|(_, best)| best.compliance < Compliance::Unmeasured)
    }

    /// The hosts whose next answers may improve on it.
    pub fn awaited(&self, standing: &Standing) -> Vec<usize> {
        use Finding::*;
        let at_fault = self.findings.iter().filter_map(|finding| match *finding {
            Silent(host)
            | Unconfirmed(host)
            | OtherNetwork(host)
            | Outlived(host, _)
            | Lacking(host, _)
            | Lost(host) => Some(host),
            Missed(_) | Unheld(_) | LiftedElsewhere(_) => None,
        });
        let has_open_device = |&host: &usize| {
            let shown = standing.report(host).into_iter().flat_map(|report| &report.devices);
            let own = standing.hosts[host].devices.iter().copied();
            shown.map(|one| one.device).chain(own).any(|device| self.is_open(device))
        };
        at_fault.chain(self.hosts.iter().copied().filter(has_open_device)).collect()
    }
}

impl Standing<'_> {
    /// A device without a timer that has left a host in the roster, and that only the `ending` orders keep that host from driving.
    pub fn leaving_under(&self, ending: impl Fn(u64) -> bool) -> Option<(&str, DeviceId)> {
        let mut all = self.reports().flat_map(|(host, it)| it.devices.iter().map(move |one| (host, one)));
        let (host, one) = all.find(|&(host, one)| {
            one.is_untimed && !self.may_speak_for(host, one) && one.orders.iter().all(|&it| ending(it))
        })?;
        Some((&self.fleet.hosts[host].name, one.device))
    }

    /// The numbers of the `wanted` orders that each device must show. One that is switched out shows only caps.
    fn expected(&self, wanted: &[&Order]) -> BTreeMap<DeviceId, Vec<u64>> {
        let mut expected = BTreeMap::<_, Vec<_>>::new();
        // Where the roster lacks a device's kind, a host that has taken the orders knows which of them bear on it.
        let unknown_at =
            |host: usize| self.hosts[host].devices.iter().filter(|&&it| !self.fleet.knows_kind_of(it));
        let judges = (0..self.hosts.len())
            .filter(|&host| unknown_at(host).next().is_some() && self.has_confirmed(host));
        let left_to_hosts = BTreeSet::from_iter(judges.flat_map(unknown_at));
        for order in wanted {
            let is_for_any_kind = order.action == Action::HandBack && order.kind.is_none();
            let bears_on = |device: &DeviceId| {
                is_for_any_kind
                    || (!left_to_hosts.contains(device) && order.bears_on(self.fleet.kind_of(*device)))
            };
            let unnamed = self.placed.keys().take_while(|_| order.devices.is_none());
            let is_covered = |device: &&DeviceId| match self.placed.get(device) {
                Some(&bus) => order.names(bus, **device) && bears_on(device),
                None => order.action != Action::HandBack,
            };
            let covered = order.devices.iter().flatten().chain(unnamed).filter(is_covered);
            covered.for_each(|&device| expected.entry(device).or_default().push(order.number));
        }
        expected
    }

    /// Whether a host must have an order that is in force. A section that is switched out may still have supply.
    fn needs(&self, place: usize, order: &Order) -> bool {
        let (host, recipient) = (&self.hosts[place], &self.fleet.hosts[place]);
        let is_listed = |bus| order.buses.as_ref().is_none_or(|buses| buses.contains(bus));
        let caps_section = order.action != Action::HandBack && !self.names_only_placed(order);
        let may_extend = order.is_subtree && !recipient.buses.iter().all(is_listed);
        host.devices.iter().any(|device| order.names(self.placed[device], *device))
            || (caps_section && host.unsupplied.iter().any(is_listed))
            || (may_extend && host.known_buses.iter().any(is_listed))
    }

    /// Whether it may have one that has ended. A subtree may have grown, and a device may have left the roster.
    fn may_have(&self, place: usize, order: &Order) -> bool {
        !self.names_only_placed(order) || self.needs(place, order)
    }

    fn names_only_placed(&self, order: &Order) -> bool {
        let are_placed = |named: &BTreeSet<_>| named.iter().all(|device| self.placed.contains_key(device));
        order.devices.as_ref().is_some_and(|named| !named.is_empty() && are_placed(named))
    }

    fn may_speak_for(&self, place: usize, one: &DeviceCompliance) -> bool {
        let host = &self.hosts[place];
        host.devices.contains(&one.device)
            || (host.unsupplied.contains(&one.bus) && !self.placed.contains_key(&one.device))
    }

    fn shows_other_network(&self, place: usize, report: &OrderReport) -> bool {
        report.trees.iter().any(|tree| !self.fleet.hosts[place].trees.contains(tree))
            || report.devices.iter().any(|one| !self.may_speak_for(place, one))
    }

    fn is_lifted_elsewhere(&self, number: u64) -> bool {
        self.reports().any(|(_, report)| report.lifted.contains(&number))
            || self.hosts.iter().any(|host| host.retained.get(&number).is_some_and(|order| order.is_lifted))
    }
}
