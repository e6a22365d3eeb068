//! What is true is proved, and what is not is given the right reason.

use crate::frozen_tree::{FrozenTree, SESSION, numbers, optimum, problem};
use crate::{for_seeds, random};
use feederwide_certificate::Obstacle;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::Device;
use rand::Rng;

/// Moves one of a bus's limits so that the tree uses this share of its tolerance. Returns the limit's name.
fn encroach(tree: &mut FrozenTree, dice: &mut impl Rng, share: f64) -> Option<Obstacle> {
    let bus = dice.random_range(tree.buses());
    let limit = random::limit(dice);
    (bus > 0 && tree.current(bus) > 0.05 * tree.estimates[bus].size_mva).then(|| {
        tree.encroach(bus, limit, share);
        limit
    })
}

fn reference_like(seed: u64) -> Case {
    generate(&Recipe { buses: 60, depth: 12, sessions: 1, seed, ..Recipe::default() }).unwrap()
}

#[test]
fn limits_within_most_of_their_tolerance_are_proved() {
    let proofs = for_seeds(3000, |dice| {
        let mut tree = random::tree(dice, 30);
        encroach(&mut tree, dice, 0.8);
        let problem = tree.problem();
        let (cost, state) =
            (problem.assess(&tree.setpoints).cost, problem.power_flow(&tree.setpoints).unwrap());
        let losses: f64 =
            problem.lines().map(|(bus, _, line)| line.r_pu.hypot(line.x_pu) * state.l[bus]).sum();
        let price = problem.energy_price().abs() + problem.loss_price() + 1.0;
        let allowed = price * (1e-3 * losses + 1e-5 * tree.estimates[0].size_mva) + 1e-9;
        for centre in tree.buses() {
            let excess = tree.bound_cost(centre).unwrap().cost - cost;
            assert!(excess <= allowed, "{excess} at centre {centre}");
        }
        tree.buses().len()
    });
    assert!(proofs > 30_000, "{proofs}");
}

#[test]
fn a_broken_limit_is_named() {
    let named = for_seeds(300, |dice| {
        let case = reference_like(dice.random());
        let setpoints = problem(&case).preferred_setpoints();
        let Some(mut tree) = FrozenTree::exact(case, setpoints) else { return 0 };
        for bus in tree.buses().skip(1) {
            tree.edit(bus, |spec| (spec.v_min_pu, spec.v_max_pu) = (0.5, 1.5));
            tree.rate(bus, None);
        }
        let Some(broken) = encroach(&mut tree, dice, 3.0) else { return 0 };
        tree.assert_obstacle(Some(broken));
        tree.buses().len()
    });
    assert!(named > 5000, "{named}");
}

#[test]
fn the_bounds_meet_at_the_optimum() {
    for seed in 1..=8 {
        let tree = FrozenTree::solved(reference_like(seed), 400);
        let optimum = optimum(&tree.case).unwrap().unwrap().cost;
        for centre in tree.buses() {
            let bound = tree.conclude(centre).unwrap().bound;
            assert!(tree.problem().cost_gap(bound, optimum) > -0.002, "{bound} for {optimum}, seed {seed}");
        }
    }
}

#[test]
fn the_currency_does_not_matter() {
    const RATE: f64 = 1e5;
    let mut tree = FrozenTree::solved(reference_like(1), 400);
    let gaps = |tree: &FrozenTree| {
        tree.buses().map(|centre| tree.conclude(centre).unwrap().gap_share).collect::<Vec<_>>()
    };
    let before = gaps(&tree);
    let prices = tree.estimates.iter_mut().flat_map(|estimate| numbers(estimate).into_iter().skip(2));
    prices.for_each(|price| *price *= RATE);
    tree.case = tree.case.with_each_bus(|spec| {
        for Device { cost_p, cost_pp, cost_qq, .. } in &mut spec.devices {
            [cost_p, cost_pp, cost_qq].into_iter().for_each(|cost| *cost *= RATE);
        }
    });
    tree.case.conditions_mut(SESSION).energy_price *= RATE;
    tree.case.conditions_mut(SESSION).loss_price *= RATE;
    for (before, after) in before.iter().zip(gaps(&tree)) {
        assert!((before - after).abs() < 1e-4, "{before} became {after}");
    }
}

#[test]
fn a_tree_that_costs_nothing_is_certified() {
    let certified = for_seeds(400, |dice| {
        let mut case = random::tree(dice, 10).case;
        if !case.network().devices().is_empty() {
            return 0;
        }
        let conditions = case.conditions_mut(SESSION);
        if conditions.loads.iter().any(|load| load.p != 0.0) {
            (conditions.energy_price, conditions.loss_price) = (0.0, 0.0);
        }
        conditions.energy_price = conditions.energy_price.abs();
        let mut tree = FrozenTree::exact(case, Vec::new()).unwrap();
        tree.blur_prices(dice);
        tree.assert_obstacle(None);
        tree.buses().len()
    });
    assert!(certified > 300, "{certified}");
}

#[test]
fn a_negative_energy_price_leaves_the_relaxation_exact_and_the_cost_proved() {
    let mut case = reference_like(1);
    let conditions = case.conditions_mut(SESSION);
    (conditions.energy_price, conditions.loss_price) = (-200.0, 0.0);
    assert!(optimum(&case).unwrap().unwrap().is_exact);
    FrozenTree::solved(case, 400).assert_obstacle(None);
}
