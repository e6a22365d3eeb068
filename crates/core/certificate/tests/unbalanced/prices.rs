//! The first way to a proof serves at prices far from the usual ones.

use crate::frozen_tree::{FrozenTree, SESSION, case_of};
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

/// Empty buses have their parent's voltage, so all of them rest at the edge of their margins.
#[test]
fn dear_energy_charges_no_more_for_resting_at_a_margins_edge() {
    let chain = String::from_iter((1..=40).map(|bus| format!("\n{bus},{},1,0.5,0.1,,0.95,1.05,", bus - 1)));
    let case = case_of(&format!("0,,1,,,,1.04,1.04,0{chain}"), "", "1,0,,1,1,0,,").with_margins(0.01, 0.0);
    let [usual, dear] = [50.0, 15_000.0].map(|price| {
        let mut case = case.clone();
        case.conditions_mut(SESSION).energy_price = price;
        let tree = FrozenTree::settled(case);
        tree.certify_at(0).unwrap().cost - tree.truth().cost
    });
    assert!(usual > 0.0 && dear < 1.1 * usual, "{usual}, {dear}");
}
