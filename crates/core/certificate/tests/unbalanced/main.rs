//! The certificate for unbalanced feeders, against the exact power flow.

mod credit;
mod flows;
mod frozen_tree;
mod marks;
mod prices;
mod ranges;
mod search;
#[path = "../silent/mod.rs"]
mod silent;
mod steppers;
mod three_phase_inverter;
mod weak_service;

use feederwide_certificate::unbalanced::{bound_cost, summarise};
use feederwide_certificate::{Certificate, Frozen, Obstacle, Summary, Tactics};
use feederwide_grid::generate::{Recipe, Sampler, generate_region};
use feederwide_model::{Complex, Estimate, Forecast, Instant, Phasors, Power, Site, tolerance};
use feederwide_solver::{Message, Method, Solver};
use frozen_tree::{FrozenTree, SESSION, case_of, problem, random_case};
use rayon::prelude::*;

const TREES: u64 = 48;

/// The settled trees whose setpoints keep the limits, each with a sampler of its own. The others are infeasible.
fn feasible_trees() -> impl ParallelIterator<Item = (FrozenTree, Sampler)> {
    let varying = (TREES..TREES + TREES / 2).into_par_iter();
    let trees = ((0..TREES).into_par_iter().map(|seed| (seed, random_case(seed))))
        .chain(varying.map(|seed| (seed, random_case(seed).with_voltage_dependent_loads(seed))))
        .map(|(seed, case)| (FrozenTree::settled(case), Sampler::new(seed, 1)));
    trees.filter(|(tree, _)| tree.truth().within_limits())
}

fn assert_limits_and_cost(tree: &FrozenTree, certificate: &Certificate) {
    let truth = tree.truth();
    assert!(truth.worst_excess <= 0.95 + 1e-6, "{truth:?}");
    assert!(truth.cost <= certificate.cost + 1e-9 * truth.cost.abs(), "{truth:?} {certificate:?}");
}

/// Random setpoints within the devices' ranges.
fn any_setpoints(tree: &FrozenTree, sampler: &mut Sampler) -> Vec<Power> {
    let draw = |(_, device, range): (_, &feederwide_model::Device, _)| {
        let [p, q] = [(); 2].map(|()| device.s_max_mva * sampler.between(-1.0, 1.0));
        device.nearest(range, Power { p, q })
    };
    tree.problem().devices().map(draw).collect()
}

fn moved(tree: &FrozenTree, target: &[Power], share: f64) -> FrozenTree {
    let between = |(from, to): (&Power, &Power)| Power {
        p: from.p + share * (to.p - from.p),
        q: from.q + share * (to.q - from.q),
    };
    FrozenTree { setpoints: tree.setpoints.iter().zip(target).map(between).collect(), ..tree.clone() }
}

/// Spoils every estimate by about `noise` of its size, and the voltages by a tenth of that.
fn spoil(tree: &mut FrozenTree, noise: f64, sampler: &mut Sampler) {
    for own in &mut tree.estimates {
        let mut shake = |phasors: &mut Phasors, noise: f64| {
            phasors.apply(|phasor| {
                *phasor *= Complex::new(1.0 + sampler.between(-noise, noise), sampler.between(-noise, noise))
            });
        };
        [&mut own.voltage, &mut own.parent_voltage]
            .into_iter()
            .for_each(|voltages| shake(voltages, 0.1 * noise));
        let prices = [&mut own.current_price, &mut own.parent_current_price, &mut own.voltage_price];
        prices.into_iter().chain(&mut own.outflows).for_each(|others| shake(others, noise));
        for multiplier in own.voltage_multipliers.iter_mut().chain(&mut own.current_multipliers) {
            *multiplier += noise
                * (sampler.between(-1.0, 1.0) * *multiplier + sampler.between(-1.0, 1.0) * own.size_mva);
        }
    }
}

