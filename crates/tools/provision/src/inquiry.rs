//! What is known of the bundles that the hosts are running. Those on the workstation may be ahead of them, or from a backup.

use feederwide_failover::Seating;
use feederwide_model::{BusId, HostId};
use feederwide_node::{NodeStatus, Timers};
use std::collections::{BTreeMap, BTreeSet};

/// What the hosts have answered, and what their operator says of those that have not.
#[derive(Clone, Debug, Default)]
pub struct Inquiry {
    /// The revision of the bundle that each host runs, by its `host:port`.
    pub running: BTreeMap<String, u64>,
    /// Likewise the version of its own group.
    pub seatings: BTreeMap<String, Seating>,
    /// Likewise the longest timers that its devices may have.
    pub timers: BTreeMap<String, Timers>,
    /// Likewise the buses that it is the home of.
    pub own_buses: BTreeMap<String, Vec<BusId>>,
    /// The newest revision that any of them has of each shard, by its home.
    pub shard_revisions: BTreeMap<HostId, u64>,
    /// The hosts that any of them is in a group with.
    pub known_hosts: BTreeSet<HostId>,
    /// The names or addresses of hosts that run their newest bundles, or are off until they do. `all` stands for every one.
    pub vouched_for: BTreeSet<String>,
}

impl Inquiry {
    /// Takes the answer of the host at this `address`.
    pub fn note(&mut self, address: &str, status: NodeStatus) {
        self.running.extend(status.bundle_revision.map(|revision| (address.to_owned(), revision)));
        self.seatings.extend(status.group_seating.map(|seating| (address.to_owned(), seating)));
        self.timers.extend(status.longest_timers.map(|timers| (address.to_owned(), timers)));
        self.own_buses.extend(status.own_buses.map(|buses| (address.to_owned(), buses)));
        for (home, revision) in status.shard_revisions {
            self.shard_revisions.entry(home).and_modify(|own| *own = revision.max(*own)).or_insert(revision);
        }
        self.known_hosts.extend(status.group_hosts.into_iter().flatten());
    }

    /// Whether a host will never again run a bundle from before this `revision`. Its own word counts first.
    pub(crate) fn has_taken(&self, name: &str, address: &str, revision: u64) -> bool {
        match self.running.get(address) {
            Some(&running) => running >= revision,
            None => [name, address, "all"].into_iter().any(|word| self.vouched_for.contains(word)),
        }
    }
}
