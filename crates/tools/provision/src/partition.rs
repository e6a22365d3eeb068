//! Which node controls which bus.
//!
//! There are two cuts. The [shallow one](crate::shallow_cut) has few links between hosts on any way from the centre.
//!
//! For the other, the buses are put in depth-first order with the largest subtree of each bus last, and that order is cut into
//! runs of equal expected traffic. A run is a stretch of a main line with the laterals that hang from it, so a host's
//! buses are close together. It is kept where the shallow one would gain little.

use crate::shallow_cut::Hung;
use feederwide_grid::Network;

/// A bus on a path of at least this share of its tree's diameter is taken to be urgent.
const URGENT_PATH_SHARE: f64 = 0.75;

/// How much more traffic an urgent bus handles than one on a short lateral.
const URGENT_WEIGHT: u64 = 3;

/// The shallow cut must save this many slow hops, which is most of a second on `field`.
const HOPS_WORTH_SAVING: usize = 5;

/// Or it must take this many buses from the fullest host.
const BUSES_WORTH_MOVING: usize = 500;

/// The node of each bus, by bus index. Every one of the `nodes` gets at least one bus.
///
/// # Panics
/// Unless there are from one to as many nodes as buses.
pub fn partition(network: &Network, nodes: usize) -> Vec<usize> {
    let buses = network.sites().len();
    assert!((1..=buses).contains(&nodes), "{nodes} nodes for {buses} buses");
    let hung = Hung::of(network);
    let (runs, shallow) = (in_runs(network, nodes), hung.cut(network, nodes));
    let fullest = |cut: &[usize]| {
        let mut sizes = vec![0; nodes];
        cut.iter().for_each(|&node| sizes[node] += 1);
        sizes.into_iter().max().unwrap_or(0)
    };
    let is_worthwhile = hung.slow_hops(&shallow) + HOPS_WORTH_SAVING <= hung.slow_hops(&runs)
        || fullest(&shallow) + BUSES_WORTH_MOVING <= fullest(&runs);
    if is_worthwhile { shallow } else { runs }
}

/// The only cut of earlier releases, by which `watch` finds the buses of their fleets. So it must not change.
pub(crate) fn in_runs(network: &Network, nodes: usize) -> Vec<usize> {
    let (buses, weights) = (network.sites().len(), weights(network));
    let mut assignment = vec![0; buses];
    let (mut node, mut held, mut unassigned) = (0, 0, weights.iter().sum::<u64>());
    for (position, bus) in largest_last(network).into_iter().enumerate() {
        let nodes_left = nodes - node;
        let is_full = held * nodes_left as u64 >= held + unassigned;
        if held > 0 && (is_full || buses - position < nodes_left) {
            (node, held) = (node + 1, 0);
        }
        assignment[bus] = node;
        held += weights[bus];
        unassigned -= weights[bus];
    }
    assignment
}

/// A bus's traffic grows with its links, and with the repeats that a long path through it calls for.
fn weights(network: &Network) -> Vec<u64> {
    let mut heights = vec![0; network.sites().len()];
    for bus in (0..heights.len()).rev() {
        if let Some(parent) = network.parent(bus) {
            heights[parent] = heights[parent].max(heights[bus] + 1);
        }
    }
    let mut weights = Vec::with_capacity(heights.len());
    for tree in network.trees() {
        let farthest = network.latest_arrivals(tree.buses.clone(), &vec![0.0; tree.buses.len()], 1.0);
        weights.extend(tree.buses.clone().zip(farthest).map(|(bus, farthest)| {
            let is_urgent = heights[bus] > 0
                && farthest + heights[bus] as f64 >= URGENT_PATH_SHARE * tree.diameter as f64;
            network.links(bus).len().max(1) as u64 * if is_urgent { URGENT_WEIGHT } else { 1 }
        }));
    }
    weights
}

pub(crate) fn largest_last(network: &Network) -> Vec<usize> {
    let mut sizes = vec![1_usize; network.sites().len()];
    for bus in (0..sizes.len()).rev() {
        if let Some(parent) = network.parent(bus) {
            sizes[parent] += sizes[bus];
        }
    }
    let mut order = Vec::with_capacity(sizes.len());
    let mut stack: Vec<usize> = network.trees().iter().map(|tree| tree.buses.start).collect();
    while let Some(bus) = stack.pop() {
        order.push(bus);
        let first_child = stack.len();
        stack.extend(network.sites()[bus].child_ports().map(|port| network.links(bus)[port].0));
        stack[first_child..].sort_by_key(|&child| std::cmp::Reverse(sizes[child]));
    }
    order
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_grid::generate::{Recipe, generate};

    fn network(buses: usize, depth: usize) -> Network {
        generate(&Recipe { buses, depth, sessions: 1, ..Recipe::default() }).unwrap().into_parts().0
    }

    #[test]
    fn every_node_gets_a_bus() {
        let network = network(60, 8);
        for nodes in 1..=60 {
            for mut used in [in_runs(&network, nodes), Hung::of(&network).cut(&network, nodes)] {
                used.sort_unstable();
                used.dedup();
                assert_eq!(used, Vec::from_iter(0..nodes));
            }
        }
    }

    #[test]
    fn a_deep_tree_gets_half_the_slow_hops_with_even_hosts_and_few_links() {
        for (buses, depth, nodes) in [(3000, 150, 250), (12_000, 200, 100)] {
            let network = network(buses, depth);
            let (hung, cut) = (Hung::of(&network), partition(&network, nodes));
            let [before, after] = [&in_runs(&network, nodes), &cut].map(|cut| hung.slow_hops(cut));
            assert!(2 * after <= before, "{nodes} nodes: from {before} to {after}");
            let (mut sizes, mut links) = (vec![0; nodes], vec![0; nodes]);
            for (bus, &node) in cut.iter().enumerate() {
                sizes[node] += 1;
                links[node] += network.links(bus).iter().filter(|link| cut[link.0] != node).count();
            }
            assert!(sizes.iter().all(|size| size * nodes * 10 <= buses * 12), "{sizes:?}");
            assert!(
                links.iter().all(|&links| links <= 20) && links.iter().sum::<usize>() <= 6 * nodes,
                "{links:?}"
            );
        }
    }

    #[test]
    fn pieces_are_balanced_and_few_links_cross() {
        let network = network(3000, 80);
        let assignment = in_runs(&network, 16);
        let mut loads = [0; 16];
        weights(&network).into_iter().zip(&assignment).for_each(|(weight, &node)| loads[node] += weight);
        assert!(loads.iter().max().unwrap() * 10 <= loads.iter().min().unwrap() * 11, "{loads:?}");
        let crosses = |&bus: &usize| network.parent(bus).is_some_and(|up| assignment[up] != assignment[bus]);
        assert!((0..3000).filter(crosses).count() <= 4 * 16);
    }
}
