//! Failures under an operator's cap, which is drawn from the seed.

use super::*;

/// Each test has its folder, period, links, seed, machines and the milliseconds of a request to a device.
macro_rules! passes {
    ($($(#[$attribute:meta])* $test:ident: $name:literal, $period_s:literal s, $links:ident, $seed:literal, $machines:literal machines, $request_ms:literal ms;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $test() {
            let mut options = under_a_cap($period_s, Profile::$links, $seed, $machines);
            options.devices.request_time = Duration::from_millis($request_ms);
            assert_passes($name, options);
        }
    )*};
}

passes! {
    a_device_is_capped_while_the_only_witness_has_a_stopped_clock: "cap-without-a-witness", 150 s, Bursty, 450_053, 3 machines, 0 ms;
    a_former_fallback_cap_is_never_part_of_a_setpoint: "cap-with-a-setpoint", 70 s, Uniform, 452_083, 11 machines, 20 ms;
    an_inverter_goes_straight_to_a_cap_below_its_fallback: "cap-below-a-fallback", 70 s, Field, 815_100_028, 9 machines, 20 ms;
    a_host_without_its_lease_frees_what_it_has_parked: "lifted-while-parked", 70 s, Radio, 944_000_010, 8 machines, 0 ms;
    a_release_after_a_lifting_leaves_the_limit_at_rest: "released-after-a-lifting", 20 s, Field, 944_010_012, 8 machines, 20 ms;
    a_silent_inverter_is_not_proved_at_a_cap_that_may_be_lifted: "proved-on-an-order", 70 s, Field, 944_040_014, 2 machines, 20 ms;
    an_untimed_inverter_s_fallback_cap_is_not_taken_for_a_tighter_order: "untimed-without-a-lease", 300 s, Bursty, 945_050_022, 10 machines, 20 ms;
    an_untimed_inverter_does_not_pass_through_its_cap: "untimed-under-a-cap", 150 s, Field, 944_050_063, 4 machines, 20 ms;
    a_cap_holds_through_a_move_beside_a_stopped_clock: "cap-through-a-move", 150 s, Field, 946_010_045, 3 machines, 20 ms;
    a_session_under_a_cap_is_within_its_tolerance: "dear-under-a-cap", 70 s, Field, 946_040_215, 3 machines, 20 ms;
    a_bus_that_is_switched_out_releases_its_slow_devices_in_time: "slow-release-when-switched-out", 150 s, Bursty, 946_040_211, 9 machines, 20 ms;
    a_lifting_leaves_no_limit_on_in_an_untimed_inverter: "limit-left-on", 70 s, Field, 947_050_189, 21 machines, 20 ms;
}
