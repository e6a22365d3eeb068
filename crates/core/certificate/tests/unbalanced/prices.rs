//! The first way to a bound serves at prices far from the usual ones.

use crate::frozen_tree::{FrozenTree, SESSION};
use feederwide_certificate::Tactics;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::Policy;
use rayon::prelude::*;

fn feeder(buses: usize, depth: usize, start_hour: f64, seed: u64) -> Case {
    generate(&Recipe { buses, depth, start_hour, sessions: 1, seed, ..Recipe::default() })
        .unwrap()
        .unbalanced(seed)
}

fn bound_is_close(case: Case) -> bool {
    let tree = FrozenTree { tactics: Tactics::USUAL, ..FrozenTree::settled(case) };
    let Ok(certificate) = tree.certify_at(tree.case.network().trees()[0].centre) else { return false };
    let cost = tree.truth().cost;
    cost - certificate.bound < 0.005 * cost.abs()
}

#[test]
fn at_a_price_of_minus_a_thousand() {
    (1..=6).into_par_iter().for_each(|seed| {
        let mut case = feeder(200, 20, 12.0, seed);
        case.conditions_mut(SESSION).energy_price = -1000.0;
        assert!(bound_is_close(case), "seed {seed}");
    });
}

/// The prices behind their limits are in the millions.
#[test]
fn on_most_feeders_that_sag_under_best_effort() {
    let sagging = (11..23).into_par_iter().map(|seed| {
        let mut case = feeder(60, 15, 19.0, seed);
        (0..60).for_each(|bus| case.conditions_mut(SESSION).scale_load(bus, 1.4));
        case.under(Policy::BestEffort)
    });
    let close = sagging.filter(|case| bound_is_close(case.clone())).count();
    assert!(close >= 6, "{close}");
}
