//! Which actors a run has, and how they are numbered and wired.
//!
//! An *actor* is whatever the engine delivers events to. Without standbys there is one for each bus. With them, each
//! machine has one for its leases, followed by one for each bus that it can run: first its own, then those that it
//! stands by for. So a bus has three actors, of which only the one whose machine holds the lease has a controller.

use crate::engine::{Actor, Engine};
use crate::host::{Candidacy, HANDLING, Host, Machine, Place, Wire};
use crate::{Error, Faults, Options};
use feederwide_channel::Channel;
use feederwide_controller::{Config, Key, LinkKeys};
use feederwide_failover::Group;
use feederwide_faults::{ScheduledFault, Trigger};
use feederwide_grid::Case;
use feederwide_model::{Epoch, Fingerprint, HostId};
use feederwide_plant::Meter;
use rand::{Rng, SeedableRng};
use rand_pcg::Pcg64Mcg;
use std::collections::BTreeSet;
use std::ops::Range;

/// Small enough to balance the load and to stay in a core's cache, and large enough to be worth a task.
const BUSES_PER_REGION: usize = 64;

/// Separate streams of random numbers.
#[derive(Clone, Copy)]
enum Stream {
    Host = 0,
    LinkKey = 1,
    Machine = 2,
    MachineKey = 3,
}

struct Placement<'a> {
    case: &'a Case,
    options: &'a Options,
    /// The home machine of each bus.
    machine_of: Vec<usize>,
    /// By machine, like the next three. They are empty without standbys.
    groups: Vec<Group>,
    /// The homes of the groups that it is a member of.
    member_of: Vec<Vec<usize>>,
    /// The buses that it can run, in the order of their actors.
    buses_on: Vec<Vec<usize>>,
    /// Its actors.
    actors_on: Vec<Range<u32>>,
    /// By bus: its actors with their machines, the home first.
    actors_of: Vec<Vec<(HostId, u32)>>,
    /// By bus.
    scheduled_faults: Vec<Vec<ScheduledFault>>,
    trees: Vec<Option<Fingerprint>>,
}

/// The engine of a run, with all its actors and their faults.
pub(crate) fn engine(case: &Case, options: &Options) -> Result<Engine, Error> {
    let placement = Placement::new(case, options)?;
    // Without a least delay, regions could only creep. One region jumps from each event to the next.
    let min_delay = options.links.min_delay();
    let buses_per_region = if min_delay.is_zero() { usize::MAX } else { BUSES_PER_REGION };
    let (mut regions, mut held) = (Vec::<Vec<Actor>>::new(), usize::MAX);
    for (actors, home_buses) in placement.units() {
        if held >= buses_per_region {
            regions.push(Vec::new());
            held = 0;
        }
        regions.last_mut().expect("one was just made").extend(actors);
        held += home_buses;
    }
    Ok(Engine::new(regions, min_delay + HANDLING))
}

impl<'a> Placement<'a> {
    fn new(case: &'a Case, options: &'a Options) -> Result<Self, Error> {
        let (machine_of, scheduled_faults) = (options.machine_of(case)?, options.scheduled_faults(case)?);
        let groups = options.groups(case)?;
        let (buses_on, actors_on) = (vec![Vec::new(); groups.len()], Vec::new());
        let mut member_of = vec![Vec::new(); groups.len()];
        for (home, group) in groups.iter().enumerate() {
            group.members().for_each(|host| member_of[host.0 as usize].push(home));
        }
        let actors_of = (0..machine_of.len()).map(|bus| vec![(HostId(0), bus as u32)]).collect();
        let mut placement = Self {
            case,
            options,
            machine_of,
            trees: Fingerprint::of_trees(case.sites()),
            groups,
            member_of,
            buses_on,
            actors_on,
            actors_of,
            scheduled_faults,
        };
        if options.failover {
            placement.number_actors();
        }
        Ok(placement)
    }

    fn number_actors(&mut self) {
        for (bus, &home) in self.machine_of.iter().enumerate() {
            self.groups[home].candidates().for_each(|host| self.buses_on[host.0 as usize].push(bus));
            self.actors_of[bus].clear();
        }
        for (machine, buses) in self.buses_on.iter_mut().enumerate() {
            buses.sort_by_key(|&bus| (self.machine_of[bus] != machine, self.machine_of[bus]));
            let first = self.actors_on.last().map_or(0, |last| last.end);
            self.actors_on.push(first..first + 1 + buses.len() as u32);
            for (&bus, actor) in buses.iter().zip(first + 1..) {
                let place = if self.machine_of[bus] == machine { 0 } else { self.actors_of[bus].len() };
                self.actors_of[bus].insert(place, (HostId(machine as u32), actor));
            }
        }
    }

    /// The actors in order, in groups that must share a region, each with the number of buses that it usually runs.
    fn units(&self) -> Vec<(Vec<Actor>, usize)> {
        if !self.options.failover {
            let alone = |bus: usize| {
                let mut host = self.host(bus, self.actors_of[bus][0], None);
                host.plan_faults(&self.scheduled_faults[bus]);
                (vec![Actor::Host(Box::new(host))], 1)
            };
            return (0..self.machine_of.len()).map(alone).collect();
        }
        let saved_iterates: Vec<_> = self.machine_of.iter().map(|_| Default::default()).collect();
        let unit = |(machine, buses): (usize, &Vec<usize>)| {
            let shared = self.machine_wide_scheduled_faults(machine);
            let mut actors = vec![Actor::Machine(Box::new(self.machine(machine, &shared)))];
            for (&bus, actor) in buses.iter().zip(self.actors_on[machine].start + 1..) {
                let mut host =
                    self.host(bus, (HostId(machine as u32), actor), Some(self.candidacy(bus, machine)));
                let own = self.scheduled_faults[bus].iter().filter(|scheduled| !scheduled.is_machine_wide());
                host.plan_faults(&Vec::from_iter(shared.iter().chain(own).copied()));
                host.share_saved_iterates(&saved_iterates[bus]);
                actors.push(Actor::Host(Box::new(host)));
            }
            (actors, buses.iter().filter(|&&bus| self.machine_of[bus] == machine).count())
        };
        self.buses_on.iter().enumerate().map(unit).collect()
    }

