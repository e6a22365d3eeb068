//! Failures of whole hosts, whose bundles or leases change.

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

/// The only adjacent host dies, and comes back with a clock that stands still. It commits, but grants no lease for 30 s.
#[test]
fn a_host_that_hears_of_a_commit_without_its_lease_keeps_the_setpoints_up() {
    assert_recovers("commit-without-a-lease", with_witnesses(300, Profile::Bursty, 2, 471001471));
}

/// Buses 0 and 1 lose their disks just after a commit, and their clock is 7 s behind. The rest are switched out and in again.
#[test]
fn a_boot_that_a_part_of_the_tree_has_stamped_too_early_disowns_no_commit() {
    assert_recovers_in_both_layouts("stamped-in-a-part", with_witnesses(150, Profile::Bursty, 2, 571001253));
}

#[test]
fn a_release_that_a_fault_keeps_off_the_record_is_no_fallback() {
    let real = Options { layout: LinkLayout::Real, ..with_standbys(150, Profile::Radio, 5, 473002066) };
    assert_recovers("silent-after-its-release", real);
    assert_recovers("unconfirmed-release", with_witnesses(70, Profile::Bursty, 2, 571005821));
}

#[test]
fn a_refusal_counts_although_the_host_has_no_controller_for_the_bus() {
    assert_recovers("refused-before-the-boot", with_witnesses(150, Profile::Lan, 2, 471006784));
    assert_recovers("refused-after-a-pause", with_witnesses(150, Profile::Field, 2, 471003148));
}

/// One of three hosts is dead, and the clock of another is far behind.
#[test]
#[should_panic(expected = "no bus received the forecast")]
fn known_issue_two_live_hosts_with_different_clocks_refuse_a_late_forecast() {
    let real = Options { layout: LinkLayout::Real, ..with_standbys(300, Profile::Radio, 3, 473001161) };
    assert_recovers("late-among-two-of-three", real);
}

#[test]
fn buses_that_are_switched_out_while_joining_log_the_session_when_they_are_back() {
    assert_recovers_in_both_layouts(
        "switched-out-before-joining",
        with_witnesses(70, Profile::Field, 3, 571007693),
    );
}

/// Bus 1 has restarted, and both other hosts are down. It is switched out before it has waited its minute for them.
#[test]
fn the_only_bus_that_is_up_keeps_its_forecast_while_it_is_switched_out() {
    assert_recovers_in_both_layouts(
        "switched-out-beside-dead-hosts",
        with_witnesses(150, Profile::Field, 3, 571010772),
    );
}

/// Two of four hosts are paused. The others hold the forecast, and their buses are switched out and in again.
#[test]
fn hosts_without_a_lease_keep_the_forecast_of_buses_that_are_switched_out() {
    assert_recovers_in_both_layouts(
        "switched-out-without-a-lease",
        with_standbys(70, Profile::Field, 4, 572000696),
    );
}

#[test]
fn a_bus_resumes_from_an_iterate_that_was_pending_when_it_was_switched_out() {
    assert_recovers_in_both_layouts(
        "switched-out-on-a-full-disk",
        with_standbys(150, Profile::Field, 3, 451039),
    );
}

/// Both hosts mark a moved device just after one has restarted, which is how a forgotten successor looks.
#[test]
fn a_device_that_moves_as_a_neighbour_restarts_leaves_no_doubt_behind() {
    let (case, options) = read("mark-beside-a-restart", with_witnesses(150, Profile::Lan, 2, 571008468));
    assert_eq!(
        crate::endings(&case, &options),
        [Verdict::Failed; 5],
        "no session of this case has a solution"
    );
}

/// Bus 5 has been out of touch since before session 2. A change then restarts it, in a tree that the session was not for.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_bus_that_is_rewired_while_out_of_touch_doubts_the_last_session() {
    assert_recovers("reloaded-while-out-of-touch", with_witnesses(150, Profile::Uniform, 25, 671001919));
}

