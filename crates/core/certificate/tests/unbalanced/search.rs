//! Searches for a false certificate by hill climbing, on small feeders that are far harsher than real ones.
//!
//! Random estimates mostly make a bound loose, which would hide a mistake in it. So each search changes one number at
//! a time, and keeps the change if the certificate comes nearer to being false.

use crate::frozen_tree::{FrozenTree, SESSION, problem};
use crate::three_phase_inverter::on_a_weak_neutral;
use feederwide_certificate::{Certificate, Search};
use feederwide_grid::generate::{Recipe, Sampler, Shape, generate};
use feederwide_grid::{Case, Network};
use feederwide_model::{Complex, Limit, Phasors, Policy, Power, Reach};
use rayon::prelude::*;

/// The first trees have loads of constant power, the next have loads that depend on their voltages, and the last have a
/// three-phase inverter on a weak neutral.
const CONSTANT_POWER_TREES: u64 = 24;
const HARSH_TREES: u64 = 48;
const TREES: u64 = 50;
/// A search makes each kind of [`change`] about so often.
const STEPS_PER_PART: usize = 125;
/// The limits and the cost are proved without any price, so only these kinds bear on them.
const PRIMAL_PARTS: &[usize] = &[0, 1, 2, 6, 8, 9, 10, 11];
const ALL_PARTS: &[usize] = &[0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11];

fn trees() -> impl ParallelIterator<Item = (FrozenTree, Sampler)> {
    trees_of(|case, _| case)
}

fn trees_of(vary: fn(Case, u64) -> Case) -> impl ParallelIterator<Item = (FrozenTree, Sampler)> {
    (0..TREES).into_par_iter().map(move |seed| {
        let mut sampler = Sampler::new(seed, 4);
        let case =
            if seed < HARSH_TREES { harsh_case(seed, &mut sampler) } else { on_a_weak_neutral(&mut sampler) };
        (FrozenTree::settled(vary(case, seed)), sampler)
    })
}

/// Their limits have margins and prices, and many give way.
fn strained_trees() -> impl ParallelIterator<Item = (FrozenTree, Sampler)> {
    trees_of(|case, seed| case.strained(seed).under(Policy::BestEffort))
}

/// Its impedance matrices are not symmetric, its prices may be negative or zero, and its costs may be linear.
fn harsh_case(seed: u64, sampler: &mut Sampler) -> Case {
    let (shape, start_hour) = (sampler.pick(&[Shape::Chain, Shape::Bushy]), sampler.pick(&[12.0, 19.0]));
    let buses = sampler.index(5..10);
    let recipe = Recipe { buses, depth: 3, shape, start_hour, sessions: 1, seed, ..Recipe::default() };
    let case = generate(&recipe).unwrap().unbalanced(seed);
    let case = if seed < CONSTANT_POWER_TREES { case } else { case.with_voltage_dependent_loads(seed) };
    let (network, mut conditions) = case.into_parts();
    let (mut specs, weakness) = (network.specs(), sampler.magnitude(0.5, 3.0));
    for spec in &mut specs {
        let phases = spec.phases.as_mut().unwrap();
        phases
            .impedance
            .apply(|z| *z *= weakness * Complex::new(sampler.factor(0.2), sampler.between(-0.2, 0.2)));
        phases.shunt.apply(|y| *y *= Complex::new(sampler.between(-2.0, 2.0), sampler.between(-2.0, 2.0)));
        if spec.feed.is_some() {
            spec.v_min_pu -= 0.04 * (weakness - 1.0);
            spec.v_max_pu += 0.02 * (weakness - 1.0);
        }
        for device in spec.devices.iter_mut() {
            device.cost_pp *= sampler.pick(&[0.0, 1.0, 1.0]);
            device.cost_qq *= sampler.pick(&[0.0, 1.0, 30.0]);
        }
    }
    conditions[0].energy_price *= sampler.pick(&[-1.0, 0.0, 1.0, 1.0]);
    conditions[0].loss_price *= sampler.pick(&[0.0, 1.0, 10.0]);
    Case::new(Network::new(specs).unwrap(), conditions)
}

/// Moves every estimated voltage part of the way to the true one.
fn follow_voltages(tree: &mut FrozenTree, share: f64) {
    let Some(flow) = tree.problem().power_flow(&tree.setpoints) else { return };
    let phases = |bus: usize| tree.sites[bus].wiring.as_ref().unwrap();
    for (bus, own) in tree.estimates.iter_mut().enumerate() {
        own.voltage.axpy(share.into(), &flow.phases[bus].voltage, (1.0 - share).into());
        if let Some((parent, branch)) = tree.case.parent(bus).zip(phases(bus).branch.as_ref()) {
            let tied = phases(parent).phases.selection(&branch.parent_phases).map(Complex::from);
            let truth = tied * &flow.phases[parent].voltage;
            own.parent_voltage.axpy(share.into(), &truth, (1.0 - share).into());
        }
    }
}

