//! No guess and no dark site fails a session that has a solution, or makes it wait for the last resorts.

use crate::{passed, script, with_script};
use feederwide_channel::{LinkLayout, Profile};
use feederwide_family::{Member, Quirk};
use feederwide_grid::generate::{Recipe, generate_region, region_depth};
use feederwide_model::{Policy, Violation};
use feederwide_sim::{Hardship, Options, Verdict};
use rayon::prelude::*;
use std::time::Duration;

fn assert_decided_within(hardship: Hardship, seeds: impl IntoParallelIterator<Item = u64>, within_s: f64) {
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
fn a_weak_site_that_is_dark_from_the_start_fails_no_session() {
    assert_decided_within(Hardship::DarkWeakSite, 0..3, 10.0);
}

/// Their devices count with their whole ratings. In the second seed those hardly move the buses whose regions run out.
#[test]
fn a_branch_widens_its_regions_for_sites_that_may_hold_anything() {
    assert_decided_within(Hardship::ForgottenSites, [1, 14], 10.0);
}

/// A wide search finds it no lower bound.
#[test]
fn a_tree_soon_finds_its_way_to_a_lower_bound_and_remembers_it() {
    let (case, options) = Hardship::WeakNeutrals.scenario(7);
    let summary = passed(&case, &options).summary;
    let times = Vec::from_iter(summary.sessions.iter().map(|session| session.decided_s.unwrap()));
    assert!(times[0] < 10.0 && times[3] < 2.0, "{times:?}");
}

/// With the usual regions, what it declares is never proved, so the centre finds nothing of the cost.
#[test]
fn a_limit_that_goes_on_failing_under_best_effort_narrows_the_regions() {
    let mut member = Member::numbered(8400);
    let shape = Recipe::default().shape;
    member.recipe = Recipe { buses: 50, depth: 12, sessions: 1, shape, ..member.recipe };
    member.quirks.retain(|quirk| *quirk != Quirk::Forest);
    let case = member.build().unwrap().unbalanced(8400).with_sized_margins();
    let (links, layout, policy) = (Profile::Bursty, LinkLayout::Real, Policy::BestEffort);
    let options = Options {
        links,
        layout,
        policy,
        machines: Some(6),
        witnesses: true,
        seed: 8400,
        ..Options::default()
    };
    let session = passed(&case, &options).summary.sessions.remove(0);
    assert!(session.outcome == Verdict::Applied && session.decided_s < Some(9.0), "{session:?}");
}

/// The marks of a small region, of which three devices in ten have never answered. `verify` has passed them.
fn marks_beside_unseen_devices(seed: u64) -> Vec<Violation> {
    let recipe = Recipe { buses: 400, sessions: 2, start_hour: 12.0, seed, ..Recipe::default() };
    let case = generate_region(&Recipe { depth: region_depth(400, 1), ..recipe }, 1).unwrap();
    let lost = script("who = { share = 0.3 }; session = 1", "'unreachable'");
    let faults = with_script(&format!("lead_in_s = 60\nfrom_boot = true\n{lost}"));
    let (links, layout, period) = (Profile::Bursty, LinkLayout::Real, Duration::from_secs(62));
    let options = Options { links, layout, machines: Some(6), witnesses: true, period, seed, ..faults };
    passed(&case, &options).record.exposed.iter().map(|row| row.violation).collect()
}

/// Eleven lines in a row need windows, which are just out of reach.
#[test]
fn windows_in_a_row_keep_what_the_devices_can_reach() {
    let marks = marks_beside_unseen_devices(9092);
    let worst = marks.iter().filter(|mark| mark.bus.0 == 336).min().unwrap();
    assert!(worst.excess() < 0.25, "{worst}");
}

#[test]
#[should_panic(expected = "other setpoints protect it")]
fn known_issue_windows_in_a_row_can_retreat_too_far() {
    marks_beside_unseen_devices(9061);
}
