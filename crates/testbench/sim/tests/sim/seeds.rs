//! Random faults on random small networks. Long sweeps' finds are in `scripted` and `kept`.

use crate::clean_sweep;
use feederwide_grid::Case;
use feederwide_sim::{Faults, Options, Totals, small_failover_scenario, small_scenario, strained};
use rayon::prelude::*;

/// One seed in three has standbys.
pub fn mixed_scenario(seed: u64) -> (Case, Options) {
    if seed.is_multiple_of(3) { small_failover_scenario(seed) } else { small_scenario(seed) }
}

#[test]
fn a_short_sweep_finds_nothing() {
    let totals = clean_sweep(0..300, small_scenario);
    // The faults must be bad enough to hurt, and mild enough to let the commit protocol run.
    let Totals { applied, failed, late, in_doubt, .. } = totals;
    assert!(applied > 750 && failed > 30 && late > 10 && in_doubt > 0, "{totals:?}");
}

#[test]
fn a_session_takes_in_a_device_that_answered_its_probe_late() {
    clean_sweep(39600129..39600130, small_scenario);
}

/// A bus puts two old forecasts on record just before the last session fails, and answers for them seconds later.
#[test]
fn a_run_waits_for_the_answers_to_older_sessions() {
    clean_sweep(1155349..1155350, small_failover_scenario);
}

#[test]
fn a_corrected_vote_that_jumps_from_the_iterate_is_replaced_at_the_last_call() {
    for seed in [825387, 828882] {
        let (case, options) = small_scenario(seed);
        clean_sweep(seed..seed + 1, |_| strained(case.clone().with_curves(), options.clone()));
    }
}

#[test]
fn an_iterate_settles_at_thousands_of_times_the_usual_prices() {
    let (case, options) = small_scenario(823130);
    clean_sweep(823130..823131, |seed| strained(case.clone().unbalanced(seed), options.clone()));
}

#[test]
fn a_large_device_on_a_weak_line_has_a_lower_bound_once_its_multipliers_have_settled() {
    for seed in [9009129, 9009288] {
        let (case, options) = small_scenario(seed);
        let case = case.unbalanced(seed).with_voltage_dependent_loads(seed);
        clean_sweep(seed..seed + 1, |_| (case.clone(), options.clone()));
    }
    let (case, options) = small_failover_scenario(1074);
    clean_sweep(1074..1075, |seed| (case.clone().unbalanced(seed).with_steppers(seed), options.clone()));
}

#[test]
fn a_second_try_finds_the_bound_that_settled_multipliers_lack() {
    let (case, options) = small_scenario(7103247);
    let case = case.unbalanced(7103247).with_voltage_dependent_loads(7103247).with_steppers(7103247);
    clean_sweep(7103247..7103248, |_| (case.clone(), options.clone()));
}

#[test]
fn the_central_solver_gets_past_a_first_factorisation_that_fails() {
    let (case, options) = small_scenario(20201066);
    let case = case.unbalanced(options.seed);
    feederwide_central::solve_sessions(&case, None, feederwide_grid::progress::UNWATCHED).unwrap();
    assert!(crate::passed(&case, &options).skipped.is_empty());
}

#[test]
fn the_central_solver_leaves_a_start_from_which_no_step_leads_back() {
    let (case, options) = small_scenario(72000073);
    let (case, options) = strained(case.unbalanced(options.seed), options);
    let case = case.under(options.policy);
    assert!(feederwide_central::optimum(&crate::problem_of(&case, 2)).unwrap().is_some());
}

#[test]
fn a_misdated_forecast_during_a_switch_leaves_no_report_missing() {
    clean_sweep(130000825..130000826, small_scenario);
}

#[test]
fn a_former_copy_with_its_successor_s_epoch_is_refused_after_a_reload() {
    clean_sweep(810000200..810000201, small_scenario);
}

#[test]
fn a_former_copy_that_meets_a_wiped_neighbour_does_not_finish_its_changeover() {
    clean_sweep(810000615..810000616, small_scenario);
}

fn strained_and_unbalanced(seed: u64) -> (Case, Options) {
    let (case, options) = small_scenario(seed);
    strained(case.unbalanced(seed), options)
}

#[test]
#[should_panic(expected = "the central solver finds no setpoints")]
fn known_issue_the_central_solver_misses_the_optimum_of_a_strained_unbalanced_feeder() {
    let (case, options) = strained_and_unbalanced(6053);
    let case = case.under(options.policy);
    let optimum = feederwide_central::optimum(&crate::problem_of(&case, 3).without([7]).problem());
    assert!(optimum.unwrap().is_some(), "the central solver finds no setpoints");
}

#[test]
#[should_panic(expected = "has not converged")]
fn known_issue_best_effort_does_not_settle_on_a_strained_unbalanced_feeder() {
    let (case, options) = strained_and_unbalanced(6099);
    let (network, conditions) = case.into_parts();
    let case = Case::new(network, conditions[..2].to_vec());
    let (_, summary) = crate::unchecked(&case, &Options { faults: Faults::None, ..options });
    assert_eq!(summary.sessions[1].reason, None);
}

#[test]
fn a_further_try_follows_the_retreat_from_an_aim_that_cannot_be_proved() {
    for seed in [20204710, 20204910, 20205544] {
        let (case, options) = small_scenario(seed);
        clean_sweep(seed..seed + 1, |_| (case.clone().unbalanced(seed).with_steppers(seed), options.clone()));
    }
}

fn strained_with_curves(seed: u64) -> (Case, Options) {
    let (case, options) = small_scenario(seed);
    strained(case.with_curves(), options)
}

#[test]
fn a_balanced_tree_has_a_second_try_too() {
    clean_sweep(7109084..7109085, strained_with_curves);
}

/// About one timing in twenty differs from the others, so many are tried.
fn assert_no_session_ends_by_chance((case, options): (Case, Options)) {
    let endings = |seed| crate::endings(&case, &Options { seed, faults: Faults::None, ..options.clone() });
    let first = endings(1);
    assert!((2..=300).into_par_iter().all(|seed| endings(seed) == first), "a session ends by chance");
}

#[test]
fn a_tree_that_only_just_keeps_its_limits_fails_no_session_by_chance() {
    clean_sweep(7101136..7101137, strained_with_curves);
    assert_no_session_ends_by_chance(strained_with_curves(7101136));
}

#[test]
fn best_effort_commits_a_tree_whose_relaxation_is_inexact() {
    let (case, options) = small_scenario(20206759);
    let (case, options) = strained(case, options);
    let endings = crate::endings(&case, &Options { seed: 1, faults: Faults::None, ..options.clone() });
    assert_eq!(endings, [feederwide_sim::Verdict::Applied; 5], "every session commits");
    assert_no_session_ends_by_chance((case, options));
}
