//! Unbalanced trees whose every link is slow, so that a vote cannot wait for an answer.

use crate::{at_bus, checked, script, verdicts, with_script};
use feederwide_channel::Profile;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_sim::Verdict::Applied;
use feederwide_sim::{Options, Outcome};
use std::time::Duration;

/// Two feeders of this `depth`, at night.
fn twins(depth: usize) -> Case {
    let (buses, shape) = (2 * depth + 40, Shape::Twin);
    let recipe = Recipe { buses, depth, shape, start_hour: 2.0, sessions: 2, seed: 1, ..Recipe::default() };
    generate(&recipe).unwrap().unbalanced(1)
}

/// A tenth of the devices are silent throughout.
fn second_session(case: &Case, further_faults: &str) -> Outcome {
    let faults = script("who = { share = 0.1 }; session = 1", "'unreachable'") + further_faults;
    let options =
        Options { links: Profile::Bursty, period: Duration::from_secs(120), ..with_script(&faults) };
    let mut sessions = checked(case, &options);
    assert_eq!(verdicts(&sessions)[1], Applied, "{sessions:?}");
    sessions.remove(1)
}

/// The names of the ranges alone would need 120 hops of 50 ms, and the votes 60 more.
#[test]
fn a_tree_of_middling_depth_does_not_wait_for_the_names_of_its_ranges() {
    let session = second_session(&twins(60), "");
    assert!(session.decided_s < Some(9.0), "{session:?}");
}

/// The neighbours of a bus that comes back must take it to have withdrawn what it knew of its subtree's ranges. That news would need 44 s.
#[test]
fn a_deep_tree_commits_although_a_range_is_withdrawn_far_from_its_source() {
    let case = twins(220);
    let network = case.network();
    let (bus, device) = network.devices().iter().max_by_key(|(bus, _)| network.depth(*bus)).unwrap();
    let lost = format!("who = {{ devices = [{}] }}; session = 1; after_s = 100; for_s = 21", device.id);
    let restart =
        at_bus(case.sites()[*bus].bus, "session = 2; after_s = 0.5; for_s = 1", "'kill', disk = 'empty'");
    second_session(&case, &(script(&lost, "'unreachable'") + &restart));
}
