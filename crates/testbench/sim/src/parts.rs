//! Running a large case a few trees at a time, so that only their hosts are in memory.
//!
//! Trees share no link. They can share hosts, so each part gets a fleet of its own: the machines that have its buses, with
//! groups among just those. A machine with buses in two parts is in both fleets, and has its faults in both.

use crate::{Error, Faults, HostCost, Options, Summary, Traffic, Work};
use feederwide_faults::{Effect, LeadIn, ScheduledFault};
use feederwide_grid::Case;
use feederwide_model::HostId;
use feederwide_provision::Host;
use std::borrow::Cow;
use std::collections::BTreeSet;
use std::ops::Range;

/// The machines of a whole failover group, which every part has.
const LEAST_MACHINES: usize = 7;

/// How a run is cut up.
pub(crate) struct Parts<'a> {
    case: &'a Case,
    options: &'a Options,
    machine_of: Vec<usize>,
    faults: Vec<ScheduledFault>,
    lead_in: Option<LeadIn>,
    /// The trees of each part.
    trees: Vec<Range<usize>>,
}

pub(crate) struct Part<'a> {
    pub case: Cow<'a, Case>,
    pub options: Options,
    /// Its buses' indices in the whole case.
    pub buses: Range<usize>,
    /// The number in the whole fleet of each of its machines. Empty if it is the whole, or if each bus has its own host.
    pub numbers: Vec<HostId>,
}

impl<'a> Parts<'a> {
    /// There is one part if anything but hosts joins the trees, such as the weather, a viewer or a fault between machines.
    pub fn new(case: &'a Case, options: &'a Options, is_viewed: bool) -> Result<Self, Error> {
        let (machine_of, faults, all) =
            (options.machine_of(case)?, options.draw_faults(case)?.1, case.network().trees());
        let joins = |fault: &ScheduledFault| {
            matches!(
                fault.effect,
                Effect::CutPath { .. } | Effect::MoveDevice { .. } | Effect::SecondCopy { .. }
            )
        };
        let is_whole = is_viewed || options.weather.is_some() || faults.iter().any(joins);
        let has_a_fleet = |buses: Range<usize>| {
            let mut seen = BTreeSet::new();
            !options.failover
                || machine_of[buses]
                    .iter()
                    .any(|machine| seen.insert(machine) && seen.len() >= LEAST_MACHINES)
        };
        let (mut trees, mut first) = (Vec::new(), 0);
        for (next, tree) in all.iter().enumerate().skip(1).filter(|_| !is_whole) {
            let (so_far, rest) =
                (all[first].buses.start..tree.buses.start, tree.buses.start..machine_of.len());
            if so_far.len() + tree.buses.len() > options.buses_at_once
                && has_a_fleet(so_far)
                && has_a_fleet(rest)
            {
                trees.push(std::mem::replace(&mut first, next)..next);
            }
        }
        trees.push(first..all.len());
        Ok(Self { case, options, machine_of, faults, lead_in: options.lead_in(case)?, trees })
    }

