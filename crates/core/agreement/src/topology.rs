//! Finds the tree's centre from the heights that neighbours report.
//!
//! A bus can tell a neighbour the height of its own side once all its *other* neighbours have told it theirs, so
//! the wave starts at the leaves and is over after one diameter. With its two greatest heights `a >= b`, a bus
//! is the centre if `a = b`, and one of two centres if `a = b + 1`. Otherwise the centre lies towards `a`.
//!
//! The centre goes by all hops, so that no host's settings can move it. Time goes by *slow* hops, which leave out links that
//! are instant. `provision` cuts a tree so that those are few from this centre.

use feederwide_model::{BusId, Port};
use std::cmp::Reverse;

/// The height of a side that contains a ring.
pub(crate) const ENDLESS: u16 = u16::MAX;

/// The sender's side of a link.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Subtree {
    /// The hops from the receiver to the farthest bus on this side.
    pub height: u16,
    /// The most slow hops from the receiver to a bus on this side.
    pub slow_height: u16,
    /// Outward: by how many slow hops the longest path from the centre over this link falls short of the radius.
    pub slack: u16,
    /// Whether some link on this side leaves the sender's shard.
    pub has_border: bool,
}

/// The sides that a bus has been told about, reduced to what it needs to answer each port at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Topology {
    /// The two greatest heights with their ports, greatest first.
    tallest: [Option<(u16, Port)>; 2],
    /// Likewise in slow hops.
    slowest: [Option<(u16, Port)>; 2],
    inward: Option<Port>,
    /// The slack of the inward link.
    slack: u16,
}

impl Topology {
    /// Takes each port's neighbour and side. The result holds for a port once all the others have a side.
    pub fn new(bus: BusId, subtrees: impl Iterator<Item = (BusId, Option<Subtree>)>) -> Self {
        let mut known: Vec<_> = subtrees
            .enumerate()
            .filter_map(|(port, (neighbour, subtree))| Some((subtree?, port, neighbour)))
            .collect();
        known.sort_by_key(|&(subtree, port, _)| (Reverse(subtree.height), port));
        let second = known.get(1).map_or(0, |(subtree, ..)| subtree.height);
        let inward = known.first().filter(|(subtree, _, neighbour)| match subtree.height - second {
            0 => false,
            1 => *neighbour < bus,
            _ => true,
        });
        let mut slow = Vec::from_iter(known.iter().map(|&(subtree, port, _)| (subtree.slow_height, port)));
        slow.sort_by_key(|&(height, _)| Reverse(height));
        Self {
            slowest: [0, 1].map(|rank| slow.get(rank).copied()),
            tallest: [0, 1].map(|rank| known.get(rank).map(|&(subtree, port, _)| (subtree.height, port))),
            inward: inward.map(|&(_, port, _)| port),
            slack: inward.map_or(0, |(subtree, ..)| subtree.slack),
        }
    }

    /// The port towards the centre; `None` at the centre.
    pub fn inward(&self) -> Option<Port> {
        self.inward
    }

    /// The outer port with the longest path behind it; `None` at a leaf.
    pub fn tallest_outer(&self) -> Option<Port> {
        self.tallest_except(self.inward).map(|(_, port)| port)
    }

    /// The port with the longest path behind it, other than this `port`.
    pub fn tallest_besides(&self, port: Port) -> Option<Port> {
        self.tallest_except(Some(port)).map(|(_, port)| port)
    }

    /// The height of this bus's side, as seen from `port`.
    pub fn height_from(&self, port: Port) -> u16 {
        self.tallest_except(Some(port)).map_or(0, |(height, _)| height).saturating_add(1)
    }

    /// The most slow hops from this bus by any port but the `excluded` one.
    pub fn slow_hops_except(&self, excluded: Option<Port>) -> u16 {
        self.slowest
            .into_iter()
            .flatten()
            .find(|&(_, port)| Some(port) != excluded)
            .map_or(0, |(hops, _)| hops)
    }

    /// The slack of the link at `port`, whose far side has this `slow_height`.
    pub fn slack(&self, port: Port, slow_height: u16) -> u16 {
        let spare = self.slow_hops_except(self.inward).saturating_sub(slow_height);
        self.slack.saturating_add(if Some(port) == self.inward { 0 } else { spare })
    }

    /// Whether some side contains a ring.
    pub fn is_endless(&self) -> bool {
        self.tallest.iter().flatten().fold(self.slack, |sum, &(height, _)| sum.saturating_add(height))
            == ENDLESS
    }

    /// The slow hops on the tree's slowest path, or at most twice those from the centre. It holds once every port has a side.
    pub fn diameter(&self) -> u16 {
        self.slowest.iter().flatten().fold(self.slack, |sum, &(height, _)| sum.saturating_add(height))
    }

    /// About the slow hops from here to the centre, likewise.
    pub fn hops_to_centre(&self) -> u16 {
        (self.diameter() / 2).saturating_sub(self.slack).saturating_sub(self.slow_hops_except(self.inward))
    }

    fn tallest_except(&self, excluded: Option<Port>) -> Option<(u16, Port)> {
        self.tallest.into_iter().flatten().find(|&(_, port)| Some(port) != excluded)
    }
}
