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
#[should_panic(expected = "gave orders next to devices that apply session 1")]
fn known_issue_adjacent_clients_hold_two_sessions_beside_stopped_clocks() {
    let (case, mut options) = small_failover_scenario(2_100_000_425);
    options.devices.set_poll(Duration::from_secs(5));
    checked(&case, &Options { orders: true, ..as_shipped(&case, options) });
}

#[test]
#[should_panic(expected = "the plant was beyond its limits")]
fn known_issue_a_voltage_passes_its_limit_with_curves_fallback_caps_and_an_order() {
    let (case, options) = small_scenario(2_100_004_381);
    let case = case.with_curves().with_solar_fallback(0.001);
    checked(&case, &with_registers(Options { orders: true, ..as_shipped(&case, options) }));
}

#[test]
#[should_panic(expected = "has two different setpoints")]
fn known_issue_a_session_has_two_setpoints_for_a_device_after_restarts_under_a_cap() {
    let options = with_registers(under_a_cap(20, Profile::Field, 2_100_000_102, 11));
    assert_passes("restarts-under-a-cap", Options { meters: Meters::Erratic, ..options });
}

#[test]
#[should_panic(expected = "reported nothing by the deadline")]
fn known_issue_a_bus_reports_nothing_of_one_of_several_quick_sessions() {
    let options = with_registers(under_a_cap(2, Profile::Lan, 2_100_000_874, 21));
    assert_passes(
        "no-report-with-skewed-clocks",
        Options { orders: false, layout: LinkLayout::Real, ..options },
    );
}
