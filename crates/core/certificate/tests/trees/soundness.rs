//! Nothing false is ever proved, whatever the estimates.

use crate::frozen_tree::{self, FrozenTree, SESSION, numbers};
use crate::{for_seeds, random};
use feederwide_certificate::{Certificate, Obstacle};
use feederwide_grid::{Case, Conditions, Network};
use feederwide_model::{
    Device, DeviceId, DeviceKind, DeviceRange, Estimate, Limit, Policy, Reach, tolerance,
};
use rand::Rng;

/// A hair more of each tolerance than the certificate may use, so that its margin hides no mistake.
pub const TOO_MUCH: f64 = 0.95001;

/// Checks all that a certificate claims against the exact power flow.
fn audit(tree: &FrozenTree, certificate: &Certificate, optimum: f64) -> Result<(), String> {
    let (problem, truth) = (tree.problem(), tree.problem().assess(&tree.setpoints));
    let state = problem.power_flow(&tree.setpoints).ok_or("the voltage collapses")?;
    let residual = tree.buses().skip(1).map(|bus| (state.v[bus].sqrt() - tree.voltage(bus)).abs());
    let turnover = 100.0 * tree.estimates[0].size_mva;
    let is_as_declared = |bus: usize, kind: Limit| {
        let Some(cost) = tree.case.sites()[bus].limit_cost(kind) else { return true };
        let declared = match tree.estimates[bus].declared.of(kind) {
            Reach::Beyond(tolerances) if problem.is_best_effort() => tolerances.into(),
            _ => 0.0,
        };
        let square = if kind == Limit::Current { state.l[bus] } else { state.v[bus] };
        kind.excess(cost.limit.at, square.sqrt()) < (declared + TOO_MUCH) * kind.tolerance()
    };
    let claims = [
        (tree.buses().all(|bus| Limit::ALL.into_iter().all(|kind| is_as_declared(bus, kind))), "limit"),
        (truth.device.amount < tolerance::DEVICE_MW, "device"),
        (residual.fold(0.0, f64::max) < tolerance::RESIDUAL_PU + 1e-9, "residual"),
        (truth.cost <= certificate.cost + 1e-11 * turnover, "cost"),
        (certificate.bound <= optimum + 1e-6 * (1.0 + turnover + optimum.abs()), "bound"),
    ];
    match claims.iter().find(|(holds, _)| !holds) {
        Some((_, claim)) => Err(format!("{claim}: {certificate:?}, {truth:?}, optimum {optimum}")),
        None => Ok(()),
    }
}

/// Audits the outcome with each bus as the centre. Returns how many gave something to audit.
pub fn audit_every_centre(tree: &FrozenTree, optimum: f64) -> usize {
    let certificates = tree.buses().filter_map(|centre| tree.bound_cost(centre).ok());
    certificates.map(|certificate| audit(tree, &certificate, optimum).unwrap()).count()
}

fn optimum(case: &Case) -> Option<f64> {
    Some(frozen_tree::optimum(case).ok()??.cost)
}

#[test]
fn a_limit_just_out_of_tolerance_is_always_refused() {
    let refusals = for_seeds(3000, |dice| {
        let mut tree = random::tree(dice, 30);
        let bus = dice.random_range(tree.buses());
        let limit = random::limit(dice);
        if bus == 0 || tree.current(bus) < 1e-6 {
            return 0;
        }
        tree.encroach(bus, limit, TOO_MUCH);
        let share = random::log_uniform(dice, 0.01, 2.0);
        tree.blur_flows(dice, share);
        assert_eq!(tree.buses().find(|&centre| tree.bound_cost(centre).is_ok()), None);
        tree.buses().len()
    });
    assert!(refusals > 30_000, "{refusals}");
}

#[test]
fn the_cost_and_the_residual_are_enclosed_under_wrong_flows() {
    let audits = for_seeds(3000, |dice| {
        let mut tree = random::tree(dice, 30);
        let share = random::log_uniform(dice, 0.01, 2.0);
        tree.blur_flows(dice, share);
        audit_every_centre(&tree, f64::INFINITY)
    });
    assert!(audits > 20_000, "{audits}");
}