    /// Each is made when it is asked for.
    pub fn iter(&self) -> impl Iterator<Item = Part<'a>> {
        self.trees.iter().map(|trees| self.part(trees.clone()))
    }

    fn part(&self, trees: Range<usize>) -> Part<'a> {
        let (all, mut options) = (self.case.network().trees(), self.options.clone());
        if self.trees.len() == 1 {
            return Part {
                case: Cow::Borrowed(self.case),
                options,
                buses: 0..self.machine_of.len(),
                numbers: Vec::new(),
            };
        }
        let buses = all[trees.start].buses.start..all[trees.end - 1].buses.end;
        let (machine_of, mut machines) = (&self.machine_of[buses.clone()], Vec::new());
        if options.shares_hosts() {
            machines.extend(BTreeSet::from_iter(machine_of.iter().copied()));
        }
        let mut hosts = Host::on_loopback(machines.len(), 0, 1);
        for (host, &machine) in hosts.iter_mut().zip(&machines) {
            host.zone = self.options.hosts.get(machine).map(|listed| listed.zone.clone()).unwrap_or_default();
        }
        let mut first_buses = vec![None; machines.len()];
        for (bus, (site, machine)) in self.case.sites()[buses.clone()].iter().zip(machine_of).enumerate() {
            let Ok(place) = machines.binary_search(machine) else { break };
            hosts[place].buses.push(site.bus);
            first_buses[place].get_or_insert(bus);
        }
        let own = |fault: &ScheduledFault| {
            let bus = match machines.binary_search(&self.machine_of[fault.bus]) {
                _ if buses.contains(&fault.bus) => fault.bus - buses.start,
                Ok(place) if fault.is_machine_wide() && !fault.is_aimed_at_machine => first_buses[place]?,
                _ => return None,
            };
            Some(ScheduledFault { bus, ..*fault })
        };
        if options.faults != Faults::None {
            options.faults = Faults::Scheduled(self.faults.iter().filter_map(own).collect(), self.lead_in);
        }
        let seed = options.seed.wrapping_add((trees.start as u64) << 32);
        Part {
            case: Cow::Owned(self.case.of_trees(trees)),
            options: Options { hosts, machines: None, seed, ..options },
            buses,
            numbers: machines.into_iter().map(|machine| HostId(machine as u32)).collect(),
        }
    }
}

impl Part<'_> {
    /// Adds its `own` summary to that of the parts before it.
    pub fn add_to(&self, all: &mut Summary, mut own: Summary) {
        self.renumber(&mut own);
        if self.buses.start == 0 {
            *all = own;
            return;
        }
        let share = self.buses.len() as f64 / self.buses.end as f64;
        for (so_far, own) in all.traffic_by_session.iter_mut().zip(own.traffic_by_session) {
            *so_far = Traffic::weighted([(1.0 - share, *so_far), (share, own)]);
        }
        all.traffic = Traffic::overall(&all.traffic_by_session);
        for (so_far, own) in all.work_by_session.iter_mut().zip(own.work_by_session) {
            *so_far = Work::sum([*so_far, own].into_iter());
        }
        all.hosts.resize(all.hosts.len().max(own.hosts.len()), HostCost::default());
        all.hosts.iter_mut().zip(own.hosts).for_each(|(so_far, own)| so_far.add(own));
        all.sessions.extend(own.sessions);
        all.sessions.sort_by_key(|outcome| outcome.session);
        all.served.extend(own.served);
        all.breaches.extend(own.breaches);
        all.findings.extend(own.findings);
        all.takeovers.extend(own.takeovers);
        all.by_tree.extend(own.by_tree);
        all.started_s = all.started_s.min(own.started_s);
        all.stopped_clocks.extend(own.stopped_clocks);
        all.clock_leaps.extend(own.clock_leaps);
        all.false_readings.extend(own.false_readings);
        let of_earlier_parts = std::mem::replace(&mut all.orders, own.orders);
        for (order, earlier) in all.orders.iter_mut().zip(of_earlier_parts) {
            order.devices.extend(earlier.devices);
            order.kept_by.extend(earlier.kept_by);
            order.needs_lease_for.extend(earlier.needs_lease_for);
            order.lapses.extend(earlier.lapses);
        }
        all.spells.extend(own.spells);
        all.fault_times.extend(own.fault_times);
        all.digests.append(&own.digests);
    }

    /// Gives its buses and machines their numbers in the whole run.
    fn renumber(&self, own: &mut Summary) {
        own.spells.iter_mut().for_each(|spell| spell.bus += self.buses.start);
        let Some(last) = self.numbers.last() else { return };
        let takeovers =
            own.takeovers.iter_mut().flat_map(|takeover| [&mut takeover.home, &mut takeover.host]);
        let shards = own
            .fault_times
            .shards
            .iter_mut()
            .flat_map(|shard| shard.group.iter_mut().chain([&mut shard.home]));
        takeovers.chain(shards).for_each(|host| *host = self.numbers[host.0 as usize]);
        let costs = std::mem::replace(&mut own.hosts, vec![HostCost::default(); last.0 as usize + 1]);
        self.numbers.iter().zip(costs).for_each(|(number, cost)| own.hosts[number.0 as usize] = cost);
    }
}