/// Changes one setpoint, or one part of one bus's estimate.
fn change(tree: &mut FrozenTree, parts: &[usize], sampler: &mut Sampler) {
    let (size, bus) = (sampler.magnitude(1e-4, 1.0), sampler.index(0..tree.estimates.len()));
    let (own, part) = (&mut tree.estimates[bus], sampler.pick(parts));
    if part == 11 && !tree.sites[bus].softness.is_default() {
        let reach = Reach::Beyond(sampler.magnitude(1.0, 300.0) as u16);
        return own.declared.0[sampler.index(0..3)] = sampler.pick(&[Reach::Kept, Reach::InMargin, reach]);
    }
    let (price, current) = (own.typical_price, own.size_mva);
    let mut shake = |phasors: &mut Phasors, scale: f64| {
        phasors.apply(|at| {
            *at += scale * size * Complex::new(sampler.between(-1.0, 1.0), sampler.between(-1.0, 1.0))
        });
    };
    match part {
        0 | 1 => shake(&mut own.voltage, 0.01),
        2 => shake(&mut own.parent_voltage, 0.01),
        3 => shake(&mut own.current_price, price),
        4 => shake(&mut own.parent_current_price, price),
        5 => shake(&mut own.voltage_price, price * current),
        6 => own.outflows.iter_mut().for_each(|outflow| shake(outflow, 0.1 * current)),
        7 => {
            let multipliers = own.voltage_multipliers.iter_mut().chain(&mut own.current_multipliers);
            multipliers.for_each(|at| *at += size * price * current * sampler.pick(&[-1.0, 0.0, 0.0, 1.0]));
        }
        8 => {
            let scales = [&mut own.size_mva, &mut own.typical_price, &mut own.price_resolution];
            scales.into_iter().for_each(|scale| *scale *= sampler.factor(2.0 * size));
        }
        _ if tree.setpoints.is_empty() => {}
        _ => {
            let at = sampler.index(0..tree.setpoints.len());
            let (_, device, range) = tree.problem().devices().nth(at).unwrap();
            let [p, q] = [(); 2].map(|()| size * device.s_max_mva * sampler.between(-1.0, 1.0));
            let from = tree.setpoints[at];
            tree.setpoints[at] = device.nearest(range, Power { p: from.p + p, q: from.q + q });
            follow_voltages(tree, sampler.pick(&[0.0, 0.0, 0.5, 1.0]));
        }
    }
}

/// As [`climb_by`], for the primal half. Without prices the lower bound has no multipliers to search for, which takes most of the time.
fn climb(
    mut tree: FrozenTree,
    sampler: &mut Sampler,
    score: impl Fn(&FrozenTree, Certificate) -> f64,
) -> Option<f64> {
    for own in &mut tree.estimates {
        [&mut own.current_price, &mut own.parent_current_price, &mut own.voltage_price]
            .into_iter()
            .for_each(|prices| prices.fill(Complex::ZERO));
        own.voltage_multipliers.fill(0.0);
        own.current_multipliers.fill(0.0);
    }
    climb_by(PRIMAL_PARTS, tree, sampler, score)
}

/// The greatest `score` that was found for a certified tree, if any was certified.
fn climb_by(
    parts: &[usize],
    mut tree: FrozenTree,
    sampler: &mut Sampler,
    score: impl Fn(&FrozenTree, Certificate) -> f64,
) -> Option<f64> {
    let centre = sampler.index(0..tree.estimates.len());
    let mut best = score(&tree, tree.certify_at(centre).ok()?);
    for _ in 0..STEPS_PER_PART * parts.len() {
        let before = (tree.setpoints.clone(), tree.estimates.clone());
        change(&mut tree, parts, sampler);
        match tree.certify_at(centre).map(|certificate| score(&tree, certificate)) {
            Ok(found) if found >= best => best = found,
            _ => (tree.setpoints, tree.estimates) = before,
        }
    }
    Some(best)
}

/// No search may pass `limit`, and a quarter of them must come within `near` of it.
fn assert_approached(mut scores: Vec<f64>, limit: f64, near: f64) {
    scores.sort_by(|a, b| b.total_cmp(a));
    let (greatest, quartile) = (scores[0], scores[scores.len() / 4]);
    println!("{} searches: the greatest {greatest:e}, the upper quartile {quartile:e}", scores.len());
    assert!(greatest <= limit && quartile > limit - near && scores.len() >= 12, "{scores:?}");
}

