//! Failures that followed a change of the bundles.

use super::*;

/// A device has come to bus 0 and left it again. Bus 0 then restarts, after a session that failed before it voted.
#[test]
fn a_moved_devices_mark_leaves_no_doubt_behind() {
    assert_recovers_in_both_layouts("restart-after-a-move", with_witnesses(300, Profile::Lan, 3, 571003999));
}

fn with_standbys(period_s: u64, links: Profile, machines: usize, seed: u64) -> Options {
    Options { failover: true, witnesses: false, ..with_witnesses(period_s, links, machines, seed) }
}

/// The home of a bus that has lost a device is paused, and hears of its successor first from a neighbour.
#[test]
fn a_woken_holder_grants_its_successors_lease_and_is_not_waited_out() {
    assert_recovers_in_both_layouts("woken-after-a-move", with_standbys(300, Profile::Lan, 8, 472000156));
}

/// Standbys commit session 4, and hand the buses back to homes that have had old bundles.
#[test]
fn a_home_that_has_had_an_old_bundle_applies_what_its_standby_committed() {
    assert_recovers_in_both_layouts(
        "handback-after-old-bundles",
        with_standbys(150, Profile::Radio, 8, 472000302),
    );
}
