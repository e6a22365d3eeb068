//! Failures that take several features, as `feederwide sweep --mixed` draws them.

use super::*;
use feederwide_sim::{Meters, as_shipped, small_failover_scenario, small_scenario};

fn with_registers(mut options: Options) -> Options {
    options.devices.request_time = Duration::from_millis(20);
    options
}

#[test]
fn a_parked_device_is_not_judged_as_one_at_its_setpoint() {
    assert_passes(
        "parked-after-a-move",
        Options { upgrades: true, ..under_a_cap(150, Profile::Lan, 2_100_000_614, 2) },
    );
}

#[test]
fn a_cap_holds_while_its_device_sheds() {
    let options = with_registers(under_a_cap(300, Profile::Bursty, 2_100_001_056, 2));
    assert_passes(
        "shedding-under-a-cap",
        Options { meters: Meters::Erratic, layout: LinkLayout::Real, ..options },
    );
}

#[test]
fn a_host_that_wakes_with_stopped_clocks_serves_no_client_once_it_knows_that_its_lease_has_ended() {
    let (case, mut options) = small_failover_scenario(2_100_000_425);
    options.devices.set_poll(Duration::from_secs(5));
    checked(&case, &Options { orders: true, ..as_shipped(&case, options) });
}

#[test]
fn a_battery_at_its_rating_does_not_stay_at_the_end_of_its_curve() {
    let (case, options) = small_scenario(2_100_004_381);
    let case = case.with_curves().with_solar_fallback(0.001);
    checked(&case, &with_registers(Options { orders: true, ..as_shipped(&case, options) }));
}

#[test]
fn a_load_that_rests_at_a_lifted_cap_goes_straight_to_its_setpoint() {
    let options = with_registers(under_a_cap(20, Profile::Field, 2_100_000_102, 11));
    assert_passes("restarts-under-a-cap", Options { meters: Meters::Erratic, ..options });
}

#[test]
fn each_of_several_quick_sessions_is_reported_beside_two_replaced_hosts() {
    let options = with_registers(under_a_cap(2, Profile::Lan, 2_100_000_874, 21));
    assert_passes(
        "no-report-with-skewed-clocks",
        Options { orders: false, layout: LinkLayout::Real, ..options },
    );
}

#[test]
fn the_plant_keeps_a_load_parked_that_a_session_has_left_out() {
    let seed = 2_100_003_526;
    let (case, mut options) = small_scenario(seed);
    let case = case.with_curves().with_solar_fallback(0.001).unbalanced(seed).with_steppers(seed);
    options.devices.set_poll(Duration::from_secs(5));
    checked(&case, &Options { orders: true, ..as_shipped(&case, options) });
}

#[test]
fn a_bridge_s_curve_that_a_release_uncovers_is_no_setpoint() {
    let (case, options) = small_scenario(2_100_004_399);
    checked(&case, &with_registers(as_shipped(&case, options)));
}

#[test]
fn a_device_that_is_lost_on_a_bridge_has_a_narrow_range() {
    let (case, options) = small_scenario(947_040_091);
    let case = case.with_curves().with_solar_fallback(0.001);
    checked(&case, &with_registers(as_shipped(&case, options)));
}

fn with_further_orders(case: &Case, options: Options) -> Options {
    with_registers(Options { orders: true, further_orders: true, ..as_shipped(case, options) })
}

#[test]
fn a_hand_back_leaves_no_limit_on_in_an_untimed_inverter() {
    let seed = 2_310_050_021;
    let (case, options) = small_scenario(seed);
    let case = case.with_untimed_devices(seed).with_solar_fallback(0.001);
    checked(&case, &Options { faults: Faults::None, ..with_further_orders(&case, options) });
}

/// Its meter makes it seem to take a new value only as it is switched on.
#[test]
#[should_panic(expected = "was not held to its cap")]
fn known_issue_a_latching_device_is_free_for_one_write_as_a_tighter_order_arrives() {
    let (case, options) = small_scenario(2_310_020_087);
    let case = case.with_curves().with_solar_fallback(0.002);
    checked(
        &case,
        &Options { faults: Faults::None, meters: Meters::Erratic, ..with_further_orders(&case, options) },
    );
}

