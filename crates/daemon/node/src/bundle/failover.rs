//! What a node knows of the hosts around it.

use anyhow::{Result, ensure};
use feederwide_failover::Group;
use feederwide_model::{BusId, HostId, Site};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The failover part of `sites.json`. A *shard* is the set of buses provisioned on one host, and is named by that host.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FailoverPlan {
    /// This host's number.
    pub host: HostId,
    /// Its zone, if it has one and standbys. Only the tools read it.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub zone: String,
    /// Every group that it is a member of. Without standbys, a shard's witnesses are the hosts of the buses next to it, and
    /// each of them is told only of itself.
    pub groups: Vec<Group>,
    /// While the groups are being changed, the one that its own shard is to get. Only the tools read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub next_group: Option<Group>,
    /// The buses of each shard that it can run: its own, and those that it stands by for.
    pub shards: BTreeMap<HostId, Vec<BusId>>,
    /// The hosts that can run each bus that is adjacent to one of those shards.
    pub candidates: BTreeMap<BusId, Vec<HostId>>,
    /// With standbys, the `host:port` of every other host that is named above.
    pub addresses: BTreeMap<HostId, String>,
    /// When each of its shards was last changed. A host that has missed a change leaves the shard to one that has not.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub revisions: BTreeMap<HostId, u64>,
}

impl FailoverPlan {
    /// Whether its fleet has standbys.
    pub fn has_standbys(&self) -> bool {
        self.groups.iter().any(Group::has_standbys)
    }

    /// The shard of each bus that this host can run.
    pub fn shard_of(&self) -> BTreeMap<BusId, HostId> {
        self.shards.iter().flat_map(|(&shard, buses)| buses.iter().map(move |&bus| (bus, shard))).collect()
    }

    /// The other members of its groups.
    pub fn peers(&self) -> BTreeSet<HostId> {
        self.groups.iter().flat_map(Group::members).filter(|&member| member != self.host).collect()
    }

    pub(super) fn check(&self, sites: &[Site], addresses: &BTreeMap<HostId, &str>) -> Result<()> {
        self.check_groups()?;
        let shard_of = self.shard_of();
        let listed = self.shards.values().map(Vec::len).sum::<usize>();
        let has_all = sites.iter().all(|site| shard_of.contains_key(&site.bus));
        ensure!(has_all && listed == sites.len(), "every bus must be in exactly one shard");
        for site in sites {
            for bus in site.neighbours.iter().filter(|bus| shard_of.get(bus) != shard_of.get(&site.bus)) {
                ensure!(self.candidates.contains_key(bus), "no host is named for bus {bus}");
            }
        }
        for host in self.candidates.values().flatten().copied().chain(self.peers()) {
            ensure!(host == self.host || addresses.contains_key(&host), "host {host} has no address");
        }
        Ok(())
    }

    fn check_groups(&self) -> Result<()> {
        for group in &self.groups {
            let (home, members) = (group.home, BTreeSet::from_iter(group.members()));
            let least = if group.has_standbys() { Group::LEAST_HOSTS } else { 2 };
            let has_enough = members.len() == group.members().count() && group.seats() >= least;
            ensure!(has_enough, "the group of host {home} needs {least} or more distinct members");
            ensure!(members.contains(&self.host), "this host is not in the group of host {home}");
        }
        let homes = BTreeSet::from_iter(self.groups.iter().map(|group| group.home));
        let runnable =
            self.groups.iter().filter(|group| group.rank_of(self.host).is_some()).map(|group| group.home);
        let is_complete = homes.len() == self.groups.len()
            && homes.contains(&self.host)
            && BTreeSet::from_iter(runnable).iter().eq(self.shards.keys());
        ensure!(is_complete, "each shard that this host can run needs one group, and its buses");
        Ok(())
    }
}
