//! What wants an operator's attention, and why. Only causes are listed: the thousands of buses whose session fails
//! because one host is down are not.

use crate::poll::Reading;
use crate::view::{Answers, HostView, TreeView};
use feederwide_client::Snapshot;
use feederwide_controller::{LONGEST_LEAD, MeterState, Phase};
use feederwide_failover::Role;
use feederwide_model::Session;
use feederwide_node::BusStatus;
use feederwide_node::devices::{Delivery, DeviceState};
use serde::Serialize;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::time::Instant;

/// Each list is cut off after this many entries, so that the page stays fast when everything fails at once.
const LISTED_MAX: usize = 100;

#[derive(Default, Serialize)]
pub struct Problems {
    /// One entry for each tree, the worst first.
    pub sessions: List,
    pub hosts: List,
    pub links: List,
    pub devices: List,
    pub buses: List,
    /// The devices that cannot be judged. A fleet may have many for good, so they must not crowd out the others.
    pub unverified: List,
}

#[derive(Default, Serialize)]
pub struct List {
    /// How many there are, listed or not.
    pub count: usize,
    pub listed: Vec<Problem>,
}

#[derive(Serialize)]
pub struct Problem {
    pub what: String,
    pub why: String,
    /// Where to mark it on the map, as a bus index.
    pub bus: usize,
}

impl List {
    /// Adds an entry, unless there is no reason for one.
    fn add(&mut self, bus: usize, what: Arguments, reasons: impl IntoIterator<Item = Option<String>>) {
        let reasons: Vec<String> = reasons.into_iter().flatten().collect();
        self.count += usize::from(!reasons.is_empty());
        if !reasons.is_empty() && self.listed.len() < LISTED_MAX {
            self.listed.push(Problem { what: what.to_string(), why: reasons.join("; "), bus });
        }
    }
}

impl Problems {
    pub fn find(answers: &Answers, trees: &[TreeView], hosts: &[HostView], now: Instant) -> Self {
        let mut problems = Self::default();
        problems.add_sessions(answers, trees);
        problems.add_hosts(answers, hosts, now);
        for (bus, report) in answers.buses.iter().enumerate() {
            problems.add_link(answers, bus);
            if let Some((_, status)) = report {
                problems.add_devices(bus, status);
                problems.buses.add(bus, format_args!("bus {}", status.bus), of_bus(status));
            }
        }
        problems
    }

    fn add_sessions(&mut self, answers: &Answers, trees: &[TreeView]) {
        let network = &answers.fleet.network;
        let mut order = Vec::from_iter(network.trees().iter().zip(trees));
        order.sort_by_key(|(tree, view)| Reverse((view.outcome, tree.buses.len())));
        for (tree, view) in order {
            let source = tree.buses.start;
            self.sessions.add(source, format_args!("tree {}", network.sites()[source].bus), of_tree(view));
        }
    }

    fn add_hosts(&mut self, answers: &Answers, hosts: &[HostView], now: Instant) {
        let mut unheard_by = BTreeMap::<usize, usize>::new();
        let failovers = answers.snapshots().flat_map(|(_, snapshot)| &snapshot.node.failover);
        for down in failovers.flat_map(|failover| &failover.hosts_down) {
            *unheard_by.entry(down.0 as usize).or_default() += 1;
        }
        // A host that does not answer is the likeliest cause of the others' problems, so it must not be cut off the list.
        let mut order: Vec<_> = hosts.iter().enumerate().filter(|(_, view)| view.buses > 0).collect();
        order.sort_by_key(|(_, view)| view.answers);
        for (host, view) in order {
            let mut reasons = match &*answers.readings[host] {
                Reading::Awaited => continue,
                Reading::Answer { snapshot, .. } => of_node(answers, host, snapshot),
                Reading::Silence { error, since } => {
                    vec![Some(format!("it has not answered for {} s: {error}", (now - *since).as_secs()))]
                }
            };
            reasons.push(
                unheard_by.get(&host).map(|count| format!("{count} of the other hosts cannot hear it")),
            );
            reasons.push(of_shard(host, view.holder).filter(|_| !answers.shards[host].is_empty()));
            self.hosts.add(view.first_bus, format_args!("host {host} ({})", view.address), reasons);
        }
    }

    /// The link between a bus and its parent.
    fn add_link(&mut self, answers: &Answers, bus: usize) {
        let Some(parent) = answers.fleet.network.parent(bus) else { return };
        let id = |bus: usize| answers.fleet.network.sites()[bus].bus;
        let complaint = |(own, other): (usize, usize)| {
            let (_, status) = answers.buses[own]?;
            let link = status.links.iter().find(|link| link.neighbour == id(other) && !link.up)?;
            let span =
                link.silent_s.map_or("since it started".to_owned(), |time_s| format!("for {time_s:.0} s"));
            let silence = format!("bus {} has not heard bus {} {span}", id(own), id(other));
            Some(match link.counters.unauthentic {
                0 => silence,
                count => format!("{silence} (datagrams dropped as unauthentic: {count})"),
            })
        };
        let complaints = [(parent, bus), (bus, parent)].map(complaint);
        self.links.add(bus, format_args!("link {}–{}", id(parent), id(bus)), complaints);
    }

