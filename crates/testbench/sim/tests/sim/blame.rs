//! A failed session blames a limit if no setpoints keep it, and not otherwise.

use crate::{checked, script, sunny, with_script};
use feederwide_central::solve_sessions;
use feederwide_family::{Member, Quirk};
use feederwide_grid::generate::Recipe;
use feederwide_grid::progress::UNWATCHED;
use feederwide_grid::{BusSpec, Case, Network};
use feederwide_model::{BusId, DeviceRange};
use feederwide_sim::{Options, Verdict, trial};

/// A lightly loaded network with small devices, in which only the limit that `spoil` sets at one bus is out of reach.
fn spoiled(spoil: fn(&mut BusSpec)) -> (Case, BusId) {
    const SHARE: f64 = 0.02;
    let (network, mut conditions) = sunny(30, 8, 1).into_parts();
    (0..30).for_each(|bus| conditions[0].scale_load(bus, SHARE));
    conditions[0].ranges.fill(DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 0.0 });
    let mut specs = network.specs();
    specs.iter_mut().flat_map(|spec| &mut spec.devices).for_each(|device| device.s_max_mva *= SHARE);
    for spec in &mut specs[1..] {
        // Without a rating, the relaxation could lower any voltage by fictitious losses.
        (spec.v_min_pu, spec.v_max_pu, spec.feed.as_mut().unwrap().1.i_max_pu) = (0.8, 1.2, Some(0.02));
    }
    let is_a_lone_load = |&bus: &usize| {
        network.sites()[bus].neighbours.len() == 1
            && specs[bus].devices.is_empty()
            && conditions[0].loads[bus].p > 0.0
    };
    let leaf = (1..specs.len()).find(is_a_lone_load).unwrap();
    spoil(&mut specs[leaf]);
    (Case::new(Network::new(specs).unwrap(), conditions), network.sites()[leaf].bus)
}

#[test]
fn the_controllers_and_the_central_solver_name_the_limit_that_cannot_be_kept() {
    let cases = [
        (spoiled(|spec| spec.v_min_pu = 1.15), "the voltage at", "pu below its limit"),
        (spoiled(|spec| spec.v_max_pu = 0.85), "the voltage at", "pu above its limit"),
        (
            spoiled(|spec| spec.feed.as_mut().unwrap().1.i_max_pu = Some(1e-5)),
            "the current to",
            "% above its limit",
        ),
    ];
    for ((balanced, bus), subject, complaint) in cases {
        for case in [balanced.clone(), balanced.unbalanced(1)] {
            let beginning = format!("{subject} bus {bus} stays");
            let central = solve_sessions(&case, None, UNWATCHED).unwrap().0.remove(0).reason;
            for reason in [central, checked(&case, &Options::default()).remove(0).reason] {
                let reason = reason.expect(&beginning);
                assert!(reason.starts_with(&beginning), "{beginning}: {reason}");
                assert!(reason.contains(complaint), "{complaint}: {reason}");
            }
        }
    }
}

/// Its iterate swings, and overloads a line many times. The central solver finds a voltage 0.03 pu too high.
#[test]
fn a_reason_does_not_pass_off_an_iterate_as_the_truth() {
    let (case, options) = feederwide_sim::small_scenario(117);
    let options = Options { faults: feederwide_sim::Faults::None, ..options };
    let (network, conditions) = case.unbalanced(117).strained(117).into_parts();
    let only = checked(&Case::new(network, conditions[..1].to_vec()), &options).remove(0);
    assert!(
        only.reason.as_ref().is_some_and(|why| why.contains("the limit at fault may differ")),
        "{only:?}"
    );
}

#[test]
fn a_feasible_session_that_runs_out_of_time_blames_no_limit() {
    let recipe = Recipe { buses: 40, depth: 12, sessions: 6, seed: 1, ..Recipe::default() };
    let quirks = [Quirk::NestedLimits, Quirk::Swings, Quirk::Cloud, Quirk::JustFits].into();
    let balanced = Member { recipe, quirks }.build().unwrap();
    let slow = with_script(&script("who = 'all'; for_s = 290", "'delay', by_s = 2, jitter_s = 0"));
    for case in [balanced.clone(), balanced.unbalanced(1)] {
        let optima = solve_sessions(&case, None, UNWATCHED).unwrap().0;
        let sessions = trial(&case, &slow).unwrap().summary.sessions.into_iter().zip(optima);
        let late = sessions.filter(|(session, optimum)| optimum.exact && session.outcome == Verdict::Failed);
        let reasons: Vec<String> = late.filter_map(|(session, _)| session.reason).collect();
        assert!(!reasons.is_empty() && reasons.iter().all(|reason| !reason.contains("limit")), "{reasons:?}");
    }
}

/// Its relaxation is inexact, and the iterate is left without any voltage. Its true voltages are too high.
#[test]
fn an_iterate_that_has_diverged_blames_no_limit() {
    let (case, options) = feederwide_sim::small_scenario(20206759);
    let (case, options) =
        feederwide_sim::strained(case, Options { faults: feederwide_sim::Faults::None, ..options });
    let reasons = Vec::from_iter(checked(&case, &options).into_iter().filter_map(|session| session.reason));
    assert!(
        !reasons.is_empty() && reasons.iter().all(|reason| !reason.contains("below its limit")),
        "{reasons:?}"
    );
}
