//! What is true is proved, and what is not is given the right reason.

use crate::frozen_tree::{FrozenTree, SESSION};
use crate::{for_seeds, random};
use feederwide_certificate::Obstacle;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::{Case, Conditions};
use feederwide_model::{Estimate, tolerance};
use rand::Rng;

/// Moves one of a bus's limits so that the tree uses this share of its tolerance. Returns the limit's name.
fn encroach(tree: &mut FrozenTree, dice: &mut impl Rng, share: f64) -> Option<Obstacle> {
    let bus = dice.random_range(tree.buses());
    let (v, current, kind) = (tree.voltage(bus), tree.current(bus), dice.random_range(0..3));
    (bus > 0 && current > 0.05 * tree.estimates[bus].size_mva).then(|| {
        tree.edit(bus, |spec| match (kind, &mut spec.feed) {
            (0, Some((_, line))) => line.i_max_pu = Some(current / (1.0 + share * tolerance::CURRENT_SHARE)),
            (1, _) => spec.v_max_pu = v - share * tolerance::VOLTAGE_PU,
            _ => spec.v_min_pu = v + share * tolerance::VOLTAGE_PU,
        });
        [Obstacle::Current, Obstacle::VoltageHigh, Obstacle::VoltageLow][kind]
    })
}

fn reference_like(seed: u64, change: impl FnOnce(&mut Conditions)) -> Case {
    let case = generate(&Recipe { buses: 60, depth: 12, sessions: 1, seed, ..Recipe::default() }).unwrap();
    let (network, mut conditions) = case.into_parts();
    change(&mut conditions[0]);
    Case::new(network, conditions)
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
        let case = reference_like(dice.random(), |_| {});
        let setpoints = case.problem(&case.network().trees()[0], SESSION).preferred_setpoints();
        let Some(mut tree) = FrozenTree::exact(case, setpoints) else { return 0 };
        for bus in tree.buses().skip(1) {
            tree.edit(bus, |spec| {
                (spec.v_min_pu, spec.v_max_pu) = (0.5, 1.5);
                spec.feed.as_mut().unwrap().1.i_max_pu = None;
            });
        }
        let Some(broken) = encroach(&mut tree, dice, 3.0) else { return 0 };
        tree.buses().map(|centre| assert_eq!(tree.conclude(centre), Err(broken), "centre {centre}")).count()
    });
    assert!(named > 5000, "{named}");
}

#[test]
fn the_bounds_meet_at_the_optimum() {
    for seed in 1..=8 {
        let tree = FrozenTree::solved(reference_like(seed, |_| {}), 400);
        let optimum = feederwide_central::optimum(&tree.problem()).unwrap().unwrap().cost;
        for centre in tree.buses() {
            let bound = tree.conclude(centre).unwrap().bound;
            assert!(tree.problem().cost_gap(bound, optimum) > -0.002, "{bound} for {optimum}, seed {seed}");
        }
    }
}

#[test]
fn the_currency_does_not_matter() {
    const RATE: f64 = 1e5;
    let mut tree = FrozenTree::solved(reference_like(1, |_| {}), 400);
    let gaps = |tree: &FrozenTree| {
        tree.buses().map(|centre| tree.conclude(centre).unwrap().gap_share).collect::<Vec<_>>()
    };
    let before = gaps(&tree);
    for bus in tree.buses() {
        let Estimate {
            price_p,
            price_q,
            price_v,
            voltage_multiplier,
            current_multiplier,
            price_resolution,
            ..
        } = &mut tree.estimates[bus];
        for price in [price_p, price_q, price_v, voltage_multiplier, current_multiplier, price_resolution] {
            *price *= RATE;
        }
        tree.edit(bus, |spec| {
            let costs = spec
                .devices
                .iter_mut()
                .flat_map(|device| [&mut device.cost_p, &mut device.cost_pp, &mut device.cost_qq]);
            costs.for_each(|cost| *cost *= RATE);
        });
    }
    let (network, mut conditions) = tree.case.into_parts();
    conditions[0].energy_price *= RATE;
    conditions[0].loss_price *= RATE;
    tree.case = Case::new(network, conditions);
    for (before, after) in before.iter().zip(gaps(&tree)) {
        assert!((before - after).abs() < 1e-4, "{before} became {after}");
    }
}

#[test]
fn a_tree_that_costs_nothing_is_certified() {
    let certified = for_seeds(400, |dice| {
        let (network, mut conditions) = random::tree(dice, 10).case.into_parts();
        if !network.devices().is_empty() {
            return 0;
        }
        let is_empty = conditions[0].loads.iter().all(|load| load.p == 0.0);
        if !is_empty {
            (conditions[0].energy_price, conditions[0].loss_price) = (0.0, 0.0);
        }
        conditions[0].energy_price = conditions[0].energy_price.abs();
        let mut tree = FrozenTree::exact(Case::new(network, conditions), Vec::new()).unwrap();
        tree.blur_prices(dice);
        assert_eq!(tree.buses().find_map(|centre| tree.conclude(centre).err()), None);
        tree.buses().len()
    });
    assert!(certified > 300, "{certified}");
}

#[test]
fn profitable_losses_are_reported_as_inexact() {
    let case =
        reference_like(1, |conditions| (conditions.energy_price, conditions.loss_price) = (-200.0, 0.0));
    let ordinary = reference_like(1, |_| {});
    let feasible = feederwide_central::optimum(&ordinary.problem(&ordinary.network().trees()[0], SESSION));
    let tree = FrozenTree::exact(case, feasible.unwrap().unwrap().setpoints).unwrap();
    assert!(!feederwide_central::optimum(&tree.problem()).unwrap().unwrap().is_exact);
    tree.buses().for_each(|centre| assert!(matches!(tree.conclude(centre), Err(Obstacle::Inexact { .. }))));
}
