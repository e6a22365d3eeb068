//! A failed session blames a limit if no setpoints keep it, and not otherwise.

use crate::{checked, passed, script, sunny, verdicts, with_script};
use feederwide_central::solve_sessions;
use feederwide_family::{Member, Quirk};
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_grid::{BusSpec, Case, Network};
use feederwide_model::{BusId, DeviceRange, tolerance};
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

/// The excess that a reason names, in tolerances.
fn tolerances(reason: &str) -> f64 {
    let figure = reason.split(" stays ").nth(1).and_then(|rest| rest.split(' ').next()).expect(reason);
    match figure.strip_suffix('%') {
        Some(percent) => percent.parse::<f64>().unwrap() / 100.0 / tolerance::CURRENT_SHARE,
        None => figure.parse::<f64>().unwrap() / tolerance::VOLTAGE_PU,
    }
}

/// In the evening many limits conflict. In the morning, before and after it, all can be kept.
#[test]
fn a_session_without_a_solution_names_the_least_excess_and_spoils_no_other() {
    for seed in [1, 2, 3, 5, 6] {
        let at = |start_hour| {
            let recipe = Recipe { buses: 60, depth: 10, sessions: 3, start_hour, seed, ..Recipe::default() };
            generate(&recipe).unwrap().unbalanced(seed).into_parts()
        };
        let (network, mut conditions) = at(9.0);
        conditions[1] = at(18.5).1.remove(1);
        let case = Case::new(network, conditions);
        let summary = passed(&case, &Options::default()).summary;
        assert_eq!(verdicts(&summary.sessions), [Verdict::Applied, Verdict::Failed, Verdict::Applied]);
        let central = solve_sessions(&case, None, UNWATCHED).unwrap().0.remove(1).reason.unwrap();
        let reason = summary.sessions[1].reason.as_ref().unwrap();
        let (own, least) = (tolerances(reason), tolerances(&central));
        assert!((own - least).abs() <= 2.0 + 0.2 * least, "{reason}, but {central}");
    }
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

#[test]
#[should_panic(expected = "names no limit")]
fn known_issue_a_deep_tree_without_a_solution_names_no_limit() {
    let recipe =
        Recipe { buses: 500, depth: 220, sessions: 1, start_hour: 18.3, seed: 2, ..Recipe::default() };
    let case = generate(&recipe).unwrap().unbalanced(2);
    let own = passed(&case, &Options::default()).summary.sessions.remove(0).reason.unwrap();
    let central = solve_sessions(&case, None, UNWATCHED).unwrap().0.remove(0).reason.unwrap();
    assert!(own.contains("its limit"), "'{own}' names no limit, but {central}");
}

/// News needs over a minute to cross the tree.
#[test]
fn a_session_that_fails_behind_a_congested_link_names_it() {
    let options = with_script(&script("who = 'all'; session = 1", "'delay', by_s = 2.5"));
    let reason = crate::unchecked(&sunny(60, 25, 1), &options).1.sessions.remove(0).reason;
    assert!(reason.as_ref().is_some_and(|reason| reason.contains("is congested")), "{reason:?}");
}