/// Two hosts restart while the third is switched out. One's clock is ahead, and stamps the other's boot too late.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_boot_that_two_clocks_have_stamped_too_late_leaves_doubt() {
    assert_recovers("stamped-by-two-of-three", with_witnesses(70, Profile::Radio, 3, 671004367));
}

/// One of two hosts has a clock that is far behind, and loses its disk after a commit. The other's bus is switched out and in.
#[test]
fn a_boot_that_one_of_two_clocks_has_stamped_too_early_disowns_no_commit() {
    assert_recovers_in_both_layouts(
        "wiped-before-a-switch",
        with_witnesses(150, Profile::Uniform, 2, 671009510),
    );
}

/// Bus 2 has the forecast too, and hears of the stamp before bus 0 has moved that.
#[test]
fn nor_does_such_a_stamp_that_travels_ahead_of_the_clocks() {
    assert_recovers_in_both_layouts(
        "stamp-ahead-of-the-clocks",
        with_witnesses(150, Profile::Uniform, 2, 671009510),
    );
}

#[test]
fn nor_does_one_that_is_joined_after_the_deadline() {
    assert_recovers_in_both_layouts(
        "wiped-alone-and-behind",
        with_witnesses(150, Profile::Field, 2, 671007146),
    );
}

/// An old bundle makes a host forget a silent inverter. That answers 3 s into session 4, which then allows for no other curve.
#[test]
fn a_forgotten_device_that_answers_in_a_session_loses_its_wide_range() {
    assert_recovers("found-again-in-a-session", with_witnesses(70, Profile::Radio, 13, 671002782));
}

#[test]
fn a_commit_with_costly_room_for_two_silent_loads_is_within_its_tolerance() {
    assert_recovers("room-that-costs-much", with_witnesses(20, Profile::Uniform, 4, 671006400));
}

/// A dead host holds the changeover up, and the monotonic clock of another stands still for 18 s as its inverter is bridged.
#[test]
fn a_clock_that_stands_still_does_not_prolong_a_bridge() {
    assert_recovers_in_both_layouts(
        "clock-stops-on-a-bridge",
        with_witnesses(150, Profile::Field, 4, 671008116),
    );
}

/// The centre's host is paused as it commits, and a load moves from bus 4 to bus 1, which cannot catch up. Bus 4 waits out its timer.
#[test]
fn a_bus_that_gains_a_device_does_not_keep_up_the_former_bus_s_setpoint() {
    let options = with_witnesses(150, Profile::Field, 4, 57208472);
    assert_recovers("moved-in-a-changeover", Options { meters: feederwide_sim::Meters::Erratic, ..options });
}

/// A host is paused throughout a switch and its undoing.
#[test]
#[should_panic(expected = "released its devices with no newer commit")]
fn known_issue_a_woken_host_releases_for_a_switch_that_is_over() {
    // About every second seed has the timing for it.
    for seed in 57002641..57002661 {
        assert_recovers("notice-after-a-pause", with_witnesses(150, Profile::Bursty, 8, seed));
    }
}

/// Both clocks of one of two hosts stand still, and an old bundle parts the other from it.
#[test]
#[should_panic(expected = "no bus received the forecast")]
fn known_issue_two_hosts_with_a_stopped_clock_log_no_session() {
    assert_recovers("refused-by-a-stopped-clock", with_witnesses(300, Profile::Bursty, 2, 57005222));
}

/// A host's devices are silent, and an old bundle takes one from it for half a second of a session.
#[test]
fn a_reload_in_a_session_overstates_no_exposure() {
    let (case, mut options) =
        read("exposed-for-a-forgotten-device", with_witnesses(20, Profile::Lan, 7, 57006727));
    // It must come just before the commit, so each run has it a little later.
    for _ in 0..256 {
        checked(&case, &options);
        let Faults::Scripted(script) = &mut options.faults else { unreachable!() };
        script.faults[1].after_s += 0.02;
    }
}

