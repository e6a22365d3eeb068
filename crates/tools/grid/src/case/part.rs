//! Some of a case's trees, as a case of their own.

use super::{Case, Conditions, Provisional};
use crate::Network;
use std::collections::BTreeMap;

impl Case {
    /// The trees at these places in the network, which must rise. It has no switches, and no buses without supply.
    pub fn of_trees(&self, places: impl Iterator<Item = usize> + Clone) -> Self {
        let trees = places.map(|place| &self.network.trees()[place]);
        let buses = &Vec::from_iter(trees.clone().flat_map(|tree| tree.buses.clone()));
        let devices = &Vec::from_iter(trees.flat_map(|tree| tree.devices.clone()));
        let part = |all: &Conditions| Conditions {
            loads: picked(&all.loads, buses),
            phase_loads: renumbered(&all.phase_loads, buses),
            ranges: picked(&all.ranges, devices),
            costs: renumbered(&all.costs, devices),
            positions: all.positions.clone(),
            jump_factors: renumbered(&all.jump_factors, buses),
            flow_limits: renumbered(&all.flow_limits, buses),
            corrections: renumbered(&all.corrections, buses),
            own_powers: all.own_powers.clone(),
            ..*all
        };
        let provisional = self.provisional.iter().map(|(&session, all)| {
            (
                session,
                Provisional { conditions: part(&all.conditions), is_covered: picked(&all.is_covered, buses) },
            )
        });
        let network = Network::new(buses.iter().map(|&bus| self.network.spec(bus)).collect());
        Self {
            network: network.expect("whole trees are a network"),
            conditions: self.conditions.iter().map(part).collect(),
            charges: renumbered(&self.charges, devices),
            provisional: provisional.collect(),
            storage: self.storage.clone(),
            outlook: self.outlook.iter().map(part).collect(),
            planning: self.planning.as_ref().map(part),
            coordinates: self.coordinates.clone(),
            differs_in: self.differs_in.clone(),
            rules: self.rules.clone(),
            made_up_ratings: self.made_up_ratings.clone(),
            referrals: self.referrals.clone(),
            ..Self::default()
        }
    }
}

fn picked<T: Copy>(all: &[T], indices: &[usize]) -> Vec<T> {
    indices.iter().map(|&index| all[index]).collect()
}

fn renumbered<T: Clone>(all: &BTreeMap<usize, T>, indices: &[usize]) -> BTreeMap<usize, T> {
    indices.iter().enumerate().filter_map(|(new, old)| Some((new, all.get(old)?.clone()))).collect()
}