/// The solver's estimates make the bound nearly tight, so that a small mistake in it would show.
#[test]
fn the_bound_is_below_the_optimum_under_wrong_prices() {
    let audits = for_seeds(1500, |dice| {
        let feasible = random::tree(dice, 12);
        let Some(optimum) = optimum(&feasible.case) else { return 0 };
        let solved = FrozenTree::solved(feasible.case.clone(), dice.random_range(1..80));
        let mut mixed = feasible;
        for (estimate, solver) in mixed.estimates.iter_mut().zip(&solved.estimates) {
            *estimate =
                Estimate { v: estimate.v, inflow: estimate.inflow, size_mva: estimate.size_mva, ..*solver };
        }
        let blurred_audits = [&solved, &solved, &solved, &mixed].map(|tree| {
            let mut blurred = tree.clone();
            blurred.blur_prices(dice);
            audit_every_centre(&blurred, optimum)
        });
        audit_every_centre(&solved, optimum) + blurred_audits.iter().sum::<usize>()
    });
    assert!(audits > 20_000, "{audits}");
}

/// Every other tree has best effort. Declarations are the solver's, or any at all.
#[test]
fn limits_that_give_way_are_charged_and_bounded_rightly() {
    let exceeding_audits = for_seeds(3000, |dice| {
        let policy = if dice.random() { Policy::BestEffort } else { Policy::Strict };
        let case = random::tree(dice, 12).case.strained(dice.random()).under(policy);
        let solved = FrozenTree::solved(case, dice.random_range(1..200));
        let optimum = optimum(&solved.case).unwrap_or(f64::INFINITY);
        let mut blurred = [(); 3].map(|()| solved.clone());
        for tree in &mut blurred {
            tree.blur_prices(dice);
            let share = random::log_uniform(dice, 0.01, 1.0);
            tree.blur_flows(dice, share);
            for reach in tree.estimates.iter_mut().flat_map(|estimate| &mut estimate.declared.0) {
                let beyond = Reach::Beyond(random::log_uniform(dice, 1.0, 3000.0) as u16);
                *reach = [Reach::InMargin, beyond]
                    .into_iter()
                    .find(|_| dice.random_bool(0.1))
                    .map_or(*reach, |any| any.max(*reach));
            }
        }
        let audits: usize =
            blurred.iter().chain([&solved]).map(|tree| audit_every_centre(tree, optimum)).sum();
        if solved.problem().assess(&solved.setpoints).within_limits() { 0 } else { audits }
    });
    assert!(exceeding_audits > 3000, "{exceeding_audits}");
}

/// The optimum of the relaxation, including what it gains from switches.
///
/// An unrated switch can waste any amount of reactive power, but only at a current so large that Clarabel never finds
/// it. So each is given a reactive load, with a free device that can cancel it or double it.
fn optimum_with_switches(tree: &FrozenTree) -> Option<f64> {
    let (network, conditions) = (tree.case.network(), tree.case.conditions(SESSION));
    let (mut specs, size) = (network.specs(), tree.estimates[0].size_mva.max(1e-3));
    let (mut loads, mut ranges) = (conditions.loads.clone(), Vec::new());
    for (bus, spec) in specs.iter_mut().enumerate() {
        ranges.extend(&conditions.ranges[network.devices_at(bus)]);
        if spec.feed.is_some_and(|(_, line)| random::is_switch(&line) && line.i_max_pu.is_none()) {
            spec.devices.push(Device::new(DeviceId(1000 + bus as u64), DeviceKind::Flex, size));
            ranges.push(DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 });
            loads[bus].q += size;
        }
    }
    optimum(&Case::new(
        Network::new(specs).unwrap(),
        vec![Conditions { loads, ranges, ..conditions.clone() }],
    ))
}

