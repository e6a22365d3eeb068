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

/// Each test has its seed and its switches.
macro_rules! passes {
    ($($test:ident: $seed:literal, $switches:literal;)*) => {$(
        #[test]
        fn $test() {
            Bench::new(1).succeed(&format!("sweep --seeds 1 --threads 1 --from {} {}", $seed, $switches));
        }
    )*};
}

still_fails! {
    known_issue_a_device_on_a_curve_is_left_out_for_reading_another_phase:
        7210040_u64, "--sensors --curves --orders --device-request-ms 20 --layout real" => "was left out, although nothing had failed";
    known_issue_a_sensor_s_error_sheds_at_the_proved_point:
        7941005229_u64, "--curves --sensors --orders --poll-s 5" => "the plant was beyond its limits";
    known_issue_a_bus_with_second_copies_drops_its_setpoints_for_no_newer_session:
        8100308_u64, "--curves --caps --meters" => "dropped its setpoints for no newer session";
    known_issue_a_commit_beside_connections_at_their_floors_is_too_dear:
        7730200083_u64, "--connections --orders" => "over the optimum";
    known_issue_an_unproved_commit_costs_more_than_the_fallbacks:
        5243_u64, "--strained" => "over that of the fallbacks";
    known_issue_a_silent_untimed_device_that_is_moved_is_not_waited_for:
        1300600126_u64, "--orders --untimed --caps --device-request-ms 20" => "gave orders next to devices that apply session 1";
    known_issue_a_setpoint_that_equals_the_parking_ends_with_the_order:
        2340000309_u64, "--mixed --bounds --orders --further-orders" => "fell back at";
    known_issue_the_cost_of_a_calm_strained_session_is_not_proved:
        643000040_u64, "--unbalanced --strained --bare" => "calm, yet the cost is not proved";
    known_issue_a_calm_session_with_mixed_features_does_not_converge:
        7940005155_u64, "--curves --caps --strained --poll-s 5" => "calm, yet the iteration has not converged";
    known_issue_buses_doubt_beside_a_second_copy_whose_clock_stands_still:
        2332000118_u64, "--bounds --curves --caps --orders" => "was in doubt without having voted";
    known_issue_a_client_is_left_out_although_nothing_has_failed:
        7940002423_u64, "--curves --caps --upgrades --orders --sites --poll-s 5 --layout real" => "was left out, although";
    known_issue_a_reload_parks_a_load_that_its_cap_held_at_0:
        6100004126_u64, "--mixed" => "fell back at";
}

passes! {
    a_failed_session_raises_no_capped_limit_to_its_floors: 7950000347_u64, "--mixed --bounds --orders --further-orders";
    no_limit_rises_at_a_bus_that_restarts_late: 760191_u64, "--connections --orders";
    connections_keep_their_floors_beside_an_old_release:
        770068_u64, "--unbalanced --zip --steppers --curves --caps --connections --upgrades --orders --poll-s 5 --layout real";
    a_curve_holds_no_collapsed_voltage_down: 7940006828_u64, "--curves --sites --device-request-ms 20";
    nor_do_two_curves_at_one_bus:
        7950000729_u64, "--curves --bounds --upgrades --orders --further-orders --device-request-ms 20 --layout real";
    a_load_whose_cap_is_lifted_in_a_changeover_is_released:
        7940009246_u64, "--curves --orders --device-request-ms 20 --layout real";
    an_untimed_inverter_rests_at_its_cap_whatever_its_steps:
        7940008429_u64, "--unbalanced --curves --caps --untimed --failover --device-request-ms 20 --layout real";
    sessions_commit_while_connections_may_keep_any_limits: 741025_u64, "--connections --failover --layout real";
    a_client_that_has_yet_to_poll_is_not_left_out: 8800000065_u64, "--mixed";
    nor_is_one_of_another_seed: 6400000160_u64, "--mixed";
    a_client_that_has_yet_to_poll_fails_no_session_by_its_range: 2100004398_u64, "--mixed";
    a_client_that_has_yet_to_poll_keeps_no_session_from_converging: 6100007713_u64, "--mixed";
    a_second_try_takes_in_a_device_that_has_come_back:
        7900001962_u64, "--unbalanced --zip --curves --orders --device-request-ms 20";
    one_late_sensor_loosens_no_limit_of_its_neighbours: 730018_u64, "--sensors";
    a_corrected_curve_stays_on_its_steps: 730141_u64, "--sensors --curves --caps --device-request-ms 20";
    a_sensor_shows_an_order_s_cap: 730085_u64, "--sensors --untimed --orders --device-request-ms 20";
    a_commit_at_the_last_moment_does_not_wait_to_change_in_place:
        6100004757_u64, "--curves --strained --sites --failover --poll-s 5";
    a_wiped_host_that_boots_alone_with_a_slow_clock_calls_no_commit_failed: 6100006979_u64, "--mixed";
    a_displaced_host_caps_its_devices: 6400006623_u64, "--mixed";
    a_lifting_leaves_a_commit_of_best_effort_its_power_flow: 6400004665_u64, "--mixed";
    a_lifting_overloads_no_line_under_a_commit_of_best_effort: 6400003470_u64, "--mixed";
    a_stepper_reaches_its_proved_position_beside_a_stopped_host: 6400002109_u64, "--mixed";
    wide_ranges_get_no_mark_that_they_cannot_reach: 6100003234_u64, "--mixed";
    a_client_whose_host_dies_in_a_changeover_does_not_fall_back: 6100004726_u64, "--mixed";
    a_battery_that_changes_in_place_may_shed_from_its_next_setpoint:
        9200000017_u64, "--curves --caps --meters --device-request-ms 200";
    a_setpoint_is_kept_up_although_the_lease_ends_before_its_cap_is_lifted:
        9200000039_u64, "--curves --caps --meters --device-request-ms 200";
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
