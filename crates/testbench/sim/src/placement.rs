//! Which machines a run has, and how they are wired.
//!
//! With standbys, a machine has the buses that `provision` would give it. Without, each bus has a machine of its own, so
//! that a fault can hit one bus, and a machine in a fault script is a set of those. They have no witnesses, since the
//! simulator never starts a second copy of one.

use crate::engine::Engine;
use crate::machine::{Bus, EARLIER_CHANGE, End, Equipment, HANDLING, Machine, SavedIterates, Wire, World};
use crate::{Error, Faults, Options};
use feederwide_channel::Channel;
use feederwide_controller::{ClockId, Key, LinkKeys};
use feederwide_failover::Group;
use feederwide_faults::{Effect, ScheduledFault, Trigger};
use feederwide_grid::Case;
use feederwide_host::{BusConfig, Config, Settings};
use feederwide_model::{DeviceTiming, Fingerprint, HostId};
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeSet;

/// Small enough to balance the load and to stay in a core's cache, and large enough to be worth a task.
const BUSES_PER_REGION: usize = 64;

/// Separate streams of random numbers.
#[derive(Clone, Copy)]
enum Stream {
    Machine = 0,
    LinkKey = 1,
    MachineKey = 3,
}

struct Placement<'a> {
    case: &'a Case,
    options: &'a Options,
    /// By bus: the machines that can run it, its home first.
    seats: Vec<Vec<Seat>>,
    /// By bus.
    scheduled_faults: Vec<Vec<ScheduledFault>>,
    saved_iterates: Vec<SavedIterates>,
    trees: Vec<Option<Fingerprint>>,
    machines: Vec<Plan>,
}

/// Where a bus is on one machine.
#[derive(Clone, Copy)]
struct Seat {
    host: HostId,
    place: usize,
    first_wire: usize,
}

#[derive(Clone, Default)]
struct Plan {
    /// The buses that it can run, in the order of their numbers.
    buses: Vec<usize>,
    /// How many wires those have.
    links: usize,
    groups: Vec<Group>,
    /// The other members of those groups.
    peers: BTreeSet<HostId>,
}

/// The engine of a run, with all its machines and their faults.
pub(crate) fn engine(case: &Case, options: &Options) -> Result<Engine, Error> {
    let placement = Placement::new(case, options)?;
    // Without a least delay, regions could only creep. One region jumps from each event to the next.
    let min_delay = options.links.min_delay();
    let buses_per_region = if min_delay.is_zero() { usize::MAX } else { BUSES_PER_REGION };
    let (mut regions, mut held) = (Vec::<Vec<Machine>>::new(), usize::MAX);
    for (host, plan) in (0..).map(HostId).zip(&placement.machines) {
        if held >= buses_per_region {
            regions.push(Vec::new());
            held = 0;
        }
        regions.last_mut().expect("one was just made").push(placement.machine(host, plan));
        held += plan.buses.iter().filter(|&&bus| placement.home_of(bus) == host).count();
    }
    Ok(Engine::new(regions, min_delay + HANDLING))
}

impl<'a> Placement<'a> {
    fn new(case: &'a Case, options: &'a Options) -> Result<Self, Error> {
        let (sites, groups, machine_of) = (case.sites(), options.groups(case)?, options.machine_of(case)?);
        let mut machines = vec![Plan::default(); if options.failover { groups.len() } else { sites.len() }];
        for group in &groups {
            for host in group.members() {
                let plan = &mut machines[host.0 as usize];
                plan.groups.push(group.clone());
                plan.peers.extend(group.members().filter(|&member| member != host));
            }
        }
        let (mut seats, mut by_number) = (vec![Vec::new(); sites.len()], Vec::from_iter(0..sites.len()));
        by_number.sort_by_key(|&bus| sites[bus].bus);
        for bus in by_number {
            let alone = || vec![HostId(bus as u32)];
            for host in groups.get(machine_of[bus]).map_or_else(alone, |group| group.candidates().collect()) {
                let plan = &mut machines[host.0 as usize];
                seats[bus].push(Seat { host, place: plan.buses.len(), first_wire: plan.links });
                plan.buses.push(bus);
                plan.links += sites[bus].neighbours.len();
            }
        }
        let saved_iterates = sites.iter().map(|_| SavedIterates::default()).collect();
        let scheduled_faults = options.scheduled_faults(case)?;
        let trees = Fingerprint::of_hosted_trees(sites, |bus| seats[bus][0].host);
        Ok(Self { case, options, seats, scheduled_faults, saved_iterates, trees, machines })
    }

    fn home_of(&self, bus: usize) -> HostId {
        self.seats[bus][0].host
    }