#[test]
fn settled_setpoints_are_proved_wherever_the_votes_meet() {
    let proved: Vec<_> = feasible_trees()
        .map(|(tree, _)| {
            let certificates: Vec<_> =
                (0..tree.estimates.len()).map(|centre| tree.certify_at(centre)).collect();
            certificates.iter().flatten().for_each(|certificate| assert_limits_and_cost(&tree, certificate));
            certificates
                .iter()
                .all(|certificate| certificate.is_ok_and(|certificate| certificate.proves_cost()))
        })
        .collect();
    let count = proved.iter().filter(|is_proved| **is_proved).count();
    assert!(proved.len() >= 30 && 10 * count >= 9 * proved.len(), "{count} of {}", proved.len());
}

/// The inverter is curtailed to nothing, and losses earn money, so only the curvature that it lends gives a bound.
#[test]
fn the_cost_is_proved_when_energy_has_a_negative_price_and_losses_have_none() {
    let buses = "0,,1,,,,1,1,0\n1,0,1,0.3,0.3,,0.95,1.05,";
    let mut case = case_of(buses, "0,1,1,solar,100,,15,100,20", "1,1,,1,3,0,,\n1,1,0,,90,,0,90");
    let conditions = case.conditions_mut(SESSION);
    (conditions.energy_price, conditions.loss_price) = (-20.0, 0.0);
    let tree = FrozenTree::settled(case);
    assert!(tree.setpoints[0].p < 1e-6 && tree.certify_at(0).unwrap().proves_cost());
}

/// The battery is thirty times as stiff in its real power as in its reactive power. It takes its price to be 6 too high.
#[test]
fn a_stale_price_of_real_power_costs_the_bound_little_once_the_legs_are_stiffened() {
    let buses = "0,,1,,,,1,1,0\n1,0,1,0.01,0.01,,0.95,1.05,";
    let case = case_of(buses, "0,1,1,battery,100,,50,600,20", "1,1,,1,100,0,,\n1,1,0,,0,,-100,100");
    let mut tree = FrozenTree::settled(case);
    tree.estimates[1].current_price[0] += 6.0;
    let proves_cost = |stiffens_legs| {
        FrozenTree { tactics: Tactics { stiffens_legs, ..tree.tactics }, ..tree.clone() }
            .certify_at(0)
            .unwrap()
            .proves_cost()
    };
    assert_eq!([false, true].map(proves_cost), [false, true]);
}

/// Spreading it would cost the bound 0.6%, which a deep tree's margin leaves no room for.
#[test]
fn a_rating_that_single_phase_homes_relieve_keeps_its_multiplier() {
    let recipe =
        Recipe { buses: 3000, depth: 300, start_hour: 12.3, sessions: 2, seed: 4381, ..Recipe::default() };
    let (network, conditions) = generate_region(&recipe, 1).unwrap().into_parts();
    let tree = FrozenTree::settled(feederwide_grid::Case::new(network, conditions[1..].to_vec()));
    let certificate = tree.certify_at(0).unwrap();
    assert!(certificate.gap_share < 2e-3, "{certificate:?}");
}

/// Evening them out would cost the bound 0.5%, and the street's rating needs none of that.
#[test]
fn an_inverter_behind_such_a_rating_keeps_its_prices() {
    let recipe =
        Recipe { buses: 3000, depth: 60, start_hour: 11.5, sessions: 1, seed: 952_048, ..Recipe::default() };
    let certificate = FrozenTree::settled(generate_region(&recipe, 1).unwrap()).certify_at(0).unwrap();
    assert!(certificate.gap_share < 1e-3, "{certificate:?}");
}

