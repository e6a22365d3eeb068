//! Every short sequence of faults at a site that holds over, and at its standby, on whole hosts.
//!
//! Hosts cannot be copied or compared, so each sequence is run from the start. Every step of the fleet checks the second promise.

use super::*;
use Move::*;
use rayon::prelude::*;

/// The middle machine, which alone reaches its device.
const HOME: usize = 2;

/// After the first a takeover has just happened, and after the second a short holdover has just ended.
const WAITS_S: [u64; 2] = [8, 33];

/// The holdover of the home, that of the others, and the revert timer.
const TIMINGS_S: [[u64; 3]; 4] = [[30, 30, 30], [30, 30, 120], [90, 30, 30], [30, 90, 30]];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    /// It is cut off, or comes back and is handed its shard.
    FlapHome,
    FlapStandby,
    /// No clock shows it.
    PauseHome,
    RestartHome,
    RestartStandby,
    Publish,
}

/// A move, and the seconds that pass after it.
type Step = (Move, u64);

const ALLOWED: [Move; 6] = [FlapHome, FlapStandby, PauseHome, RestartHome, RestartStandby, Publish];

fn set_timing(fleet: &mut Fleet, machine: usize, holdover_s: u64, revert_s: u64) {
    let mut config = fleet.config(machine, true);
    let timing = config.settings.devices.as_mut().unwrap();
    (timing.holdover, timing.revert) = (Duration::from_secs(holdover_s), Duration::from_secs(revert_s));
    fleet.reload(machine, config);
}

/// After the `moves` a session waits for the device, and the one after that has every bus again.
/// Returns whether the former was committed while the device still had the first setpoint.
fn run([own_s, others_s, revert_s]: [u64; 3], moves: &[Step]) -> bool {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
    (0..5).for_each(|at| set_timing(&mut fleet, at, if at == HOME { own_s } else { others_s }, revert_s));
    fleet.publish(1, fleet.wall());
    fleet.run_for(20);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(HOME));
    let (standby, mut unpublished) = (first_standby(&fleet, HOME), Some(2));
    for &(next, wait_s) in moves {
        match next {
            FlapHome => fleet.machines[HOME].is_cut ^= true,
            FlapStandby => fleet.machines[standby].is_cut ^= true,
            PauseHome => {
                fleet.pause(HOME, 5);
                fleet.machines[HOME].wall_lag_s += 5.0;
            }
            RestartHome => fleet.start(HOME),
            RestartStandby => fleet.start(standby),
            Publish => {
                unpublished.take().into_iter().for_each(|session| fleet.publish(session, fleet.wall()))
            }
        }
        fleet.run_for(wait_s);
    }
    fleet.publish(3, fleet.wall());
    fleet.run_for(15);
    let has_lingered = held_round_the_middle(&fleet) == [Some(3), None, Some(1)];
    fleet.run_for(2 * own_s.max(others_s) + revert_s + 15);
    assert_eq!(fleet.held([0, 4]), [Some(3)], "the ends are served");
    cut_all(&mut fleet, false);
    fleet.run_for(30);
    fleet.publish(4, fleet.wall());
    fleet.run_for(20);
    assert_eq!(fleet.held(0..5), [Some(4)], "the site rejoins");
    has_lingered
}

/// The sequences that fail, in which the home is cut off and so many moves follow.
fn search(length: usize) -> Vec<([u64; 3], Vec<Step>)> {
    let letters = Vec::from_iter(ALLOWED.iter().flat_map(|&one| WAITS_S.map(|wait_s| (one, wait_s))));
    let words = crate::words(&letters, length);
    let all = Vec::from_iter(TIMINGS_S.iter().flat_map(|&timing| {
        words.iter().map(move |word| (timing, [&[(FlapHome, WAITS_S[0])], &word[..]].concat()))
    }));
    all.into_par_iter()
        .filter(|(timing, moves)| std::panic::catch_unwind(|| run(*timing, moves)).is_err())
        .collect()
}

#[test]
fn any_fault_in_a_holdover() {
    assert_eq!(search(1), []);
}

#[test]
#[ignore = "it takes minutes"]
fn deep_any_two() {
    assert_eq!(search(2), []);
}

#[test]
#[ignore = "it takes many minutes"]
fn deep_any_three() {
    assert_eq!(search(3), []);
}

#[test]
fn the_search_meets_a_device_that_lingers() {
    assert!(run(TIMINGS_S[2], &[(FlapHome, WAITS_S[0]), (RestartStandby, WAITS_S[1])]));
}
