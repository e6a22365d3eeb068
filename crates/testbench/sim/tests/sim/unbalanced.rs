//! Unbalanced feeders, whose regulators and capacitors move between sessions.

use crate::{checked, clean_sweep, endings, problem_of, sunny};
use feederwide_central::solve_sessions;
use feederwide_family::{Member, Quirk};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::Policy;
use feederwide_sim::{Options, Verdict, small_scenario};
use std::time::Duration;

/// The cost bound can fail where prices are far below zero. Nothing else may stop a feasible session.
#[test]
fn calm_sessions_are_applied_unless_their_cost_cannot_be_proved() {
    let mut outcomes = Vec::new();
    for seed in 1..=6 {
        let case = sunny(60, 12, 3).unbalanced(seed);
        let problem = problem_of(&case, 1);
        assert!(!problem.assess(&problem.preferred_setpoints()).within_limits(), "the limits should matter");
        outcomes.extend(checked(&case, &Options::default()));
    }
    outcomes.retain(|session| session.outcome != Verdict::Applied);
    let is_unproved = |reason: &String| reason.starts_with("the cost is not proved");
    assert!(outcomes.len() <= 6, "{outcomes:?}");
    assert!(outcomes.iter().all(|session| session.reason.iter().any(is_unproved)), "{outcomes:?}");
}

#[test]
fn a_short_sweep_finds_nothing() {
    let totals = clean_sweep(0..60, |seed| {
        let (case, options) = small_scenario(seed);
        (case.unbalanced(seed), options)
    });
    assert!(totals.applied > 120 && totals.failed > 5, "{totals:?}");
}

#[test]
fn nor_does_one_whose_loads_depend_on_their_voltages() {
    let totals = clean_sweep(60..80, |seed| {
        let (case, options) = small_scenario(seed);
        (case.unbalanced(seed).with_voltage_dependent_loads(seed), options)
    });
    assert!(totals.applied > 40);
}

#[test]
#[ignore = "it takes minutes"]
#[should_panic(expected = "a warm session failed")]
fn known_issue_a_large_feeder_with_transformers_anywhere_misses_its_deadline() {
    let recipe = Recipe { buses: 12_000, depth: 300, sessions: 3, seed: 6103, ..Recipe::default() };
    let case = generate(&recipe).unwrap().unbalanced_anywhere(6103).with_voltage_dependent_loads(6103);
    let options = Options { seed: 6103, period: Duration::from_secs(62), ..Options::default() };
    let verdicts = crate::verdicts(&crate::unchecked(&case, &options).1.sessions);
    assert_eq!(verdicts[1..], [Verdict::Applied; 2], "a warm session failed");
}

/// Its farthest buses must vote before any news of the session has come from the source.
#[test]
fn the_first_session_of_a_deep_tree_is_applied() {
    let recipe = Recipe {
        buses: 700,
        depth: 270,
        shape: Shape::Twin,
        start_hour: 12.0,
        sessions: 1,
        seed: 1,
        ..Recipe::default()
    };
    assert_eq!(endings(&generate(&recipe).unwrap().unbalanced(1), &Options::default()), [Verdict::Applied]);
}

/// The rows reach the buses through their bundles. The check judges the commit by the real forecast.
#[test]
fn planning_rows_shorten_the_first_session_of_a_deep_tree() {
    let recipe = Recipe { buses: 1500, depth: 300, start_hour: 18.25, sessions: 1, ..Recipe::default() };
    let planned = feederwide_grid::generate::generate_region(&recipe, 1).unwrap();
    let (network, sessions) = planned.clone().into_parts();
    let script = feederwide_faults::Script { lead_in_s: Some(120.0), ..Default::default() };
    let options = Options {
        faults: feederwide_sim::Faults::Scripted(script),
        period: Duration::from_secs(62),
        ..Options::default()
    };
    let [bare, planned] = [Case::new(network, sessions), planned]
        .map(|case| checked(&case, &options).remove(0).decided_s.unwrap_or(f64::INFINITY));
    assert!(planned < 0.9 * bare, "{planned} s with them, and {bare} s without");
}

#[test]
fn a_session_that_needs_soft_legs_is_proved() {
    let recipe = Recipe {
        buses: 24,
        depth: 9,
        shape: Shape::Star,
        start_hour: 12.0,
        sessions: 1,
        seed: 8144,
        ..Recipe::default()
    };
    assert_eq!(
        endings(&generate(&recipe).unwrap().unbalanced(8144), &Options::default()),
        [Verdict::Applied]
    );
}

/// Only legs that may turn give its fourth session a lower bound.
#[test]
fn a_session_in_which_losses_earn_money_is_proved() {
    assert_eq!(with_paid_losses(4), None);
}

#[test]
fn a_session_in_which_losses_would_earn_much_is_proved() {
    assert_eq!(with_paid_losses(6), None);
}

/// The reason for which one session fails. The energy price is -3 in the fourth, and -9 in the sixth.
fn with_paid_losses(session: usize) -> Option<String> {
    let (network, conditions) = without_a_loss_price(noon(600, 30, 77)).into_parts();
    checked(&Case::new(network, vec![conditions[session - 1].clone()]), &Options::default()).remove(0).reason
}

fn noon(buses: usize, depth: usize, seed: u64) -> Recipe {
    Recipe { buses, depth, start_hour: 12.0, sessions: 6, seed, ..Recipe::default() }
}

/// The energy price is negative from the fourth session on.
fn without_a_loss_price(recipe: Recipe) -> Case {
    let member =
        Member { recipe: Recipe { loss_price: 0.0, ..recipe }, quirks: [Quirk::NegativePrice].into() };
    member.build().unwrap().unbalanced(recipe.seed)
}

/// The cost may stay unproved, but no feasible session may swing, stall, or blame a limit.
#[test]
fn the_iteration_finds_safe_setpoints_where_losses_earn_money() {
    let evening = |seed| Recipe { start_hour: 17.0, sessions: 4, ..noon(40, 10, seed) };
    for recipe in [noon(60, 12, 24), noon(600, 30, 86), evening(388), evening(496)] {
        let (seed, case) = (recipe.seed, without_a_loss_price(recipe));
        let optima = solve_sessions(&case, None, UNWATCHED).unwrap().0;
        let sessions = checked(&case, &Options { policy: Policy::SafeButUnproved, ..Options::default() });
        for (session, optimum) in sessions.iter().zip(optima) {
            assert_eq!(session.outcome == Verdict::Applied, optimum.exact, "{seed}: {session:?}");
        }
    }
}

#[test]
fn a_premium_far_above_the_price_of_losses_leaves_the_cost_proved() {
    let (network, conditions) = without_a_loss_price(noon(600, 30, 78)).into_parts();
    let case = Case::new(network, conditions[..2].to_vec());
    assert_eq!(endings(&case, &Options::default()), [Verdict::Applied; 2]);
}