/// Reactive prices are often negative here, so the bound is nearly tight only if lifts and uncapped bounds are used.
#[test]
fn the_bound_is_below_the_optimum_behind_reactances_and_switches() {
    let audits = for_seeds(3000, |dice| {
        let feasible = random::substation(dice, 10);
        let Some(optimum) = optimum_with_switches(&feasible) else { return 0 };
        let mut solved = FrozenTree::solved(feasible.case, dice.random_range(1..120));
        let late = dice.random_range(-0.5..1.5_f64).clamp(0.0, 1.0);
        solved.are_thorough.fill_with(|| dice.random_bool(late));
        let mut blurred = solved.clone();
        blurred.blur_prices(dice);
        audit_every_centre(&solved, optimum) + audit_every_centre(&blurred, optimum)
    });
    assert!(audits > 20_000, "{audits}");
}

#[test]
fn setpoints_that_cost_too_much_are_never_certified() {
    let certified = for_seeds(1000, |dice| {
        let feasible = random::tree(dice, 12);
        let Some(optimum) = optimum(&feasible.case) else { return 0 };
        let (mut tree, share) =
            (FrozenTree::solved(feasible.case.clone(), 80), random::log_uniform(dice, 1e-3, 0.3));
        for (best, other) in tree.setpoints.iter_mut().zip(&feasible.setpoints) {
            best.p += share * (other.p - best.p);
            best.q += share * (other.q - best.q);
        }
        let cost = tree.problem().assess(&tree.setpoints).cost;
        let certified = tree.buses().filter(|&centre| tree.conclude(centre).is_ok()).count();
        assert!(certified == 0 || tree.problem().cost_gap(cost - 1e-7, optimum) <= tolerance::COST_SHARE);
        certified
    });
    assert!(certified > 1000, "{certified}");
}

#[test]
fn absurd_estimates_prove_nothing_false() {
    const ABSURD: [f64; 8] = [f64::NAN, f64::INFINITY, -1e300, -9e8, -1.0, 0.0, 1e-300, 9e8];
    let audits = for_seeds(1500, |dice| {
        let mut tree = random::tree(dice, 8);
        let Some(optimum) = optimum(&tree.case) else { return 0 };
        let bus = dice.random_range(tree.buses());
        for field in numbers(&mut tree.estimates[bus]) {
            if dice.random_bool(0.2) {
                *field = ABSURD[dice.random_range(0..ABSURD.len())];
            }
        }
        audit_every_centre(&tree, optimum)
    });
    assert!(audits > 1000, "{audits}");
}

#[test]
fn a_setpoint_outside_its_range_circle_or_tie_is_refused() {
    let refusals = for_seeds(500, |dice| {
        let mut tree = random::tree(dice, 6);
        let Some((_, &device, range)) = tree.problem().devices().next() else { return 0 };
        let (setpoint, beyond) = (&mut tree.setpoints[0], 1.001 * tolerance::DEVICE_MW);
        match (dice.random_range(0..4), device.q_per_p) {
            (0, _) => setpoint.p = range.p_max + beyond,
            (1, _) => setpoint.p = range.p_min - beyond,
            (2, Some(_)) => setpoint.q += beyond,
            (2, None) => setpoint.q = ((device.s_max_mva + beyond).powi(2) - setpoint.p.powi(2)).sqrt(),
            _ => setpoint.q = f64::NAN,
        }
        let bus = tree.case.network().devices()[0].0;
        let alone = tree.buses().all(|centre| tree.bound_cost(centre).is_err());
        assert!(alone, "bus {bus} let its device through");
        usize::from(tree.bound_cost(0) == Err(Obstacle::DeviceRange))
    });
    assert!(refusals > 200, "{refusals}");
}

/// The planted bug: buses vote for one set of setpoints and then apply another.
#[test]
fn the_audit_catches_a_vote_for_other_setpoints() {
    let caught = for_seeds(200, |dice| {
        let mut tree = random::tree(dice, 12);
        let Ok(certificate) = tree.bound_cost(0) else { return 0 };
        audit(&tree, &certificate, f64::INFINITY).unwrap();
        tree.setpoints = tree.problem().preferred_setpoints();
        usize::from(audit(&tree, &certificate, f64::INFINITY).is_err())
    });
    assert!(caught > 50, "{caught}");
}