    /// Every actor of the machine begins its list with these, so that they can name a scheduled fault to each other by its index.
    fn machine_wide_scheduled_faults(&self, machine: usize) -> Vec<ScheduledFault> {
        let home_buses = self.buses_on[machine].iter().filter(|&&bus| self.machine_of[bus] == machine);
        let mut scheduled_faults: Vec<ScheduledFault> = Vec::new();
        for &scheduled in home_buses
            .flat_map(|&bus| &self.scheduled_faults[bus])
            .filter(|scheduled| scheduled.is_machine_wide())
        {
            let is_same = |other: &ScheduledFault| {
                scheduled.on == Trigger::Start && ScheduledFault { bus: scheduled.bus, ..*other } == scheduled
            };
            if !scheduled_faults.iter().any(is_same) {
                scheduled_faults.push(scheduled);
            }
        }
        scheduled_faults
    }

    fn host(&self, bus: usize, (machine, actor): (HostId, u32), candidacy: Option<Candidacy>) -> Host {
        let (options, sites, links) = (self.options, self.case.sites(), self.case.network().links(bus));
        let key = |&(peer, _): &(usize, _)| {
            LinkKeys::from(Key(self.random(Stream::LinkKey, bus.max(peer)).random()))
        };
        let wire = |&(peer, peer_port): &(usize, usize)| {
            let is_internal = options.failover && self.machine_of[peer] == self.machine_of[bus];
            let ends =
                self.actors_of[peer].iter().copied().filter(|&(host, _)| !is_internal || host == machine);
            let channel = Channel::new(options.links, options.seed, sites[bus].bus, sites[peer].bus);
            Wire::new(ends.collect(), peer_port, channel, is_internal)
        };
        let config = Config {
            site: sites[bus].clone(),
            method: options.method,
            safe_but_unproved: options.safe_but_unproved,
            keys: links.iter().map(key).collect(),
            session_limit: None,
            link_rate_bit_s: options.links.rate_bit_s(),
            epoch: Epoch::default(),
            host: machine,
        };
        let is_inspected = options.faults != Faults::None;
        let place = Place {
            actor,
            bus,
            tree: self.trees[bus],
            links: options.links,
            devices: options.devices,
            bug: options.bug,
            is_inspected,
        };
        let (wires, random) = (links.iter().map(wire).collect(), self.random(Stream::Host, actor as usize));
        Host::new(place, config, wires, Meter::new(self.case, bus), random, candidacy)
    }

    fn candidacy(&self, bus: usize, machine: usize) -> Candidacy {
        let mut neighbours = self.case.network().links(bus).iter();
        Candidacy {
            shard: HostId(self.machine_of[bus] as u32),
            machine: self.actors_on[machine].clone(),
            candidates: self.actors_of[bus].iter().map(|&(_, actor)| actor).collect(),
            is_border: neighbours.any(|&(peer, _)| self.machine_of[peer] != self.machine_of[bus]),
            lease: None,
            is_up_on_record: false,
            is_settled: false,
        }
    }

    fn machine(&self, machine: usize, scheduled_faults: &[ScheduledFault]) -> Machine {
        let (host, options) = (HostId(machine as u32), self.options);
        let peers = self.peers_of(host);
        let key = |peer: HostId| {
            let pair = (host.max(peer).0 as usize) << 32 | host.min(peer).0 as usize;
            (peer, LinkKeys::from(Key(self.random(Stream::MachineKey, pair).random())))
        };
        let wire = |&peer: &HostId| {
            let peer_port =
                self.peers_of(peer).iter().position(|&other| other == host).expect("peers are mutual");
            let channel = Channel::between_hosts(options.links, options.seed, host, peer);
            Wire::new(vec![(peer, self.actors_on[peer.0 as usize].start)], peer_port, channel, false)
        };
        let config = feederwide_failover::Config {
            host,
            groups: self.groups_of(host).cloned().collect(),
            keys: peers.iter().copied().map(key).collect(),
            rate_bit_s: options.links.rate_bit_s(),
        };
        let first = self.actors_on[machine].start;
        let buses = self.buses_on[machine].iter().zip(first + 1..);
        let buses = buses
            .map(|(&bus, actor)| (self.case.sites()[bus].bus, (HostId(self.machine_of[bus] as u32), actor)));
        let (wires, random) = (peers.iter().map(wire).collect(), self.random(Stream::Machine, machine));
        Machine::new(first, config, buses.collect(), (options.links, wires), scheduled_faults, random)
    }

    fn groups_of(&self, host: HostId) -> impl Iterator<Item = &Group> {
        self.member_of[host.0 as usize].iter().map(|&home| &self.groups[home])
    }

    fn peers_of(&self, host: HostId) -> Vec<HostId> {
        let members: BTreeSet<_> = self.groups_of(host).flat_map(Group::members).collect();
        members.into_iter().filter(|&member| member != host).collect()
    }

    fn random(&self, stream: Stream, index: usize) -> Pcg64Mcg {
        let seed = Pcg64Mcg::seed_from_u64(self.options.seed).random::<u128>() ^ (stream as u128) << 64;
        Pcg64Mcg::seed_from_u64(Pcg64Mcg::new(seed).random::<u64>() ^ index as u64)
    }
}
