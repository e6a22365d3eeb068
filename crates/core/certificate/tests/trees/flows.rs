//! Bounds on the real power that arrives at a bus.

use crate::frozen_tree::{FrozenTree, SESSION, optimum};
use crate::soundness::{TOO_MUCH, audit_every_centre};
use crate::{for_seeds, random};
use feederwide_model::FlowLimit;
use rand::Rng;

/// Gives any one bus a target that the tree misses by this `share` of its tolerance, or a bound that it passes by that.
fn bound_a_flow(tree: &mut FrozenTree, dice: &mut impl Rng, share: f64) {
    let bus = dice.random_range(tree.buses());
    let (flow_mw, tolerance_mw) = (tree.estimates[bus].inflow.p, 1e-5 + 2e-3 * tree.estimates[bus].size_mva);
    let most_mw = flow_mw.abs() - share * tolerance_mw;
    let mut limit = FlowLimit { tolerance_mw: Some(tolerance_mw), ..FlowLimit::default() };
    match dice.random() {
        true => {
            limit.target_mw = Some(flow_mw + share * tolerance_mw * if dice.random() { 1.0 } else { -1.0 })
        }
        false if flow_mw > 0.0 => limit.import_max_mw = Some(most_mw),
        false => limit.export_max_mw = Some(most_mw),
    }
    tree.case.conditions_mut(SESSION).flow_limits.insert(bus, limit);
}

#[test]
fn a_flow_just_out_of_tolerance_is_always_refused() {
    let refusals = for_seeds(1000, |dice| {
        let mut tree = random::tree(dice, 30);
        bound_a_flow(&mut tree, dice, TOO_MUCH);
        let share = random::log_uniform(dice, 0.01, 2.0);
        tree.blur_flows(dice, share);
        assert_eq!(tree.buses().find(|&centre| tree.bound_cost(centre).is_ok()), None);
        tree.buses().len()
    });
    assert!(refusals > 10_000, "{refusals}");
}

#[test]
fn the_bound_is_below_the_optimum_under_any_toll() {
    let audits = for_seeds(600, |dice| {
        let mut feasible = random::tree(dice, 12);
        (0..2).for_each(|_| bound_a_flow(&mut feasible, dice, 0.0));
        let Ok(Some(optimum)) = optimum(&feasible.case) else { return 0 };
        let solved = FrozenTree::solved(feasible.case, dice.random_range(1..200));
        let mut blurred = solved.clone();
        for estimate in &mut blurred.estimates {
            estimate.toll += random::log_uniform(dice, 1e-2, 100.0) * dice.random_range(-1.0..1.0);
        }
        audit_every_centre(&solved, optimum.cost) + audit_every_centre(&blurred, optimum.cost)
    });
    assert!(audits > 3000, "{audits}");
}