    fn add_devices(&mut self, bus: usize, status: &BusStatus) {
        let left_out = status.applied.iter().flat_map(|applied| &applied.left_out).copied();
        let devices: BTreeSet<_> = status.devices.iter().map(|real| real.device).chain(left_out).collect();
        for device in devices {
            let real = status.devices.iter().find(|real| real.device == device);
            let leaving_out = status.applied.as_ref().filter(|applied| applied.left_out.contains(&device));
            let has_lapsed = real.is_some_and(|real| real.state == DeviceState::Lapsed);
            let reasons = [
                real.and_then(|real| real.problem.clone()),
                has_lapsed.then(|| "its revert timer has run out".to_owned()),
                leaving_out
                    .map(|applied| format!("session {} left it out, as out of reach", applied.session)),
                leaving_out.filter(|applied| applied.assumed.contains(&device)).map(|_| {
                    "the limits were proved only for what it is assumed to inject, and not for all that it may".to_owned()
                }),
                real.and_then(|real| real.delivery_problem.clone()),
                real.and_then(|real| real.fallback_problem.clone()),
            ];
            self.devices.add(bus, format_args!("device {device} at bus {}", status.bus), reasons);
            let is_unverified = real.is_some_and(|real| real.delivery == Some(Delivery::Unverified));
            let why = is_unverified
                .then(|| "it is unverified, since it does not measure all that it is told".to_owned());
            self.unverified.add(bus, format_args!("device {device} at bus {}", status.bus), [why]);
        }
    }
}

fn of_tree(
    &TreeView { session, outcome, age, lead, is_overdue, ref reason, .. }: &TreeView,
) -> [Option<String>; 3] {
    let why = reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    [
        outcome
            .problem(age)
            .filter(|_| session != Session(0))
            .map(|what| format!("session {session} {what}{why}")),
        age.filter(|_| is_overdue)
            .map(|age| format!("a forecast is overdue, since none has come for {} s", age.as_secs())),
        (lead > 2 * LONGEST_LEAD).then(|| {
            format!(
                "session {session} is dated {} s ahead of this machine's clock, so its age is not known",
                lead.as_secs()
            )
        }),
    ]
}

fn of_node(answers: &Answers, host: usize, Snapshot { node, buses }: &Snapshot) -> Vec<Option<String>> {
    let network = &answers.fleet.network;
    let is_as_in_case = |status: &&BusStatus| {
        let neighbours = status.links.iter().map(|link| &link.neighbour);
        network.bus_index(status.bus).is_some_and(|bus| neighbours.eq(&network.sites()[bus].neighbours))
    };
    let shards = || node.failover.iter().flat_map(|failover| &failover.shards);
    let may_run = |home: usize| {
        home == host || shards().any(|shard| shard.role == Role::Standby && shard.home.0 as usize == home)
    };
    let is_in_place = |status: &&BusStatus| {
        network.bus_index(status.bus).is_none_or(|bus| may_run(answers.fleet.home_of[bus]))
    };
    let (unlike, misplaced) =
        (buses.iter().find(|it| !is_as_in_case(it)), buses.iter().find(|it| !is_in_place(it)));
    let own_number = node.failover.as_ref().map(|failover| failover.host.0 as usize);
    vec![
        unlike.map(|status| {
            format!("its bus {} is missing from the case, or has other neighbours there", status.bus)
        }),
        misplaced.map(|status| format!("it runs bus {}, which the list of hosts puts elsewhere", status.bus)),
        own_number
            .filter(|&own| own != host)
            .map(|own| format!("it was provisioned as host {own} of the list")),
        node.broker_problem.as_ref().map(|why| format!("it has no connection to the broker: {why}")),
        node.has_seen_second_copy.then(|| "a second copy of it has been running".to_owned()),
        node.clock_error_s
            .filter(|&error| error != 0.0)
            .map(|error| format!("its clock is {error:+.0} s off")),
        (!node.has_working_disk).then(|| "its disk is full, or takes over 3 s to sync".to_owned()),
        (node.store.failures > 0).then(|| format!("its disk has refused {} writes", node.store.failures)),
    ]
}

fn of_shard(home: usize, holder: Option<usize>) -> Option<String> {
    let Some(holder) = holder else { return Some("nobody is running its buses".to_owned()) };
    (holder != home).then(|| format!("host {holder} stands in for it"))
}

fn of_bus(status: &BusStatus) -> [Option<String>; 6] {
    let provisional =
        status.applied.as_ref().filter(|applied| applied.is_provisional).map(|applied| applied.session);
    let provisional = status.is_provisional.then_some(status.session).or(provisional);
    [
        match status.phase {
            Phase::Displaced => Some("a second copy of its controller has taken its place".to_owned()),
            Phase::LocalControl => Some(format!("it has lost its setpoints for session {}", status.session)),
            _ => None,
        },
        status.exceeded(),
        (status.meter.filter(|&state| state != MeterState::Working))
            .map(|state| format!("its meter is {}, and is ignored", <&str>::from(state))),
        status.beyond_limit.as_ref().map(|what| format!("a limit is broken: {what}")),
        status.proof_void.as_ref().map(|why| format!("the proof is void: {why}")),
        provisional
            .map(|session| format!("it had no forecast for session {session}, and used its provisional one")),
    ]
}