/// Moves the setpoints away from the estimates until the certificate refuses, and checks it all the way there.
#[test]
fn whatever_is_certified_keeps_the_limits_and_costs_no_more_than_it_says() {
    let last_excesses: Vec<f64> = feasible_trees()
        .flat_map_iter(|(settled, mut sampler)| {
            (0..12).filter_map(move |_| {
                let (mut tree, centre) = (settled.clone(), sampler.index(0..settled.estimates.len()));
                spoil(&mut tree, sampler.magnitude(1e-5, 3e-2), &mut sampler);
                let (target, mut accepted, mut refused, mut last) =
                    (any_setpoints(&tree, &mut sampler), 0.0, 1.0, None);
                for _ in 0..12 {
                    let share = f64::midpoint(accepted, refused);
                    let trial = moved(&tree, &target, share);
                    match trial.certify_at(centre) {
                        Ok(certificate) => {
                            assert_limits_and_cost(&trial, &certificate);
                            (accepted, last) = (share, Some(trial.truth().worst_excess));
                        }
                        Err(_) => refused = share,
                    }
                }
                last
            })
        })
        .collect();
    // The search must often end at a limit, or it would not notice a certificate that allows too much.
    let at_a_limit = last_excesses.iter().filter(|excess| **excess > 0.8).count();
    assert!(at_a_limit > 40, "{at_a_limit} of {}", last_excesses.len());
}

/// The solver's answer to slightly tighter limits keeps the true ones exactly, and is close to the optimum.
#[test]
fn the_bound_is_never_above_the_cost_of_a_feasible_dispatch() {
    let shortfalls: Vec<f64> = feasible_trees()
        .flat_map_iter(|(settled, mut sampler)| {
            let setpoints = FrozenTree::settled(settled.tightened(2e-4, 1.5e-3)).setpoints;
            let feasible = settled.problem().assess(&setpoints);
            (0..if feasible.worst_excess <= 0.0 { 40 } else { 0 }).filter_map(move |_| {
                let mut tree =
                    moved(&settled, &any_setpoints(&settled, &mut sampler), sampler.magnitude(1e-5, 3e-2));
                spoil(&mut tree, sampler.magnitude(1e-5, 5e-2), &mut sampler);
                let bound = tree.certify_at(sampler.index(0..tree.estimates.len())).ok()?.bound;
                assert!(bound <= feasible.cost + 1e-9 * feasible.cost.abs(), "{bound} is above {feasible:?}");
                Some(tree.problem().cost_gap(feasible.cost, bound))
            })
        })
        .collect();
    let tight = shortfalls.iter().filter(|shortfall| **shortfall < 1e-3).count();
    assert!(tight > 200, "{tight} of {}", shortfalls.len());
}

#[test]
fn a_bus_that_is_far_from_its_true_voltage_cannot_vote_through() {
    let mut tree = FrozenTree::settled(random_case(0));
    assert!(tree.certify_at(0).is_ok());
    tree.estimates[5].voltage *= Complex::from(1.0 - 1.05 * tolerance::RESIDUAL_PU);
    assert!((0..tree.estimates.len()).all(|centre| tree.certify_at(centre).is_err()));
    tree.estimates[5].voltage[0].re = f64::NAN;
    assert_eq!(tree.certify_at(5), Err(Obstacle::Residual));
}

/// Buses vote at different times, so along a feeder their estimates err now one way and now the other.
#[test]
fn errors_in_the_estimates_do_not_add_up_along_a_feeder() {
    let mut tree = FrozenTree::settled(random_case(0));
    for (bus, own) in tree.estimates.iter_mut().enumerate() {
        let error = if tree.case.network().depth(bus).is_multiple_of(2) { 0.004 } else { -0.004 };
        own.voltage *= Complex::from(1.0 + error);
        own.parent_voltage *= Complex::from(1.0 + error);
    }
    assert_limits_and_cost(&tree, &tree.certify_at(0).unwrap());
}

#[test]
fn a_summary_is_read_only_if_it_is_whole() {
    let tree = FrozenTree::settled(random_case(0));
    for (bus, port) in [(0, 0), (1, 0), (tree.estimates.len() - 1, 0)] {
        let summary = tree.summary(bus, port).unwrap();
        let mut bytes = summary.as_bytes().to_vec();
        assert!(bytes.len() <= Summary::MAX_BYTES);
        assert_eq!(Summary::try_from(bytes.clone()), Ok(summary));
        assert!((0..bytes.len()).all(|length| Summary::try_from(bytes[..length].to_vec()).is_err()));
        bytes.push(0);
        assert!(Summary::try_from(bytes).is_err());
    }
}

