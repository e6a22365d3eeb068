//! A host with standbys that has lost its lease, and keeps its setpoints up for a while.

use super::*;
use feederwide_grid::BusSpec;

#[test]
fn in_a_split_network_every_bus_keeps_its_setpoints_and_reports_the_session() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(295);
    fleet.publish(2, fleet.wall());
    fleet.run_for(60);
    let shown = (0..5).flat_map(|machine| fleet.statuses(machine)).map(|it| (it.session, it.phase, it.cause));
    assert_eq!(Vec::from_iter(shown), [(Session(2), Phase::InDoubt, Some(Cause::NoLease)); 5]);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    cut_all(&mut fleet, false);
    fleet.run_for(40);
    fleet.run_session(3);
    assert_eq!(fleet.held(0..5), [Some(3)]);
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_split_of_over_six_minutes_drops_the_setpoints() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(420);
    assert_eq!(fleet.held(0..5), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_host_that_restarts_in_a_split_drops_the_setpoints() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(20);
    fleet.start(2);
    fleet.run_for(60);
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the changeover is finished after 20 s")]
fn known_issue_a_split_in_a_changeover_leaves_it_unfinished() {
    for seconds in [3, 20] {
        let mut fleet = with_standbys();
        fleet.run_for(240);
        fleet.publish(2, fleet.wall());
        while !fleet.held(0..5).contains(&None) {
            fleet.step();
        }
        cut_all(&mut fleet, true);
        fleet.run_for(seconds);
        cut_all(&mut fleet, false);
        fleet.run_for(70);
        for status in (0..5).flat_map(|machine| fleet.statuses(machine)) {
            let is_held = fleet.held([status.bus.0 as usize]) != [None];
            assert!(is_held || status.lacks_setpoints, "a bus without setpoints voids the proof");
        }
        assert_eq!(fleet.held(0..5), [Some(2)], "the changeover is finished after {seconds} s");
    }
}

/// Its standby cannot tell the two apart. Every step of the fleet checks the second promise.
#[test]
fn a_site_that_is_lost_with_its_devices_costs_only_its_neighbours_until_those_have_surely_fallen_back() {
    for is_alive in [true, false] {
        let mut fleet = with_standbys();
        [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
        if is_alive {
            fleet.machines[2].is_cut = true
        } else {
            fleet.kill(2)
        }
        fleet.run_for(60);
        fleet.run_session(2);
        assert_eq!(held_round_the_middle(&fleet), [Some(2), None, is_alive.then_some(1)]);
        for status in [0, 1, 3, 4].into_iter().flat_map(|machine| fleet.statuses(machine)) {
            let left_out = status.buffering.map(|commit| commit.left_out.len());
            assert_eq!((left_out, status.held_up_by), ((1..4).contains(&status.bus.0).then_some(1), None));
        }
        fleet.run_for(380);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
fn a_bus_shows_its_part_in_a_commit_for_as_long_as_it_waits_to_apply_that() {
    let mut fleet = with_a_lonely_site(30);
    fleet.kill(2);
    fleet.run_for(60);
    fleet.run_session(3);
    for _ in 0..45 {
        for status in [0, 1, 3, 4].into_iter().flat_map(|machine| fleet.statuses(machine)) {
            assert_eq!(status.newest_part().map(|part| part.session), Some(Session(3)), "bus {}", status.bus);
        }
        fleet.run_for(10);
    }
    assert!(has_gone_without_the_middle_device(&fleet, 3));
}

/// The middle site is cut off, and alone has its holdover. Every step of the fleet checks the second promise.
#[test]
fn a_successor_waits_out_the_longest_holdover_of_its_group() {
    for (own_s, others_s, restarts, held) in [
        (30, 30, false, [Some(3), Some(3), None]),
        (360, 30, false, [Some(3), None, Some(2)]),
        (360, 30, true, [Some(3), None, Some(2)]),
        (30, 360, false, [Some(3), None, None]),
    ] {
        let mut fleet = with_holdovers(own_s, others_s, 30);
        fleet.machines[2].is_cut = true;
        if restarts {
            fleet.start(first_standby(&fleet, 2));
        }
        fleet.run_for(80);
        fleet.run_session(3);
        assert_eq!(held_round_the_middle(&fleet), held, "{own_s} s among {others_s} s");
    }
}

/// As [`with_a_lonely_site`], with one holdover at the middle machine and another at the rest.
fn with_holdovers(own_s: u64, others_s: u64, revert_s: u64) -> Fleet {
    let mut fleet = with_standbys();
    for machine in 0..5 {
        let mut config = fleet.config(machine, true);
        let timing = config.settings.devices.as_mut().unwrap();
        timing.holdover = Duration::from_secs(if machine == 2 { own_s } else { others_s });
        timing.revert = Duration::from_secs(revert_s);
        fleet.reload(machine, config);
    }
    fleet.run_for(150);
    fleet.run_session(2);
    [0, 1, 3, 4].into_iter().for_each(|other| _ = fleet.machines[other].out_of_reach.insert(2));
    fleet
}

/// Its neighbours apply the waiting session as soon as they may, and the device must have let go by then.
#[test]
fn a_short_holdover_is_waited_out_through_unseen_pauses_and_a_longer_timer() {
    for (holdover_s, revert_s, pause_s, run_s) in
        [(30, 30, 5, 24), (60, 30, 5, 24), (30, 120, 20, 9), (100, 60, 10, 47)]
    {
        let mut fleet = with_holdovers(holdover_s, holdover_s, revert_s);
        fleet.machines[2].is_cut = true;
        fleet.publish(3, fleet.wall());
        let end = fleet.now() + Duration::from_secs(2 * (holdover_s + revert_s) + 60);
        while fleet.statuses(1).iter().any(|it| (it.session, it.phase) != (Session(3), Phase::Applied)) {
            assert!(fleet.now() < end, "{holdover_s} s with {revert_s} s");
            fleet.pause(2, pause_s);
            fleet.machines[2].wall_lag_s += pause_s as f64;
            fleet.run_for(run_s);
        }
        assert_eq!(fleet.held([2]), [None]);
    }
}

/// Each renewal is put off by a pause that is just too short for the device to revert, and a session is always waiting.
/// Every step of the fleet checks the second promise.
fn pause_a_lost_site_now_and_then(stops_wall_clock: bool) {
    for (revert_s, pause_s, run_s) in [(30, 5, 24), (4, 1, 2)] {
        let mut fleet = with_a_lonely_site(revert_s);
        fleet.machines[2].is_cut = true;
        let (began, mut held_s, mut published_s) = (fleet.now(), 0, 0);
        while fleet.statuses(1).iter().any(|it| (it.session, it.phase) != (Session(3), Phase::Applied)) {
            fleet.pause(2, pause_s);
            fleet.machines[2].wall_lag_s += if stops_wall_clock { pause_s as f64 } else { 0.0 };
            fleet.run_for(run_s);
            let past_s = (fleet.now() - began).as_secs();
            assert!(past_s < 600, "{revert_s}");
            held_s = if fleet.held([2]) == [Some(2)] { past_s } else { held_s };
            if past_s >= 460 && std::mem::replace(&mut published_s, past_s) == 0 {
                fleet.publish(3, fleet.wall());
            }
        }
        assert!(held_s > 340 && fleet.held([2]) == [None], "{revert_s}: {held_s}");
    }
}

#[test]
fn pauses_do_not_lengthen_a_holdover_beyond_the_successor_s_wait() {
    pause_a_lost_site_now_and_then(false);
}

#[test]
fn nor_do_pauses_that_no_clock_shows() {
    pause_a_lost_site_now_and_then(true);
}

/// Long pauses, of which any may let the device revert. Twenty of them outlast the successor's wait.
#[test]
fn nor_do_a_few_long_ones() {
    for (phase_s, pauses) in [(0, 6), (1, 6), (2, 6), (0, 20)] {
        let mut fleet = with_a_lonely_site(30);
        fleet.run_for(4 * phase_s);
        fleet.machines[2].is_cut = true;
        for _ in 0..pauses {
            fleet.pause(2, 12);
            fleet.machines[2].wall_lag_s += 12.0;
            fleet.run_for(12);
        }
        fleet.run_for(500 - 24 * pauses);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_pause_of_less_than_the_revert_time_drops_the_setpoints_of_a_holdover() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    for _ in 0..6 {
        fleet.pause(2, 12);
        fleet.run_for(12);
    }
    assert_eq!(fleet.held([2]), [Some(1)], "the setpoints are kept");
}

#[test]
#[should_panic(expected = "the setpoints are kept with a timer of 4 s")]
fn known_issue_a_short_revert_timer_ends_a_holdover_early() {
    for revert_s in [30, 4] {
        let mut fleet = with_a_lonely_site(revert_s);
        cut_all(&mut fleet, true);
        fleet.run_for(355);
        assert_eq!(fleet.held(0..5), [Some(2)], "the setpoints are kept with a timer of {revert_s} s");
    }
}

#[test]
#[should_panic(expected = "the setpoints are kept")]
fn known_issue_a_long_revert_timer_can_end_a_holdover_early() {
    for seconds in (0..60).step_by(4) {
        let mut fleet = with_a_lonely_site(240);
        fleet.run_for(seconds);
        cut_all(&mut fleet, true);
        fleet.run_for(355);
        assert_eq!(fleet.held(0..5), [Some(2)], "the setpoints are kept");
    }
}

/// The grants are in the machine's queue as it is paused, and they are the last that it gets.
fn read_a_renewal_after_a_pause(pause_s: u64) -> Fleet {
    let mut fleet = with_a_lonely_site(120);
    while fleet.rig.in_flight(2).is_empty() {
        fleet.step();
    }
    fleet.machines[2].is_paused = true;
    fleet.step();
    fleet.machines[2].is_cut = true;
    fleet.pause(2, pause_s);
    fleet
}

/// The longer pause can let the device revert.
#[test]
fn a_renewal_that_is_read_after_a_pause_does_not_lengthen_a_holdover() {
    for pause_s in [20, 70] {
        let mut fleet = read_a_renewal_after_a_pause(pause_s);
        fleet.run_for(370 - pause_s);
        assert!(fleet.held([2]) == [Some(2)] || pause_s == 70);
        fleet.run_for(250);
        fleet.run_session(3);
        assert_eq!((fleet.held([0, 1, 3, 4]), fleet.held([2])), (vec![Some(3)], vec![None]));
    }
}

#[test]
fn a_reload_of_other_settings_does_not_end_a_holdover() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(15);
    let mut config = fleet.config(2, true);
    config.settings.link_rate_bit_s = Some(3_000_000);
    config.settings.devices.as_mut().unwrap().revert = Duration::from_secs(40);
    config.buses.iter_mut().for_each(|bus| bus.site.v_max_pu += 0.001);
    fleet.reload(2, config);
    fleet.run_for(330);
    assert_eq!(fleet.held(0..5), [Some(1)]);
    fleet.run_for(70);
    assert_eq!(fleet.held(0..5), [None], "nor does it prolong it");
}

#[test]
fn a_host_without_a_majority_shows_each_of_several_close_sessions_in_doubt() {
    let mut fleet = with_standbys();
    cut_all(&mut fleet, true);
    fleet.run_for(12);
    let mut shown = Vec::new();
    for session in 2..=4 {
        fleet.publish(session, fleet.wall());
        fleet.run_for(45);
        shown.extend(fleet.statuses(2).into_iter().map(|status| (status.session.0, status.phase)));
        assert!(fleet.statuses(2).iter().all(|status| status.forecast.0 == session), "it has the newest");
    }
    assert_eq!(shown, [(2, Phase::InDoubt), (3, Phase::InDoubt)]);
}

/// Five machines with standbys have applied session 1. The middle one has buses 2 and 3, and alone reaches the `lonely` ones.
/// It is cut off and taken over. All others then get the bundles after a `change`, and it is heard again.
fn hear_a_successor_after(change: impl Fn(Case) -> Case, lonely: Range<usize>) -> Fleet {
    let mut fleet = Fleet::new(chains(&[6]), &[0, 1, 2, 2, 3, 4], true);
    fleet.run_session(1);
    [0, 1, 3, 4].into_iter().for_each(|other| fleet.machines[other].missed_buses.extend(lonely.clone()));
    fleet.machines[2].is_cut = true;
    fleet.run_for(30);
    for other in [0, 1, 3, 4] {
        fleet.reload(other, fleet.changed_config(&[change(fleet.case.clone())], other, true));
    }
    fleet.run_for(10);
    fleet.machines[2].is_cut = false;
    fleet.run_for(100);
    fleet
}

#[test]
fn a_successor_s_newer_bundle_ends_no_holdover_of_a_device_that_it_leaves_as_it_was() {
    let raise = |spec: &mut BusSpec| spec.v_max_pu += if spec.bus == BusId(3) { 0.001 } else { 0.0 };
    assert_eq!(hear_a_successor_after(|case| case.with_each_bus(raise), 2..3).held([2]), [Some(1)]);
}

#[test]
fn a_device_that_the_successor_has_switched_out_is_not_held_over() {
    let fleet = hear_a_successor_after(|case| case.without_supply_at((3..6).map(BusId).collect()), 2..4);
    assert_eq!(fleet.held([3]), [None]);
}

#[test]
fn nor_is_one_whose_bus_it_has_rewired() {
    let rewire = |spec: &mut BusSpec| {
        spec.feed.iter_mut().filter(|_| spec.bus == BusId(2)).for_each(|(parent, _)| *parent = BusId(0))
    };
    assert_eq!(hear_a_successor_after(|case| case.with_each_bus(rewire), 2..3).held([2]), [None]);
}

#[test]
fn a_change_at_one_bus_ends_no_holdover_at_another() {
    let rewire = |spec: &mut BusSpec| {
        spec.feed.iter_mut().filter(|_| spec.bus == BusId(2)).for_each(|(parent, _)| *parent = BusId(0))
    };
    let fleet = hear_a_successor_after(|case| case.with_each_bus(rewire), 2..4);
    assert_eq!((fleet.held([2]), fleet.held([3])), (vec![None], vec![Some(1)]));
}
