//! The failing seeds of the known issues, as `feederwide sweep` repeats them. They run in virtual time.

use crate::support::Bench;

/// Each test has its seed, its switches, and what the check finds.
macro_rules! still_fails {
    ($($test:ident: $seed:literal, $switches:literal => $finding:literal;)*) => {$(
        #[test]
        #[should_panic(expected = $finding)]
        fn $test() {
            let line = format!("sweep --seeds 1 --threads 1 --from {} {}", $seed, $switches);
            Bench::new(1).succeed(line.trim_end());
        }
    )*};
}

still_fails! {
    known_issue_an_unproved_commit_costs_more_than_the_fallbacks:
        2200000047_u64, "--curves --strained" => "over that of the fallbacks";
    known_issue_a_silent_untimed_device_that_is_moved_is_not_waited_for:
        1300600126_u64, "--orders --untimed --caps --device-request-ms 20" => "gave orders next to devices that apply session 1";
    known_issue_a_setpoint_that_equals_the_parking_ends_with_the_order:
        2340000309_u64, "--mixed --bounds --orders --further-orders" => "fell back at";
    known_issue_the_cost_of_a_calm_strained_session_is_not_proved:
        643000040_u64, "--unbalanced --strained --bare" => "calm, yet the cost is not proved";
    known_issue_a_calm_session_with_mixed_features_does_not_converge:
        2100004398_u64, "--mixed" => "calm, yet the iteration has not converged";
    known_issue_buses_doubt_beside_a_second_copy_whose_clock_stands_still:
        2332000118_u64, "--bounds --curves --caps --orders" => "was in doubt without having voted";
    known_issue_a_wiped_host_that_boots_alone_with_a_slow_clock_calls_a_commit_failed:
        6100006979_u64, "--mixed" => "reported a committed session as failed";
    known_issue_a_cap_is_missed_beside_a_clock_that_is_behind:
        6400006623_u64, "--mixed" => "was not held to its cap";
    known_issue_the_plant_finds_no_power_flow_for_a_commit_of_best_effort:
        6400004665_u64, "--mixed" => "by inf pu";
    known_issue_a_line_is_overloaded_with_every_device_at_its_setpoint:
        6400003470_u64, "--mixed" => "the plant was beyond its limits";
    known_issue_a_stepper_stays_away_from_its_proved_position:
        6400002109_u64, "--mixed" => "although the proof is for";
    known_issue_a_client_is_left_out_although_nothing_has_failed:
        6400000160_u64, "--mixed" => "was left out, although nothing had failed";
    known_issue_wide_ranges_get_a_mark_that_they_cannot_reach:
        6100003234_u64, "--mixed" => "which no left-out device comes near";
    known_issue_a_silent_client_s_range_fails_the_session_after_a_restart:
        6100001639_u64, "--mixed" => "calm, yet the voltage at bus 1 stays";
    known_issue_a_reload_parks_a_load_that_its_cap_held_at_0:
        6100004126_u64, "--mixed" => "fell back at";
    known_issue_a_timer_runs_out_in_a_changeover_while_the_only_witness_is_dead:
        6100002598_u64, "--mixed" => "fell back at";
    known_issue_the_checks_do_not_wait_for_a_client_to_confirm_its_release:
        6100004726_u64, "--mixed" => "fell back at";
}

/// Its host releases two switched-out buses, from different moments on. If it spins, virtual time stands still.
#[test]
fn a_host_does_not_spin_between_the_ends_of_two_releases() {
    Bench::new(1).succeed("sweep --seeds 1 --threads 1 --from 6100006683 --mixed");
}

#[test]
fn a_device_that_is_handed_back_after_a_reload_fails_no_session() {
    Bench::new(1)
        .succeed("sweep --seeds 1 --threads 1 --from 2340000089 --mixed --bounds --orders --further-orders");
}