#[test]
fn a_summary_of_the_other_kind_is_refused() {
    let tree = FrozenTree::settled(random_case(0));
    let (leaf, refused) = (tree.estimates.len() - 1, Err(Obstacle::Residual));
    let outcome = tree.vote(leaf, None, |own, heard| {
        let Frozen { site, forecast, setpoints, spread, tactics, .. } = *own;
        let estimate = Estimate { v: 1.0, ..Estimate::default() };
        let balanced = Frozen { site, forecast, setpoints, ranges: &[], spread, estimate, tactics };
        assert_eq!(feederwide_certificate::bound_cost(&balanced, heard), refused);
        let source = Site { neighbours: vec![site.bus], ..Site::new(site.neighbours[0]) };
        let above = Frozen { site: &source, forecast: &Forecast::default(), setpoints: &[], ..balanced };
        assert_eq!(bound_cost(own, &[(0, feederwide_certificate::summarise(&above, &[], 0)?)]), refused);
        bound_cost(own, heard)
    });
    assert!(outcome.is_ok());
}

/// Overwrites a few bytes. Those that hit an exponent make absurd numbers.
fn damage(mut bytes: Vec<u8>, sampler: &mut Sampler) -> Vec<u8> {
    for _ in 0..sampler.index(1..30) {
        let at = sampler.index(0..bytes.len());
        bytes[at] = sampler.index(0..256) as u8;
    }
    bytes
}

#[test]
fn absurd_summaries_stop_no_bus() {
    let (tree, mut sampler) = (FrozenTree::settled(random_case(0)), Sampler::new(0, 2));
    for bus in 0..tree.estimates.len() {
        let outcome = tree.vote(bus, None, |own, heard| {
            for _ in 0..300 {
                let spoilt = |(port, summary): &(_, Summary)| {
                    (
                        *port,
                        damage(summary.as_bytes().to_vec(), &mut sampler)
                            .try_into()
                            .unwrap_or(summary.clone()),
                    )
                };
                let heard: Vec<_> = heard.iter().map(spoilt).collect();
                let _ = (
                    bound_cost(own, &heard),
                    summarise(own, &heard[1..], 0),
                    summarise(own, &heard[..heard.len() - 1], heard.len() - 1),
                );
            }
            Ok(())
        });
        assert_eq!(outcome, Ok(()));
    }
}

#[test]
fn absurd_iterates_leave_the_setpoints_in_range() {
    let (case, mut sampler) = (random_case(0), Sampler::new(0, 3));
    let mut solvers: Vec<_> = case.sites().iter().map(|site| Solver::new(Method::Curvature, site)).collect();
    for (solver, own) in solvers.iter_mut().zip(case.forecast(SESSION)) {
        solver.set_approach(feederwide_model::Approach::ONE_WAY);
        solver.set_forecast(&own, Instant::default());
    }
    for round in 0..300 {
        for (bus, site) in case.sites().iter().enumerate() {
            solvers[bus].step_at_time_scale(site, 1, Instant::from_micros(100_000 * round));
            for (port, &(neighbour, far_port)) in case.network().links(bus).iter().enumerate() {
                let honest = solvers[bus].message(port).unwrap();
                let message =
                    Message::decode(&damage(honest.to_bytes(), &mut sampler)).filter(|_| round > 20);
                assert!(solvers[bus].news(port, message.as_ref().unwrap_or(&honest)) >= 0.0);
                solvers[neighbour].hear(far_port, &message.unwrap_or(honest));
            }
        }
        let setpoints: Vec<_> = solvers.iter().flat_map(Solver::setpoints).copied().collect();
        let outside = problem(&case).assess(&setpoints).device;
        assert!(outside.amount < 1e-9, "{outside:?}");
    }
}
