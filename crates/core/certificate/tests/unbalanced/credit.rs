//! Less its credit, a lower bound owes nothing to any range.

use crate::feasible_trees;
use crate::frozen_tree::{FrozenTree, SESSION};
use crate::silent::Silent;
use feederwide_certificate::unbalanced::judge;
use feederwide_model::{FlowLimit, Limit, Port};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rayon::prelude::*;

impl FrozenTree {
    /// Of all the buses beyond `bus`, which votes `towards` this port.
    fn credit_beyond(&self, bus: usize, towards: Option<Port>) -> f64 {
        let links = self.case.network().links(bus).iter().enumerate();
        let of_side =
            |(next, port)| self.outlook(next, Some(port)).credit + self.credit_beyond(next, Some(port));
        links.filter(|(port, _)| Some(*port) != towards).map(|(_, &link)| of_side(link)).sum()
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
