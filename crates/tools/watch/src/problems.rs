//! What wants an operator's attention, and why. Only causes are listed: the thousands of buses whose session fails
//! because one host is down are not.

use crate::outcome::Outcome;
use crate::poll::Reading;
use crate::trees::TreeView;
use crate::view::{Answers, HostView};
use feederwide_controller::LONGEST_LEAD;
use feederwide_failover::Role;
use feederwide_model::{BusId, Session};
use feederwide_node::{Note, Subject, Summary};
use serde::Serialize;
use std::collections::BTreeMap;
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
    /// `order` has the indices of the trees, the worst first.
    pub fn find(
        answers: &Answers,
        trees: &[TreeView],
        order: &[usize],
        hosts: &[HostView],
        now: Instant,
    ) -> Self {
        let (mut problems, network) = (Self::default(), &answers.fleet.network);
        for &nth in order {
            let (source, view) = (network.trees()[nth].buses.start, &trees[nth]);
            let at_fault =
                view.last_failure.as_ref().filter(|it| it.session == view.session).and_then(|it| it.bus);
            let bus = at_fault.filter(|&bus| network.tree_of(bus) == nth).unwrap_or(source);
            problems.sessions.add(bus, format_args!("tree {}", network.sites()[source].bus), of_tree(view));
        }
        problems.add_hosts(answers, hosts, now);
        problems.add_notes(answers);
        problems
    }

    fn add_hosts(&mut self, answers: &Answers, hosts: &[HostView], now: Instant) {
        let mut unheard_by = BTreeMap::<usize, usize>::new();
        let failovers = answers.summaries().flat_map(|(_, summary)| &summary.node.failover);
        for down in failovers.flat_map(|failover| &failover.hosts_down) {
            *unheard_by.entry(down.0 as usize).or_default() += 1;
        }
        // A host that does not answer is the likeliest cause of the others' problems, so it must not be cut off the list.
        let mut order: Vec<_> =
            hosts.iter().enumerate().filter(|(_, view)| view.buses + view.ordered_devices > 0).collect();
        order.sort_by_key(|(_, view)| view.answers);
        for (host, view) in order {
            let mut reasons = match &*answers.readings[host] {
                Reading::Awaited => continue,
                Reading::Answer { summary, .. } => of_node(answers, host, summary),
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

    /// What both ends say of a link makes one entry, at the end that is fed.
    fn add_notes(&mut self, answers: &Answers) {
        let (network, mut links) = (&answers.fleet.network, BTreeMap::<_, Vec<_>>::new());
        for (host, summary) in answers.summaries() {
            for Note { bus: id, subject, why } in &summary.notes {
                let Some(bus) = answers.reported_by(host, *id) else { continue };
                let why = [Some(why.clone())];
                match *subject {
                    Subject::Bus => self.buses.add(bus, format_args!("bus {id}"), why),
                    Subject::Device(device) => {
                        self.devices.add(bus, format_args!("device {device} at bus {id}"), why)
                    }
                    Subject::Unverified(device) => {
                        self.unverified.add(bus, format_args!("device {device} at bus {id}"), why)
                    }
                    Subject::Link(neighbour) => {
                        let Some(other) = network.bus_index(neighbour) else { continue };
                        links.entry((bus.max(other), bus.min(other))).or_default().extend(why);
                    }
                }
            }
        }
        for ((bus, parent), complaints) in links {
            let [parent_id, id] = [parent, bus].map(|end| network.sites()[end].bus);
            self.links.add(bus, format_args!("link {parent_id}–{id}"), complaints);
        }
    }
}

fn of_tree(
    &TreeView { session, outcome, age, lead, is_overdue, ref reason, ref last_failure, last_applied, .. }: &TreeView,
) -> [Option<String>; 4] {
    let why = reason.as_ref().map(|reason| format!(": {reason}")).unwrap_or_default();
    [
        outcome
            .problem(age)
            .filter(|_| session != Session(0))
            .map(|what| format!("session {session} {what}{why}")),
        last_failure
            .as_ref()
            .filter(|it| {
                outcome == Outcome::Running
                    && last_applied.is_none_or(|last| last.issued_unix_ms < it.issued_unix_ms)
            })
            .map(|it| format!("session {} was not applied, nor has any been since", it.session)),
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

fn of_node(
    answers: &Answers,
    host: usize,
    Summary { node, lines: buses, .. }: &Summary,
) -> Vec<Option<String>> {
    let network = &answers.fleet.network;
    let is_as_in_case = |(bus, neighbours): &&(BusId, Vec<BusId>)| {
        network
            .bus_index(*bus)
            .is_some_and(|bus| node.is_withheld || *neighbours == network.sites()[bus].neighbours)
    };
    let shards = || node.failover.iter().flat_map(|failover| &failover.shards);
    let may_run = |home: usize| {
        home == host || shards().any(|shard| shard.role == Role::Standby && shard.home.0 as usize == home)
    };
    let is_in_place =
        |(bus, _): &&(BusId, _)| network.bus_index(*bus).is_none_or(|bus| may_run(answers.home_of[bus]));
    let (unlike, misplaced) =
        (buses.iter().find(|it| !is_as_in_case(it)), buses.iter().find(|it| !is_in_place(it)));
    let own_number = node.failover.as_ref().map(|failover| failover.host.0 as usize);
    vec![
        unlike
            .map(|(bus, _)| format!("its bus {bus} is missing from the case, or has other neighbours there")),
        misplaced.map(|(bus, _)| format!("it runs bus {bus}, which the list of hosts puts elsewhere")),
        own_number
            .filter(|&own| own != host)
            .map(|own| format!("it was provisioned as host {own} of the list")),
        node.is_withheld.then(|| "its token is missing or wrong, so its links and setpoints are not shown. Give `watch` the bundles".to_owned()),
        node.broker_problem.as_ref().map(|why| format!("it has no connection to the broker: {why}")),
        Some(node.other_noncompliant_devices).filter(|&count| count > 0).map(|count| {
            format!("{count} devices at buses that it does not run have not complied with an order: `order status` names them")
        }),
        node.has_seen_second_copy.then(|| "a second copy of it has been running".to_owned()),
        node.clock_error_s
            .filter(|&error| error != 0.0)
            .map(|error| format!("its clock is {error:+.0} s off")),
        (!node.has_working_disk).then(|| "its disk is full, or takes over 3 s to sync".to_owned()),
        (node.store_failures > 0).then(|| format!("its disk has refused {} writes", node.store_failures)),
    ]
}

fn of_shard(home: usize, holder: Option<usize>) -> Option<String> {
    let Some(holder) = holder else { return Some("nobody is running its buses".to_owned()) };
    (holder != home).then(|| format!("host {holder} stands in for it"))
}
