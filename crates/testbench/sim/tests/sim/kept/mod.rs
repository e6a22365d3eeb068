//! Failures that need their own network, as `feederwide sweep --keep` left them.

use crate::checked;
use feederwide_channel::Profile;
use feederwide_faults::Script;
use feederwide_grid::Case;
use feederwide_sim::{Faults, Options, Verdict};
use std::path::Path;
use std::time::Duration;

fn assert_recovers(name: &str, links: Profile, seed: u64) {
    assert_recovers_with(name, 150, Options { links, seed, ..Options::default() });
}

fn assert_recovers_with(name: &str, period_s: u64, options: Options) {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/sim/kept").join(name);
    let faults = Faults::Scripted(Script::read(&folder.join("faults.toml")).unwrap());
    let options = Options { faults, period: Duration::from_secs(period_s), ..options };
    assert_eq!(checked(&Case::read(&folder).unwrap(), &options).last().unwrap().outcome, Verdict::Applied);
}

#[test]
fn the_cost_is_proved_after_a_skewed_clock() {
    assert_recovers("skewed-clock", Profile::Field, 13006);
}

#[test]
fn a_cost_near_zero_is_proved_after_a_rolled_back_source() {
    assert_recovers("rolled-back-source", Profile::Field, 42921);
}

#[test]
fn a_cost_near_zero_is_proved_after_a_power_loss() {
    assert_recovers("power-loss", Profile::Field, 17530);
}

#[test]
fn the_subproblem_of_a_weak_line_does_not_cycle() {
    assert_recovers("weak-line", Profile::Bursty, 25650);
}

#[test]
fn an_age_that_outlives_its_survivor_does_not_disown_a_commit() {
    assert_recovers("rolling-wipe", Profile::Uniform, 83027);
}

#[test]
fn a_bus_whose_monotonic_clock_has_jumped_compares_the_wall_clocks_again() {
    assert_recovers_with(
        "clock-jump",
        20,
        Options { links: Profile::Bursty, seed: 94232, ..Options::default() },
    );
}

#[test]
fn no_older_iterate_leaves_with_the_start_on_a_provisional_forecast() {
    let options =
        Options { links: Profile::Lan, seed: 82153, machines: Some(3), failover: true, ..Options::default() };
    assert_recovers_with("provisional-start", 150, options);
}

#[test]
fn a_session_in_which_a_saved_vote_was_committed_is_not_failed_when_its_forecast_comes_late() {
    assert_recovers_with("recalled-vote", 70, Options { seed: 94951, ..Options::default() });
}

#[test]
fn clocks_that_were_reported_during_a_pause_do_not_get_a_forecast_refused() {
    assert_recovers_with(
        "paused-clocks",
        70,
        Options { links: Profile::Uniform, seed: 69567, ..Options::default() },
    );
}

#[test]
fn a_machine_that_was_paused_while_catching_up_tells_a_restarted_neighbour_nothing() {
    let options = Options {
        links: Profile::Radio,
        seed: 155207,
        machines: Some(4),
        failover: true,
        ..Options::default()
    };
    assert_recovers_with("woken-before-catching-up", 150, options);
}

#[test]
fn buses_that_lost_their_disks_behind_an_open_switch_veto_no_committed_session() {
    let options = Options { links: Profile::Field, seed: 57111, ..Options::default() };
    assert_recovers_with("rejoined-lost-disks", 300, options);
}
