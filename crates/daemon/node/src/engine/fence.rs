//! Keeps two copies of a node from acting at once. `docs/guarantees.md` says what that achieves.
//!
//! All of a node's controllers share one epoch. The neighbours on other hosts accept the higher of two copies, and this
//! module draws the consequences: it keeps the devices' leases, stands the node down when it has been displaced, and
//! says when it may start again.
//!
//! A new incarnation catches up only once *every* neighbour on another host has accepted it. So an answer from *any* of
//! them to a probe shows that no higher incarnation had caught up when the probe was sent:
//!
//! ```text
//! former   probe ---- echo ----------- lease ends
//!            |<-------- LEASE ----------->|
//! new             accepted by all, caught up ------------- waits ---- + write delay: may confirm a release
//!                               |<-------- LEASE ----------->|
//! ```
//!
//! That reasoning holds for buses that are connected within the node. Each such *component* has a lease of its own.

use super::devices::Devices;
use super::hosted::Hosted;
use crate::clock;
use crate::devices::Driver;
use feederwide_controller::{Controller, Rival, Sole};
use feederwide_model::{Epoch, Instant, Port, Site};
use feederwide_supervisor::Terms;
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// It must exceed a link's round trip, which can be 4 s.
const LEASE: Duration = Duration::from_secs(5);

/// How much longer a former incarnation's lease can last, if its clock is slow and ours is fast.
const CLOCK_MARGIN: f64 = 1.02;

/// How often a node that knows of a second copy has its neighbours confirm it.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// What a node remembers from one incarnation of its controllers to the next.
#[derive(Clone, Copy)]
pub(super) struct Lineage {
    pub epoch: Epoch,
    /// Whether the epoch is only the wall clock's reading, which may be behind a dead predecessor's.
    is_guess: bool,
    has_seen_second_copy: bool,
}

impl Lineage {
    /// For a process that has just started.
    pub fn new() -> Self {
        Self { epoch: Epoch(clock::unix_micros() / 1000), is_guess: true, has_seen_second_copy: false }
    }
}

/// The fence of one incarnation of a node's controllers.
pub(super) struct Fence {
    lineage: Lineage,
    /// `None` if the devices need no lease.
    write_delay: Option<Duration>,
    components: Vec<Component>,
    /// By each controller's place.
    component_of: Vec<usize>,
    rivals: BTreeMap<usize, Rival>,
    next_probes: Option<Instant>,
}

/// Buses that are connected by links within the node.
struct Component {
    places: Vec<usize>,
    /// The links to other hosts, by place and port.
    outer_links: BTreeSet<(usize, Port)>,
    joining: BTreeSet<usize>,
    caught_up_at: Option<Instant>,
    /// What the neighbours over those links have confirmed.
    sole: Sole,
}

impl Fence {
    /// Also starts the driver, with a lease for each component.
    pub fn start(lineage: Lineage, sites: &[Site], driver: Option<&dyn Driver>) -> (Self, Devices) {
        let components = components(sites);
        let mut component_of = vec![0; sites.len()];
        for (index, component) in components.iter().enumerate() {
            component.places.iter().for_each(|&place| component_of[place] = index);
        }
        let write_delay = driver.map(|driver| driver.timing().write_delay);
        let next_probes = lineage.has_seen_second_copy.then(clock::now);
        let fence =
            Self { lineage, write_delay, components, component_of, rivals: BTreeMap::new(), next_probes };
        (fence, Devices::start(driver, sites, Terms::RENEW_ONLY))
    }

    pub fn epoch(&self) -> Epoch {
        self.lineage.epoch
    }

    pub fn has_seen_second_copy(&self) -> bool {
        self.lineage.has_seen_second_copy || !self.rivals.is_empty()
    }

