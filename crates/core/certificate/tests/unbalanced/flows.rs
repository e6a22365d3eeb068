//! A target for the real power that arrives at a bus, which is a bound on each side.

use crate::frozen_tree::{FrozenTree, SESSION, problem, random_case};
use crate::{assert_limits_and_cost, spoil};
use feederwide_grid::Case;
use feederwide_grid::generate::Sampler;
use feederwide_model::{FlowLimit, Power};
use rayon::prelude::*;

const TOLERANCE_MW: f64 = 2e-4;

fn aim(case: &mut Case, bus: usize, mw: f64) {
    let limit = FlowLimit { target_mw: Some(mw), tolerance_mw: Some(TOLERANCE_MW), ..FlowLimit::default() };
    case.conditions_mut(SESSION).flow_limits = [(bus, limit)].into();
}

fn flow_mw(case: &Case, setpoints: &[Power]) -> f64 {
    problem(case).bounded_flows(&problem(case).power_flow(setpoints).unwrap()).next().unwrap().2
}

/// Whether the cost is proved wherever the votes meet, unless the target cannot be met.
fn audit(seed: u64) -> Option<bool> {
    let (mut case, mut sampler) = (random_case(seed), Sampler::new(seed, 2));
    let free = feederwide_central::optimum(&problem(&case)).unwrap()?.setpoints;
    let bus = sampler.index(0..2);
    aim(&mut case, bus, 0.0);
    let lower = Vec::from_iter(free.iter().map(|at| Power { p: 0.8 * at.p, ..*at }));
    let target_mw = flow_mw(&case, &lower);
    aim(&mut case, bus, target_mw);
    let optimum = feederwide_central::optimum(&problem(&case)).unwrap()?.cost;
    let settled = FrozenTree::settled(case);
    // The central solver may use a hundredth of the tolerance.
    let accuracy = 1e-4 * optimum.abs() + 0.01 * TOLERANCE_MW * settled.estimates[bus].toll.abs();
    let mut is_proved = true;
    for centre in 0..settled.estimates.len() {
        let mut spoilt = settled.clone();
        spoil(&mut spoilt, sampler.magnitude(1e-5, 1e-2), &mut sampler);
        spoilt.estimates[bus].toll *= sampler.between(0.9, 1.1);
        let certificates = [&settled, &spoilt].map(|tree| tree.certify_at(centre));
        for certificate in certificates.iter().flatten() {
            assert_limits_and_cost(&settled, certificate);
            assert!(certificate.bound <= optimum + accuracy, "seed {seed}: {certificate:?}, {optimum}");
        }
        is_proved &= certificates[0].is_ok_and(|certificate| certificate.proves_cost());
        let miss_mw = 0.9501 * TOLERANCE_MW * if centre % 2 == 0 { 1.0 } else { -1.0 };
        aim(&mut spoilt.case, bus, flow_mw(&settled.case, &settled.setpoints) + miss_mw);
        assert!(spoilt.certify_at(centre).is_err(), "seed {seed}, centre {centre}");
    }
    Some(is_proved)
}

#[test]
fn it_is_proved_if_it_is_met_and_never_otherwise() {
    let proved: Vec<bool> = (0..24).into_par_iter().filter_map(audit).collect();
    let count = proved.iter().filter(|is_proved| **is_proved).count();
    assert!(proved.len() >= 12 && 10 * count >= 8 * proved.len(), "{proved:?}");
}
