//! Hosts that change between two releases, whose wire formats differ.

use crate::seeds::mixed_scenario;
use crate::{clean_sweep, endings, on_machines, script, sunny};
use feederwide_sim::{Options, Verdict};

const MACHINES: usize = 4;

/// Each machine is upgraded in a session of its own, and then each is rolled back. They restart before, in and after the votes.
#[test]
fn a_fleet_is_upgraded_and_rolled_back_host_by_host_with_no_session_lost() {
    let case = sunny(16, 8, 2 * MACHINES + 2);
    for after_s in [0.3, 0.6, 1.2] {
        let restart = |turn: usize| {
            let who = format!("who = {{ machine = {} }}", turn % MACHINES);
            script(&format!("session = {}; after_s = {after_s}; for_s = 2; {who}", turn + 2), "'kill'")
        };
        let faults = String::from_iter((0..2 * MACHINES).map(restart));

        for failover in [false, true] {
            let fleet = Options { failover, witnesses: true, ..on_machines(MACHINES, &faults) };
            let endings = endings(&case, &Options { upgrades: true, seed: 2, ..fleet });
            assert_eq!(
                endings,
                [Verdict::Applied; 2 * MACHINES + 2],
                "after {after_s} s, standbys: {failover}"
            );
        }
    }
}

#[test]
fn a_short_sweep_in_which_every_restart_changes_the_release_finds_nothing() {
    clean_sweep(0..60, |seed| {
        let (case, options) = mixed_scenario(seed);
        (case, Options { upgrades: true, ..options })
    });
}
