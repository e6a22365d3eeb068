//! Choosing groups whose members do not go dark together, and in which no host sees a whole tree.

use crate::partition::largest_last;
use feederwide_failover::Group;
use feederwide_grid::Network;
use feederwide_model::HostId;
use std::collections::{BTreeMap, BTreeSet};

/// The failover group of each node, given the node of each bus. Node `k` is `HostId(k)`.
pub fn failover_groups(network: &Network, node_of: &[usize]) -> Vec<Group> {
    failover_groups_in_zones(network, node_of, &[])
}

/// The same, given the zone of each node too. An empty name, or none, is no zone.
pub fn failover_groups_in_zones(network: &Network, node_of: &[usize], zones: &[String]) -> Vec<Group> {
    groups_among(network, node_of, &[], zones, Group::plan)
}

/// Makes groups of a list of hosts.
pub(crate) type Plan = fn(&[HostId]) -> Vec<Group>;

/// The same, with these further nodes, which have no bus.
pub(crate) fn groups_among(
    network: &Network,
    node_of: &[usize],
    idle: &[usize],
    zones: &[String],
    plan: Plan,
) -> Vec<Group> {
    let mut seen = BTreeSet::new();
    let nodes = largest_last(network).into_iter().map(|bus| node_of[bus]).chain(idle.iter().copied());
    let along_the_lines = nodes.filter(|&node| seen.insert(node));
    let mut groups = plan(&by_zone(along_the_lines, zones));
    groups.sort_by_key(|group| group.home);
    let hosts_of = |buses: &[usize]| BTreeSet::from_iter(buses.iter().map(|&node| HostId(node as u32)));
    let trees = Vec::from_iter(network.trees().iter().map(|tree| hosts_of(&node_of[tree.buses.clone()])));
    hide_trees(&mut groups, &trees);
    groups
}

/// Draws the nodes of each zone together, at the place of its first. So zones that are near each other stay so.
fn by_zone(nodes: impl Iterator<Item = usize>, zones: &[String]) -> Vec<HostId> {
    let mut first_of = BTreeMap::new();
    let keyed = nodes.enumerate().map(|(place, node)| {
        let within = feederwide_node::enclosing_zones(zones.get(node).map_or("", String::as_str));
        let firsts = within.map(|zone| *first_of.entry(zone).or_insert(place));
        (Vec::from_iter(firsts.chain([place])), HostId(node as u32))
    });
    BTreeMap::from_iter(keyed).into_values().collect()
}

/// Where a host could run every shard of a tree, lets it change places with a witness of one of them.
fn hide_trees(groups: &mut [Group], trees: &[BTreeSet<HostId>]) {
    let exposure = |groups: &[Group]| trees.iter().map(|tree| seeing(groups, tree).len()).sum::<usize>();
    for tree in trees {
        for (host, &home) in
            seeing(groups, tree).into_iter().flat_map(|host| tree.iter().map(move |home| (host, home)))
        {
            let at = place_of(groups, home);
            let Some(standby) = groups[at].standbys.iter().position(|&standby| standby == host) else {
                continue;
            };
            let before = exposure(groups);
            for witness in 0..groups[at].witnesses.len() {
                let swap = |group: &mut Group| {
                    std::mem::swap(&mut group.standbys[standby], &mut group.witnesses[witness])
                };
                swap(&mut groups[at]);
                if exposure(groups) < before {
                    break;
                }
                swap(&mut groups[at]);
            }
        }
    }
}

/// The hosts that can run the shards of all these homes.
fn seeing(groups: &[Group], homes: &BTreeSet<HostId>) -> Vec<HostId> {
    let of_tree = || homes.iter().map(|&home| &groups[place_of(groups, home)]);
    let candidates = of_tree().take(1).flat_map(Group::candidates);
    candidates.filter(|&host| of_tree().all(|group| group.rank_of(host).is_some())).collect()
}

fn place_of(groups: &[Group], home: HostId) -> usize {
    groups.binary_search_by_key(&home, |group| group.home).expect("each host has a group")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Division, Host};
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_node::{ZonedHost, describe_zone_losses};

    fn losses(count: usize, zone_of: impl Fn(usize) -> String) -> Vec<String> {
        let case = generate(&Recipe { buses: 300, depth: 20, sessions: 1, ..Recipe::default() }).unwrap();
        let mut hosts = Host::on_loopback(count, 0, 1);
        hosts.iter_mut().enumerate().for_each(|(index, host)| host.zone = zone_of(index));
        let division = Division::new(&case, hosts).unwrap().with_standbys().unwrap();
        let bundles = division.bundles("".as_ref(), &Default::default());
        describe_zone_losses(&Vec::from_iter(bundles.iter().filter_map(ZonedHost::of)))
    }

    #[test]
    fn a_zone_may_go_dark_however_its_hosts_are_scattered() {
        for (count, zones) in [(9, 3), (21, 3), (70, 5), (100, 7), (147, 3)] {
            let lines = losses(count, |host| format!("link-{}/mast-{}", host % zones, host % 2));
            assert_eq!(lines, ["The loss of any one zone would stop no shard."], "{count} hosts");
        }
    }

    #[test]
    fn a_zone_that_is_too_large_is_named() {
        let lines = losses(70, |host| if host % 7 < 4 { "big" } else { "small" }.into());
        assert!(
            lines[0].starts_with("warning: the loss of zone big would stop 70 of 70 shards"),
            "{lines:?}"
        );
        assert_eq!(lines[1..], ["The loss of any other zone would stop no shard."]);
        assert!(losses(70, |_| String::new()).is_empty());
    }

    #[test]
    fn what_a_host_sees_does_not_grow_with_the_fleet() {
        for count in [7, 14, 50, 200] {
            let recipe = Recipe { buses: 20 * count, depth: 30, sessions: 1, ..Recipe::default() };
            let case = generate(&recipe).unwrap();
            let division =
                Division::new(&case, Host::on_loopback(count, 0, 1)).unwrap().with_standbys().unwrap();
            assert!(division.most_exposed().1 < 7 * 20, "{count} hosts: {:?}", division.most_exposed());
            assert_eq!(division.seeing_a_whole_tree(), None);
        }
    }

    #[test]
    fn no_host_sees_a_whole_tree_although_zones_put_its_hosts_in_one_set() {
        let mut groups = Group::plan_sevens(&Vec::from_iter((0..70).map(HostId)));
        let trees = [vec![0, 10, 30], vec![1, 21, 41, 61]]
            .map(|hosts| BTreeSet::from_iter(hosts.into_iter().map(HostId)));
        assert!(trees.iter().all(|tree| !seeing(&groups, tree).is_empty()));
        hide_trees(&mut groups, &trees);
        assert!(trees.iter().all(|tree| seeing(&groups, tree).is_empty()));
        assert!(groups.iter().all(|group| group.standbys.len() == 3));
    }
}
