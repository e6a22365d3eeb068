//! Giving each host its groups, with standbys or only with witnesses.

use crate::spread::{Plan, groups_among};
use crate::{Division, Host};
use anyhow::{Result, ensure};
use feederwide_failover::Group;
use feederwide_model::HostId;
use feederwide_node::FailoverPlan;
use std::collections::{BTreeMap, BTreeSet};

impl Division<'_> {
    /// Lets a few hosts far from each host run its buses in its place. Hosts are numbered in the order of their list.
    pub fn with_standbys(self) -> Result<Self> {
        let (least, hosts) = (Group::LEAST_HOSTS, self.hosts.len());
        ensure!(
            hosts >= least,
            "failover needs at least {least} hosts, so that a majority outlives one, not {hosts}"
        );
        let mut groups = self.planned_groups(Group::plan);
        keep_a_shard_from_each(&mut groups);
        Ok(self.with_groups(groups))
    }

    /// The groups that this `plan` gives, by the numbers of their homes. A retired host has none.
    pub(crate) fn planned_groups(&self, plan: Plan) -> Vec<Group> {
        let idle = Vec::from_iter((0..self.hosts.len()).filter(|&host| self.is_unsupplied(host)));
        let zones = Vec::from_iter(self.hosts.iter().map(|host| host.zone.clone()));
        groups_among(self.case.network(), &self.host_of, &idle, &zones, plan)
    }

    /// The group of each host, or none at all in a fleet without standbys.
    pub fn groups(&self) -> &[Group] {
        &self.groups
    }

    /// Whether all of a host's own buses are without supply, so that it may well be without power too.
    pub(crate) fn is_unsupplied(&self, host: usize) -> bool {
        self.buses_of[host].is_empty() && !self.hosts[host].is_retired()
    }

    /// The hosts whose buses have supply, but cannot be run unless some host whose buses have none is still up.
    pub fn stranded(&self) -> impl Iterator<Item = &Host> {
        let has_supply = |host: &HostId| !self.buses_of[host.0 as usize].is_empty();
        let is_stranded = move |group: &&Group| {
            has_supply(&group.home) && group.members().filter(has_supply).count() < group.quorums().to_gain
        };
        self.groups.iter().filter(is_stranded).map(|group| &self.hosts[group.home.0 as usize])
    }

    /// How many groups have a vacant seat.
    pub fn groups_with_vacancies(&self) -> usize {
        self.groups
            .iter()
            .filter(|group| group.vacant > 0 && !self.next_groups.contains_key(&group.home))
            .count()
    }

    /// How many groups have both their old members and their new ones.
    pub fn joint_groups(&self) -> usize {
        self.next_groups.len()
    }

    /// Takes one group for each host, or none at all.
    pub(crate) fn with_groups(mut self, groups: Vec<Group>) -> Self {
        self.groups = groups;
        for (group, buses) in self.groups.iter().zip(&self.buses_of) {
            group.standbys.iter().for_each(|standby| self.runnable_on[standby.0 as usize].extend(buses));
        }
        self
    }

    /// Whether the hosts have standbys.
    pub fn has_standbys(&self) -> bool {
        !self.groups.is_empty()
    }

    /// The hosts that can run a bus, its own first.
    pub fn candidates_of(&self, bus: usize) -> Vec<usize> {
        let home = self.host_of[bus];
        let standbys = self.groups.get(home).into_iter().flat_map(|group| &group.standbys);
        std::iter::once(home).chain(standbys.map(|standby| standby.0 as usize)).collect()
    }

    pub(crate) fn failover_plan(&self, index: usize) -> Option<FailoverPlan> {
        let (host, sites) = (HostId(index as u32), self.case.sites());
        let (mut shards, mut candidates) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::<_, Vec<_>>::new());
        for &bus in &self.runnable_on[index] {
            shards.entry(HostId(self.host_of[bus] as u32)).or_default().push(sites[bus].bus);
            let adjacent = self.case.network().links(bus).iter().map(|&(other, _)| other);
            for other in adjacent.filter(|&other| self.host_of[other] != self.host_of[bus]) {
                let hosts = self.candidates_of(other).into_iter().map(|candidate| HostId(candidate as u32));
                candidates.insert(sites[other].bus, hosts.collect());
            }
        }
        if !self.has_standbys() {
            let adjacent = BTreeSet::from_iter(candidates.values().flatten().copied());
            let group = |home, witnesses| Group::new(home, Vec::new(), witnesses);
            let mut groups = vec![group(host, Vec::from_iter(adjacent.iter().copied()))];
            groups.extend(adjacent.iter().map(|&home| group(home, vec![host])));
            let plan = FailoverPlan { host, groups, shards, candidates, ..FailoverPlan::default() };
            return (!adjacent.is_empty()).then_some(plan);
        }
        let groups: Vec<Group> = self.groups.iter().filter(|group| group.includes(host)).cloned().collect();
        for group in groups.iter().filter(|group| group.rank_of(host).is_some()) {
            shards.entry(group.home).or_default();
        }
        let named: BTreeSet<HostId> =
            groups.iter().flat_map(Group::members).chain(candidates.values().flatten().copied()).collect();
        let others = named.into_iter().filter(|&other| other != host);
        let addresses = others.map(|other| (other, self.hosts[other.0 as usize].address.clone())).collect();
        let (zone, next_group) = (self.hosts[index].zone.clone(), self.next_groups.get(&host).cloned());
        Some(FailoverPlan {
            host,
            zone,
            groups,
            next_group,
            shards,
            candidates,
            addresses,
            revisions: BTreeMap::new(),
        })
    }
}

/// A host that stands by for every other would hold the whole network, so it is only a witness in the group that needs it
/// least. That happens among three or four hosts, where a majority outlives only one failure, and so one standby is enough.
pub(crate) fn keep_a_shard_from_each(groups: &mut [Group]) {
    let mut live = Vec::from_iter(groups.iter_mut().filter(|group| group.has_standbys()));
    for host in Vec::from_iter(live.iter().map(|group| group.home)) {
        if live.iter().all(|group| group.rank_of(host).is_some()) {
            let spare = live.iter_mut().filter(|group| group.home != host && group.standbys.len() > 1);
            if let Some(group) = spare.max_by_key(|group| group.rank_of(host)) {
                group.standbys.retain(|&standby| standby != host);
                group.witnesses.push(host);
            }
        }
    }
}