    /// Takes note of the controller at `place`, which has just been polled.
    pub fn review(&mut self, place: usize, hosted: &mut Hosted, devices: &mut Devices) {
        if let Some(rival) = hosted.controller(place).rival() {
            if self.rivals.is_empty() {
                self.stand_down(rival, hosted, devices);
            }
            self.rivals.insert(place, rival);
        }
        if !self.rivals.is_empty() {
            return;
        }
        let (index, controller) = (self.component_of[place], hosted.controller(place));
        let has_changed = self.components[index].update(place, controller);
        if controller.is_contested() && !self.lineage.has_seen_second_copy {
            tracing::error!("a second copy of this node is running; switch one of them off");
            (self.lineage.has_seen_second_copy, self.next_probes) = (true, Some(clock::now()));
            self.publish_all(hosted, devices);
        } else if has_changed {
            self.publish(index, hosted, devices);
        }
    }

    fn stand_down(&mut self, rival: Rival, hosted: &mut Hosted, devices: &mut Devices) {
        let (epoch, rival) = (self.lineage.epoch.0, rival.epoch.0);
        tracing::warn!(epoch, rival, "a neighbour has accepted another copy of this node; standing down");
        devices.stop();
        for place in 0..self.component_of.len() {
            let controller = hosted.mark_dirty(place);
            controller.set_sole(Sole::default());
            controller.stand_down(clock::now());
        }
        self.next_probes = None;
    }

    /// Tells a component's driver and controllers how far they are confirmed.
    fn publish(&self, index: usize, hosted: &mut Hosted, devices: &mut Devices) {
        let component = &self.components[index];
        if self.lineage.has_seen_second_copy {
            component.places.iter().for_each(|&place| hosted.mark_dirty(place).set_sole(component.sole));
        }
        if let (Some(caught_up_at), Some(_)) = (component.caught_up_at, self.write_delay) {
            let former_until = Some(caught_up_at + LEASE.mul_f64(CLOCK_MARGIN));
            let confirmed_at = component.sole.until;
            let terms =
                Terms { change_until: confirmed_at + LEASE, confirmed_at, former_until, ..Terms::RENEW_ONLY };
            component.places.iter().for_each(|&place| devices.set_terms(place, terms));
        }
    }

    /// Tells all components, as is needed once the controllers have booted.
    pub fn publish_all(&self, hosted: &mut Hosted, devices: &mut Devices) {
        (0..self.components.len()).for_each(|index| self.publish(index, hosted, devices));
    }

    /// Extends the lease that the supervisor at `place` is waiting for.
    pub fn probe_for(&self, place: usize, hosted: &mut Hosted) {
        self.components[self.component_of[place]].probe(hosted);
    }

    pub fn probe_if_due(&mut self, now: Instant, hosted: &mut Hosted) {
        if self.next_probes.is_some_and(|due| due <= now) {
            self.components.iter().for_each(|component| component.probe(hosted));
            self.next_probes = Some(now + PROBE_INTERVAL);
        }
    }

    pub fn next_timer(&self) -> Option<Instant> {
        self.next_probes
    }

    /// Whether the node could confirm a release without waiting for a former incarnation.
    pub fn is_ready(&self, now: Instant) -> bool {
        let wait = self.write_delay.map_or(Duration::ZERO, |delay| LEASE.mul_f64(CLOCK_MARGIN) + delay);
        let has_waited = |component: &Component| component.caught_up_at.is_some_and(|at| at + wait <= now);
        self.rivals.is_empty() && self.components.iter().all(has_waited)
    }

    /// The next incarnation, if this one has been displaced and that may start now.
    ///
    /// A process that was refused before it ever caught up takes its clock to be behind, and tries again at once, but
    /// only once. Otherwise the rival must have fallen silent, or two copies would displace each other for ever.
    pub fn successor(&self) -> Option<Lineage> {
        let rival = self.rivals.values().copied().reduce(Rival::merge)?;
        let has_not_begun =
            |component: &Component| component.caught_up_at.is_none() || component.outer_links.is_empty();
        let is_bad_guess = self.lineage.is_guess && self.components.iter().all(has_not_begun);
        (is_bad_guess || rival.is_silent).then(|| Lineage {
            epoch: Lineage::new().epoch.max(Epoch(rival.epoch.0.saturating_add(1))),
            is_guess: false,
            has_seen_second_copy: self.lineage.has_seen_second_copy || !is_bad_guess,
        })
    }
}