    fn machine(&self, host: HostId, plan: &Plan) -> Machine {
        let (options, resolution) = (self.options, self.options.devices.resolution);
        let bus = |&bus: &usize| {
            let candidates = self.seats[bus].iter().map(|seat| (seat.host, seat.place)).collect();
            let equipment = (self.home_of(bus) == host)
                .then(|| Equipment::new(self.case, bus, resolution, self.trees[bus], candidates));
            let saved_iterates = (options.faults != Faults::None).then(|| self.saved_iterates[bus].clone());
            Bus::new(bus, equipment, saved_iterates)
        };
        let links = plan.buses.iter().flat_map(|&bus| self.wires_of(bus, host));
        let wires = links.chain(plan.peers.iter().map(|&peer| self.wire_between(host, peer))).collect();
        let world = World {
            links: options.links,
            has_standbys: options.failover,
            request_time: options.devices.request_time,
            bug: options.bug,
        };
        let (buses, random) =
            (plan.buses.iter().map(bus).collect(), self.random(Stream::Machine, host.0 as usize));
        Machine::new(self.config(host, plan), buses, wires, world, &self.faults_at(host, plan), random)
    }

    fn config(&self, host: HostId, plan: &Plan) -> Config {
        let (options, rate_bit_s) = (self.options, self.options.links.rate_bit_s());
        let key = |stream, index| LinkKeys::from(Key(self.random(stream, index).random()));
        let bus = |&bus: &usize| {
            let links = self.case.network().links(bus).iter();
            let keys = links.map(|&(peer, _)| key(Stream::LinkKey, bus.max(peer))).collect();
            let has_old_bundle = |fault: &ScheduledFault| matches!(fault.effect, Effect::OldBundle { .. });
            BusConfig {
                site: self.case.sites()[bus].clone(),
                revision: if self.scheduled_faults[bus].iter().any(has_old_bundle) {
                    EARLIER_CHANGE
                } else {
                    0
                },
                keys,
                home: self.home_of(bus),
                shrunk_at: None,
                moved_in: Default::default(),
                earlier_timing: DeviceTiming::NONE,
                earlier_caps: options.earlier_caps.clone(),
                earlier_bands: options.earlier_bands.clone(),
                serials: Default::default(),
            }
        };
        let groups = plan.groups.clone();
        let revisions = groups.iter().map(|group| (group.home, 1)).collect();
        let pair = |peer: HostId| (host.max(peer).0 as usize) << 32 | host.min(peer).0 as usize;
        let keys = plan.peers.iter().map(|&peer| (peer, key(Stream::MachineKey, pair(peer)))).collect();
        Config {
            settings: Settings {
                method: options.method,
                policy: options.policy,
                link_rate_bit_s: rate_bit_s,
                clock: ClockId::of_host(&host.to_string()),
                devices: Some(options.devices.timing),
            },
            buses: plan.buses.iter().map(bus).collect(),
            adjacent: Default::default(),
            unsupplied: Default::default(),
            former_sites: Vec::new(),
            former_links: Vec::new(),
            failover: feederwide_failover::Config { host, groups, keys, revisions, rate_bit_s },
        }
    }

    fn wires_of(&self, bus: usize, host: HostId) -> impl Iterator<Item = Wire> {
        let (options, sites) = (self.options, self.case.sites());
        self.case.network().links(bus).iter().map(move |&(peer, peer_port)| {
            let is_internal = self.home_of(peer) == self.home_of(bus);
            let seats = self.seats[peer].iter().filter(|seat| !is_internal || seat.host == host);
            let ends = seats.map(|seat| End { host: seat.host, wire: (seat.first_wire + peer_port) as u32 });
            let channel = Channel::new(options.links, options.seed, sites[bus].bus, sites[peer].bus);
            Wire::new(Some((bus, peer)), ends.collect(), channel, is_internal)
        })
    }

    fn wire_between(&self, host: HostId, peer: HostId) -> Wire {
        let theirs = &self.machines[peer.0 as usize];
        let end = End { host: peer, wire: (theirs.links + theirs.peers.range(..host).count()) as u32 };
        let channel = Channel::between_hosts(self.options.links, self.options.seed, host, peer);
        Wire::new(None, vec![end], channel, false)
    }

    /// A fault of a whole machine hits a bus's home, and only once if the clock sets it off. Any other follows its bus.
    fn faults_at(&self, host: HostId, plan: &Plan) -> Vec<ScheduledFault> {
        let mut kept: Vec<ScheduledFault> = Vec::new();
        for &scheduled in plan.buses.iter().flat_map(|&bus| &self.scheduled_faults[bus]) {
            let is_same = |other: &ScheduledFault| {
                scheduled.on == Trigger::Start && ScheduledFault { bus: scheduled.bus, ..*other } == scheduled
            };
            if !scheduled.is_machine_wide()
                || (self.home_of(scheduled.bus) == host && !kept.iter().any(is_same))
            {
                kept.push(scheduled);
            }
        }
        kept
    }

    fn random(&self, stream: Stream, index: usize) -> Pcg64Mcg {
        let seed = Pcg64Mcg::seed_from_u64(self.options.seed).random::<u128>() ^ (stream as u128) << 64;
        Pcg64Mcg::seed_from_u64(Pcg64Mcg::new(seed).random::<u64>() ^ index as u64)
    }
}
