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