impl Component {
    /// Returns whether anything is new.
    fn update(&mut self, place: usize, controller: &Controller) -> bool {
        let before = (self.caught_up_at, self.sole);
        if controller.is_caught_up() && self.joining.remove(&place) && self.joining.is_empty() {
            self.caught_up_at = Some(clock::now());
        }
        let ports = self.outer_links.range((place, 0)..(place + 1, 0));
        self.sole = ports.map(|&(_, port)| controller.confirmed_by(port)).fold(self.sole, Sole::merge);
        before != (self.caught_up_at, self.sole)
    }

    fn probe(&self, hosted: &mut Hosted) {
        self.outer_links.iter().for_each(|&(place, port)| hosted.mark_dirty(place).probe(clock::now(), port));
    }
}

/// The places of the buses of each component.
pub(super) fn connected_places(sites: &[Site]) -> Vec<Vec<usize>> {
    components(sites).into_iter().map(|component| component.places).collect()
}

fn components(sites: &[Site]) -> Vec<Component> {
    let places: HashMap<_, _> = sites.iter().enumerate().map(|(place, site)| (site.bus, place)).collect();
    let mut unvisited: BTreeSet<_> = (0..sites.len()).collect();
    let mut components = Vec::new();
    while let Some(first) = unvisited.pop_first() {
        let (mut joining, mut outer_links, mut pending) = (BTreeSet::new(), BTreeSet::new(), vec![first]);
        while let Some(place) = pending.pop() {
            joining.insert(place);
            for (port, neighbour) in sites[place].neighbours.iter().enumerate() {
                match places.get(neighbour) {
                    Some(other) => pending.extend(unvisited.take(other)),
                    None => drop(outer_links.insert((place, port))),
                }
            }
        }
        // A whole tree on one host has nobody to ask, so nothing can fence it.
        let until = Instant::from_micros(if outer_links.is_empty() { u64::MAX } else { 0 });
        let places = joining.iter().copied().collect();
        components.push(Component {
            places,
            outer_links,
            joining,
            caught_up_at: None,
            sole: Sole { until, ..Sole::default() },
        });
    }
    components
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::BusId;

    /// These buses of a chain, and a fence that the neighbours have refused for epoch `u64::MAX - 1`.
    fn refused(buses: &[u64], lineage: Lineage, is_silent: bool) -> Fence {
        let site = |&bus: &u64| Site {
            bus: BusId(bus),
            line: None,
            wiring: None,
            neighbours: vec![BusId(bus - 1), BusId(bus + 1)],
            v_min_pu: 0.9,
            v_max_pu: 1.1,
            devices: Vec::new(),
        };
        let sites: Vec<_> = buses.iter().map(site).collect();
        let (mut fence, _) = Fence::start(lineage, &sites, None);
        fence.rivals.insert(0, Rival { epoch: Epoch(u64::MAX - 1), is_silent });
        fence
    }

    #[tokio::test]
    async fn buses_that_are_not_connected_within_the_node_are_confirmed_apart() {
        let fence = refused(&[1, 2, 5], Lineage::new(), false);
        let outer_links: Vec<Vec<_>> =
            fence.components.iter().map(|part| part.outer_links.iter().copied().collect()).collect();
        assert_eq!(outer_links, [[(0, 0), (1, 1)], [(2, 0), (2, 1)]]);
    }

    #[tokio::test]
    async fn a_process_whose_clock_is_behind_outbids_at_once_but_only_once() {
        let second = refused(&[1], Lineage::new(), false).successor().unwrap();
        assert_eq!((second.epoch, second.has_seen_second_copy), (Epoch(u64::MAX), false));
        assert!(refused(&[1], second, false).successor().is_none());
        assert!(refused(&[1], second, true).successor().unwrap().has_seen_second_copy);
    }

    #[tokio::test]
    async fn one_that_had_caught_up_waits_for_its_rival_to_fall_silent() {
        let mut fence = refused(&[1], Lineage::new(), false);
        fence.components[0].caught_up_at = Some(clock::now());
        assert!(fence.successor().is_none());
    }
}
