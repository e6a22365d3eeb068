//! Less its credit, a lower bound owes nothing to any range.

use crate::feasible_trees;
use crate::frozen_tree::{FrozenTree, SESSION};
use crate::silent::Silent;
use feederwide_certificate::unbalanced::judge;
use feederwide_model::{FlowLimit, Leg, Limit, Port};
use feederwide_solver::OperatingPoint;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

impl FrozenTree {
    /// Of all the buses beyond `bus`, which votes `towards` this port.
    fn credit_beyond(&self, bus: usize, towards: Option<Port>) -> f64 {
        let links = self.case.network().links(bus).iter().enumerate();
        let of_side =
            |(next, port)| self.outlook(next, Some(port)).credit.whole + self.credit_beyond(next, Some(port));
        links.filter(|(port, _)| Some(*port) != towards).map(|(_, &link)| of_side(link)).sum()
    }

    fn subtree(&self, bus: usize) -> Vec<usize> {
        let children = &self.case.network().links(bus)[self.sites[bus].child_ports()];
        children.iter().flat_map(|&(child, _)| self.subtree(child)).chain([bus]).collect()
    }

    fn operating_point(&self, bus: usize) -> OperatingPoint {
        let (own, parent) = (&self.estimates[bus], self.sites[bus].parent_port());
        let branch = self.sites[bus].wiring.as_ref().and_then(|wiring| wiring.branch.as_ref());
        let is_line = branch.is_some_and(|branch| branch.ratio.is_square());
        let current = parent.filter(|_| is_line).map(|port| {
            let (parent, their_port) = self.case.network().links(bus)[port];
            self.estimates[parent].outflows[their_port - self.sites[parent].child_ports().start].clone()
        });
        let current = current.unwrap_or(own.voltage.scale(0.0));
        OperatingPoint { voltage: own.voltage.clone(), parent_voltage: own.parent_voltage.clone(), current }
    }

    /// The most that a swing below `bus` owes to the `silent` devices outside, over what that bus allows for.
    fn share_owed_to_outside(&self, silent: &Silent, bus: usize) -> f64 {
        let (subtree, devices) = (self.subtree(bus), self.case.network().devices());
        let inside = silent.0.iter().copied().filter(|&(index, _)| subtree.contains(&devices[index].0));
        let [with, without] = [silent, &Silent(inside.collect())].map(|ranges| {
            ranges
                .sums((&self.case, SESSION), (&self.sites, &self.setpoints), |bus| self.operating_point(bus))
        });
        let (mut most, allowed) = (0.0, with[bus].share_from_outside() + 1e-6);
        for &own in &subtree {
            for (from, current) in self.operating_point(own).current.iter().enumerate() {
                for kind in Limit::ALL {
                    let leg = Leg { from, ..Leg::BALANCED };
                    let [with, without] =
                        [&with, &without].map(|all| f64::from(all[own].own().of(&leg, kind).linear));
                    let size = if kind == Limit::Current { current.norm() + with + 1e-9 } else { 1.0 };
                    most = f64::max(most, (with - without) / size / allowed);
                }
            }
        }
        most
    }

    /// Silences some devices, and checks what is left of the bound without its credit.
    fn has_large_credit(self, dice: &mut ChaCha8Rng) -> Option<bool> {
        let mut tree = self;
        tree.silence(&Silent::random(dice, tree.case.network(), &tree.setpoints, 0.4, 0.3));
        tree.spreads.iter_mut().for_each(|spread| spread.marks_afterwards = true);
        let centre = dice.random_range(0..tree.sites.len());
        let credited = tree.certify_at(centre).ok().filter(|found| found.bound.is_finite())?;
        let others = Some(tree.credit_beyond(centre, None));
        let forfeited = tree.vote(centre, None, |own, heard| judge(own, heard, others).0.safe()).unwrap();
        tree.spreads.iter_mut().for_each(|spread| spread.up_to_date = [0.0; 3]);
        let (roomless, rounding) = (tree.certify_at(centre).unwrap(), 1e-5 * credited.cost.abs());
        assert!((forfeited.bound - roomless.bound).abs() < rounding, "{forfeited:?} {roomless:?}");
        Some(credited.bound - forfeited.bound > 100.0 * rounding)
    }
}

#[test]
fn a_bound_that_forfeits_its_credit_is_that_of_the_optimum_without_room() {
    let credits = feasible_trees().filter_map(|(tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        // The limits that bind are left with room, and keep their multipliers.
        let tree = tree.with_only(Limit::ALL[dice.random_range(0..3)], 8.0);
        tree.has_large_credit(dice)
    });
    let with_credit = credits.filter(|is_large| *is_large).count();
    assert!(with_credit >= 8, "{with_credit}");
}

#[test]
fn so_is_one_that_had_room_at_a_bound_on_a_flow() {
    let credits = feasible_trees().filter_map(|(mut tree, mut sampler)| {
        let limit = FlowLimit { import_max_mw: Some(10.0), ..FlowLimit::default() };
        tree.case.conditions_mut(SESSION).flow_limits = [(0, limit)].into();
        tree.estimates[0].toll = 1.0;
        tree.has_large_credit(&mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64))
    });
    let with_credit = credits.filter(|is_large| *is_large).count();
    assert!(with_credit >= 8, "{with_credit}");
}

#[test]
fn no_limit_owes_more_to_the_ranges_outside_a_subtree_than_its_first_bus_allows_for() {
    let shares = feasible_trees().map(|(tree, mut sampler)| {
        let dice = &mut ChaCha8Rng::seed_from_u64(sampler.index(0..1 << 30) as u64);
        let silent = Silent::random(dice, tree.case.network(), &tree.setpoints, 0.4, 1.0);
        (1..tree.sites.len()).map(|bus| tree.share_owed_to_outside(&silent, bus)).fold(0.0, f64::max)
    });
    let most = shares.reduce(|| 0.0, f64::max);
    assert!((0.3..=1.0).contains(&most), "{most}");
}