/// The proof allows for the worst error of every tangent, which costs a few hundredths of a tolerance here.
#[test]
fn no_search_certifies_a_broken_limit() {
    let excesses =
        trees().filter_map(|(tree, mut sampler)| climb(tree, &mut sampler, |at, _| at.truth().worst_excess));
    assert_approached(excesses.collect(), 0.95 + 1e-6, 0.05);
}

#[test]
fn no_search_certifies_more_than_a_bus_has_declared() {
    let beyond_declared = |tree: &FrozenTree, _| {
        let flow = tree.problem().power_flow(&tree.setpoints).expect("certified setpoints have a power flow");
        let mut worst = f64::NEG_INFINITY;
        for ((site, own), truth) in tree.sites.iter().zip(&tree.estimates).zip(&flow.phases) {
            for cost in Limit::ALL.into_iter().filter_map(|kind| site.limit_cost(kind)) {
                let currents = Vec::from_iter(truth.current.iter().map(|current| current.norm()));
                let magnitudes = if cost.kind == Limit::Current { &currents } else { &truth.limited };
                let (from, declared) = match own.declared.of(cost.kind) {
                    Reach::Kept => (cost.margin.unwrap_or(cost.limit).at, 0),
                    Reach::InMargin => (cost.limit.at, 0),
                    Reach::Beyond(tolerances) => (cost.limit.at, tolerances),
                };
                let beyond = |&at| cost.kind.excess(from, at) / cost.kind.tolerance() - f64::from(declared);
                worst = magnitudes.iter().map(beyond).fold(worst, f64::max);
            }
        }
        worst
    };
    let excesses =
        strained_trees().filter_map(|(tree, mut sampler)| climb(tree, &mut sampler, beyond_declared));
    assert_approached(excesses.collect(), 0.95 + 1e-6, 0.05);
}

/// Neighbours whose estimates differ move their regions' centres, which must not carry a region away from its bus's estimate.
#[test]
fn no_search_certifies_an_estimate_that_is_far_from_its_true_voltage() {
    let share_of_radius = |tree: &FrozenTree, _| {
        let flow = tree.problem().power_flow(&tree.setpoints).expect("certified setpoints have a power flow");
        let of_bus = |bus: usize| {
            let has_loads = !tree.case.forecast_at(SESSION, bus).phase_loads.is_empty();
            let radius_pu = if has_loads || !tree.sites[bus].devices.is_empty() { 0.012 } else { 0.018 };
            let (estimate, truth) = (&tree.estimates[bus].voltage, &flow.phases[bus].voltage);
            estimate.zip_map(truth, |estimate, truth| estimate.norm() - truth.norm()).amax() / radius_pu
        };
        (0..tree.sites.len()).map(of_bus).fold(0.0, f64::max)
    };
    let shares = trees().filter_map(|(tree, mut sampler)| climb(tree, &mut sampler, share_of_radius));
    assert_approached(shares.collect(), 1.0 + 1e-4, 0.1);
}

#[test]
fn no_search_certifies_less_than_the_true_cost() {
    let understated = |tree: &FrozenTree, certificate: Certificate| {
        tree.problem().cost_gap(tree.truth().cost, certificate.cost)
    };
    let search = |(tree, mut sampler)| climb(tree, &mut sampler, understated);
    assert_approached(trees().filter_map(search).collect(), 1e-9, 1e-4);
    assert_approached(strained_trees().filter_map(search).collect(), 1e-9, 3e-3);
}

/// The central solver's answer to slightly tighter limits keeps the true ones exactly.
#[test]
fn no_search_raises_the_bound_above_the_central_optimum() {
    let overstated = |(tree, mut sampler): (FrozenTree, Sampler)| {
        let tighter = tree.tightened(2e-6, 2e-5);
        let feasible =
            tree.problem().assess(&feederwide_central::optimum(&problem(&tighter)).ok()??.setpoints);
        let above = |tree: &FrozenTree, certificate: Certificate| {
            tree.problem().cost_gap(certificate.bound, feasible.cost + feasible.forgiven)
        };
        climb_by(ALL_PARTS, tree, &mut sampler, above).filter(|_| feasible.worst_excess <= 0.0)
    };
    assert_approached(trees().filter_map(overstated).collect(), 1e-7, 1e-4);
    let unsearched = trees().map(|(mut tree, sampler)| {
        tree.tactics.search = Search::None;
        (tree, sampler)
    });
    assert_approached(unsearched.filter_map(overstated).collect(), 1e-7, 1e-4);
    assert_approached(strained_trees().filter_map(overstated).collect(), 1e-7, 1e-3);
}
