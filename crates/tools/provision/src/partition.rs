//! Which node controls which bus.
//!
//! The buses are put in depth-first order with the largest subtree of each bus last, and that order is cut into
//! runs of equal expected traffic. A run is a stretch of a main line with the laterals that hang from it, so few
//! links join different nodes, and any number of nodes from one to one for each bus can be balanced.

use feederwide_grid::Network;

/// A bus on a path of at least this share of its tree's diameter is taken to be urgent.
const URGENT_PATH_SHARE: f64 = 0.75;

/// How much more traffic an urgent bus handles than one on a short lateral.
const URGENT_WEIGHT: u64 = 3;

/// The node of each bus, by bus index. Every one of the `nodes` gets at least one bus.
///
/// # Panics
/// Unless there are from one to as many nodes as buses.
pub fn partition(network: &Network, nodes: usize) -> Vec<usize> {
    let buses = network.sites().len();
    assert!((1..=buses).contains(&nodes), "{nodes} nodes for {buses} buses");
    let weights = weights(network);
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
            let mut used = partition(&network, nodes);
            used.sort_unstable();
            used.dedup();
            assert_eq!(used, Vec::from_iter(0..nodes));
        }
    }

    #[test]
    fn pieces_are_balanced_and_few_links_cross() {
        let network = network(3000, 80);
        let assignment = partition(&network, 16);
        let mut loads = [0; 16];
        weights(&network).into_iter().zip(&assignment).for_each(|(weight, &node)| loads[node] += weight);
        assert!(loads.iter().max().unwrap() * 10 <= loads.iter().min().unwrap() * 11, "{loads:?}");
        let crosses = |&bus: &usize| network.parent(bus).is_some_and(|up| assignment[up] != assignment[bus]);
        assert!((0..3000).filter(crosses).count() <= 4 * 16);
    }
}