/// Bus 0 is taken over in session 1, rewired, and handed back.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_bus_that_is_handed_back_after_a_switch_doubts_an_old_session() {
    assert_recovers("handback-after-a-switch", with_standbys(150, Profile::Bursty, 8, 57104357));
}

/// Two of three hosts lose their disks, and one's clock is behind. A device is then moved away from that, and back.
#[test]
fn an_epoch_that_is_chosen_twice_keeps_no_standby_from_granting() {
    assert_recovers("moved-under-a-slow-clock", with_standbys(150, Profile::Field, 3, 57105480));
}

/// One of three hosts is paused with both its clocks, another restarts, and the third has a switch.
#[test]
#[should_panic(expected = "was in doubt without having voted")]
fn known_issue_a_restart_beside_a_paused_host_and_a_switch_leaves_doubt() {
    // About one seed in four has the timing for it.
    for seed in 57107619..57107649 {
        assert_recovers("stop-in-a-switch", with_standbys(70, Profile::Bursty, 3, seed));
    }
}

/// Bus 2 is rewired twice while its inverter is silent.
#[test]
fn a_rewired_bus_keeps_no_wide_range_for_a_device_that_is_back() {
    assert_recovers("found-again-after-a-switch", with_witnesses(70, Profile::Field, 6, 57202026));
}

/// Both hosts of a moved device mark it, just as the new one meets a neighbour after a gap in its lease.
#[test]
fn the_mark_of_a_moved_device_s_former_host_displaces_nobody() {
    let mut options = with_witnesses(300, Profile::Bursty, 5, 946010160);
    options.devices.request_time = Duration::from_millis(20);
    assert_recovers("marked-by-its-former-host", options);
}

/// Both hosts lose their disks just after a commit. The one whose clock is behind is then alone for a minute.
#[test]
fn a_clock_that_a_switch_leaves_alone_does_not_stamp_a_boot_earlier() {
    assert_recovers("wiped-and-left-alone", with_witnesses(300, Profile::Bursty, 2, 6600001928));
}

/// A host loses its disk in a session, and a device is then moved to one of its buses.
#[test]
#[should_panic(expected = "solved on its provisional forecast, although the real one was not held up")]
fn known_issue_a_bus_solves_on_its_provisional_forecast_without_need() {
    assert_passes("provisional-after-a-move", with_witnesses(70, Profile::Bursty, 2, 3));
}

/// One of two hosts has a clock that is 95 s behind. It loses its disk after a commit, while the other's buses are switched out.
fn wiped_while_parted(seed: u64) -> (feederwide_grid::Case, Options) {
    let options = Options { orders: true, ..with_witnesses(150, Profile::Field, 2, seed) };
    read("wiped-while-parted", Options { meters: feederwide_sim::Meters::Erratic, ..options })
}

/// In about one seed of 200 it refuted the commit, and its neighbour then erased its records and restarted for ever.
#[test]
fn a_wiped_host_whose_clock_is_behind_does_not_keep_its_tree_from_recovering() {
    for seed in 500..700 {
        let (case, options) = wiped_while_parted(seed);
        let sessions = feederwide_sim::trial(&case, &options).unwrap().summary.sessions;
        assert_eq!(sessions.last().unwrap().outcome, Verdict::Applied, "seed {seed}");
    }
}

#[test]
fn it_reports_no_failure_of_a_session_that_it_has_been_told_is_committed() {
    let (case, options) = wiped_while_parted(0);
    crate::checked(&case, &options);
}

/// About one seed in 80 has the timing for it.
#[test]
fn nor_if_its_tree_is_joined_before_the_clocks_are_compared() {
    for seed in 0..600 {
        let (case, options) = wiped_while_parted(seed);
        crate::checked(&case, &options);
    }
}