#[test]
fn a_silent_untimed_device_keeps_its_range_through_a_restart_before_the_release() {
    let seed = 2_325_000_205;
    let (case, options) = small_scenario(seed);
    let case = case.with_untimed_devices(seed).with_solar_fallback(0.0);
    checked(&case, &Options { faults: Faults::RandomWithSites, ..as_shipped(&case, options) });
}

/// As `sweep --curves --caps --orders --device-request-ms 20` runs it.
fn check_with_curves_caps_and_orders(seed: u64) {
    let (case, options) = small_scenario(seed);
    let case = case.with_curves().with_solar_fallback(0.001 * (seed % 5) as f64);
    checked(&case, &with_registers(Options { orders: true, ..as_shipped(&case, options) }));
}

/// The bus of the load loses its disk as a cap is lifted, and a neighbour is back 2 s before the session.
#[test]
fn a_capped_load_is_not_left_out_a_minute_after_its_host_has_lost_its_disk() {
    check_with_curves_caps_and_orders(7755);
}

#[test]
fn a_silent_inverter_keeps_its_range_through_a_restart_before_the_release() {
    check_with_curves_caps_and_orders(7796);
}

fn check_with_caps(seed: u64) {
    let (case, options) = small_scenario(seed);
    let case = case.with_solar_fallback(0.001 * (seed % 5) as f64);
    checked(&case, &as_shipped(&case, options));
}

#[test]
fn so_does_one_whose_bus_restarts_in_the_first_changeover() {
    check_with_caps(3_600_000_309);
}

/// Its site is cut off again and again, and it has no revert timer.
#[test]
#[should_panic(expected = "is wider than what it may be doing")]
fn known_issue_a_device_at_a_flapping_site_has_too_wide_a_range() {
    let (case, options) = small_scenario(2_100_001_052);
    let case = case.with_curves().with_untimed_devices(options.seed);
    let options = Options { orders: true, layout: LinkLayout::Real, ..as_shipped(&case, options) };
    checked(&case, &with_registers(Options { faults: Faults::RandomWithSites, ..options }));
}

/// Release 0.4.0 shows it too. Whether a run does depends on the lengths of its datagrams.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_second_copy_of_a_paused_host_doubts_a_session_beside_a_lost_disk() {
    let (case, options) = small_scenario(74_000_000);
    for upgrades in [true, false] {
        checked(&case, &Options { upgrades, layout: LinkLayout::Real, ..as_shipped(&case, options.clone()) });
    }
}

#[test]
fn a_cap_that_comes_as_a_setpoint_within_it_is_written_does_not_park_the_device() {
    let (case, options) = small_scenario(6_100_000_743);
    let options = Options { orders: true, layout: LinkLayout::Real, ..as_shipped(&case, options) };
    checked(&case.with_curves(), &with_registers(options));
}

#[test]
fn a_change_of_its_bus_gives_a_handed_back_inverter_no_range_for_a_curve() {
    let (case, mut options) = small_scenario(2_310_030_094);
    options.devices.set_poll(Duration::from_secs(5));
    let options = Options { orders: true, further_orders: true, ..as_shipped(&case, options) };
    checked(&case.with_solar_fallback(0.004), &options);
}

/// Its control cannot be replaced while it is out of reach. The adjacent bus holds nothing until that is over.
#[test]
#[should_panic(expected = "had a device take a setpoint after its order for session 3")]
fn known_issue_a_client_that_is_lost_before_a_change_in_place_returns_to_its_old_control() {
    let options = with_witnesses(150, Profile::Lan, 7, 9_930_000_374);
    let options = Options { meters: Meters::Erratic, upgrades: true, ..options };
    let (case, mut options) = read("lost-before-a-change-in-place", options);
    options.devices.set_poll(Duration::from_secs(5));
    checked(&case, &options);
}
