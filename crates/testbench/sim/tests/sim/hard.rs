//! No guess and no dark site fails a session that has a solution, or makes it wait for the last resorts.

use crate::passed;
use feederwide_sim::{Hardship, Verdict};
use rayon::prelude::*;
use std::ops::Range;

fn assert_decided_within(hardship: Hardship, seeds: Range<u64>, within_s: f64) {
    seeds.into_par_iter().for_each(|seed| {
        let (case, options) = hardship.scenario(seed);
        for session in passed(&case, &options).summary.sessions {
            let is_soon = session.decided_s.is_some_and(|after_s| after_s < within_s);
            assert!(is_soon && session.outcome == Verdict::Applied, "seed {seed}: {session:?}");
        }
    });
}

#[test]
fn a_guess_that_overloads_a_line_is_soon_taken_back() {
    assert_decided_within(Hardship::AgedCaps, 0..3, 10.0);
}

#[test]
fn a_session_that_gains_a_solution_leaves_the_search_for_the_nearest_miss() {
    assert_decided_within(Hardship::ReturningInverters, 0..3, 13.0);
}

#[test]
fn sites_that_are_dark_from_the_start_fail_no_session() {
    assert_decided_within(Hardship::DarkSites, 1..4, 10.0);
}

/// The ranges hardly move the buses whose regions run out.
#[test]
fn nor_does_one_beside_a_stiff_street() {
    assert_decided_within(Hardship::DarkSites, 14..15, 10.0);
}

/// A wide search finds it no lower bound.
#[test]
fn a_tree_soon_finds_its_way_to_a_lower_bound_and_remembers_it() {
    let (case, options) = Hardship::WeakNeutrals.scenario(7);
    let summary = passed(&case, &options).summary;
    let times = Vec::from_iter(summary.sessions.iter().map(|session| session.decided_s.unwrap()));
    assert!(times[0] < 10.0 && times[3] < 2.0, "{times:?}");
}
