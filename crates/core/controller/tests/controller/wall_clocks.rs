//! One host whose wall clock is wrong. It runs four of the six buses, the centre among them.

use crate::feeder::{BUSES, Feeder, forecast, wall_clock};
use feederwide_controller::{EventKind, ForecastError, ForecastKind};
use feederwide_model::{Session, SessionId};
use std::ops::Range;

const ERRORS_S: [f64; 4] = [55.0, -55.0, 3e7, -3e7];

fn with_wrong_clock(sessions: u32, ahead_s: f64) -> Feeder {
    let mut feeder = Feeder::after(sessions);
    feeder.buses[1..5].iter_mut().for_each(|bus| bus.clock = ("large".into(), ahead_s));
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder
}

#[test]
fn it_fails_no_session_and_is_shown() {
    for ahead_s in ERRORS_S {
        // The first forecast comes before any bus has heard of another clock.
        let mut feeder = with_wrong_clock(0, ahead_s);
        assert!(feeder.commits(1), "{ahead_s}");
        feeder.run(295.0);
        assert!(feeder.commits(2), "{ahead_s}");
        let errors_s = [0, 2].map(|bus| feeder.status(bus).clock_error_s.unwrap().round());
        assert_eq!(errors_s, [0.0, ahead_s]);
    }
}

#[test]
fn it_fails_no_session_when_it_is_stepped_just_before_the_forecast() {
    let mut feeder = with_wrong_clock(1, 0.0);
    for (session, ahead_s) in (2..).zip(ERRORS_S) {
        feeder.run(100.0);
        feeder.buses[1..5].iter_mut().for_each(|bus| bus.clock.1 = ahead_s);
        assert!(feeder.commits(session), "{ahead_s}");
    }
}

#[test]
fn a_host_that_is_cut_off_reports_a_timely_forecast_although_its_clock_has_been_set_back() {
    let mut feeder = Feeder::after(1);
    (feeder.buses[4].deaf_to, feeder.buses[5].deaf_to) = (Some(5), Some(4));
    // Nothing runs meanwhile, so the step looks like a leap of the monotonic clock.
    feeder.now = feeder.now + std::time::Duration::from_secs(23);
    feeder.buses[5].clock.1 = -20.0;
    feeder.run(3.0);
    assert_eq!(feeder.give(5, forecast(2)), Ok(()));
    feeder.run(62.0);
    assert!(feeder.reported(5, EventKind::Failed, 2).is_some());
}

#[test]
fn a_forecast_that_reaches_every_bus_late_does_not_restart_the_deadline() {
    for ahead_s in ERRORS_S {
        let mut feeder = with_wrong_clock(1, ahead_s);
        feeder.run(1.0);
        feeder.issue(Session(2));
        feeder.run(55.0);
        assert!(!feeder.commits(2), "{ahead_s}");
        feeder.run(1.0);
        assert!((0..BUSES).all(|bus| feeder.reported(bus, EventKind::Failed, 2).is_some()), "{ahead_s}");
    }
}

#[test]
fn a_tree_that_has_lost_every_disk_neither_commits_an_old_session_again_nor_disowns_it() {
    for (ahead_s, wait_s) in ERRORS_S.into_iter().flat_map(|ahead_s| [(ahead_s, 0.0), (ahead_s, 1.0)]) {
        let mut feeder = with_wrong_clock(0, ahead_s);
        assert!(feeder.commits(1));
        (0..BUSES).for_each(|bus| feeder.restart_with_empty_disk(bus));
        feeder.buses.iter_mut().for_each(|bus| bus.events.clear());
        feeder.run(wait_s);
        feeder.run_session(1, 70.0);
        for kind in [EventKind::Converged, EventKind::Failed] {
            assert!(feeder.reporters(kind, 1).is_empty(), "{ahead_s}: {kind:?}");
        }
        assert!(feeder.commits(2), "{ahead_s}");
    }
}

/// The disks are lost 5 s after the issue, and the forecast is repeated with its time of issue.
#[test]
#[should_panic(expected = "committed again with clocks that are 8 s behind")]
fn known_issue_a_tree_that_loses_every_disk_as_its_clocks_go_back_commits_a_session_again() {
    for behind_s in [0.0, 8.0] {
        let mut feeder = Feeder::after(0);
        assert!(feeder.commits(1));
        for bus in 0..BUSES {
            feeder.buses[bus].clock.1 = -behind_s;
            feeder.buses[bus].events.clear();
            feeder.restart_with_empty_disk(bus);
        }
        feeder.run(1.0);
        feeder.run_session(1, 70.0);
        let deciders = feeder.reporters(EventKind::Decide, 1);
        assert_eq!(deciders, [], "committed again with clocks that are {behind_s} s behind");
    }
}

/// As on machines that have no clock of their own, and are given the time soon after their start.
#[test]
fn a_tree_that_loses_every_disk_commits_no_session_again_once_its_clocks_are_put_right() {
    for behind_s in [8.0, 3e7] {
        let mut feeder = Feeder::after(0);
        assert!(feeder.commits(1));
        for bus in 0..BUSES {
            feeder.buses[bus].clock.1 = -behind_s;
            feeder.buses[bus].events.clear();
            feeder.restart_with_empty_disk(bus);
        }
        feeder.run(5.0);
        feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
        feeder.run(1.0);
        feeder.run_session(1, 70.0);
        for kind in [EventKind::Converged, EventKind::Failed] {
            assert_eq!(feeder.reporters(kind, 1), [], "{behind_s}: {kind:?}");
        }
        assert_eq!(feeder.reporters(EventKind::InDoubt, 1).len(), BUSES);
        assert!(feeder.commits(2));
    }
}

/// Every bus starts with a clock that is `behind_s`, and with a disk from before session 2, or none.
/// The clocks of the buses that are `put_right` are then set, and session 2 is repeated.
fn assert_no_second_commit(feeder: Feeder, has_backup: bool, behind_s: f64, put_right: Range<usize>) {
    assert_no_second_commit_after(feeder, has_backup, behind_s, put_right, |_| {});
}

/// The same, with something done just before the clocks are set.
fn assert_no_second_commit_after(
    mut feeder: Feeder,
    has_backup: bool,
    behind_s: f64,
    put_right: Range<usize>,
    first: fn(&mut Feeder),
) {
    let backups = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    assert!(feeder.commits(2));
    for (bus, disk) in backups.into_iter().enumerate() {
        feeder.buses[bus].clock.1 = -behind_s;
        feeder.buses[bus].disk = if has_backup { disk } else { Default::default() };
        feeder.buses[bus].events.clear();
        feeder.restart(bus);
    }
    feeder.run(5.0);
    first(&mut feeder);
    feeder.buses[put_right.clone()].iter_mut().for_each(|bus| bus.clock.1 = 0.0);
    feeder.run(1.0);
    feeder.run_session(2, 70.0);
    for kind in [EventKind::Converged, EventKind::Failed] {
        assert_eq!(feeder.reporters(kind, 2), [], "{kind:?}: {has_backup}, {behind_s} s, {put_right:?}");
    }
    assert!(feeder.commits(3));
}

#[test]
fn old_disks_and_clocks_that_are_put_right_after_the_start_commit_no_session_again() {
    [8.0, 3e7]
        .into_iter()
        .for_each(|behind_s| assert_no_second_commit(Feeder::after(1), true, behind_s, 0..BUSES));
}

#[test]
fn one_clock_that_stays_behind_when_the_rest_are_put_right_gets_no_session_committed_again() {
    for (has_backup, behind_s) in [(false, 8.0), (false, 3e7), (true, 8.0), (true, 3e7)] {
        assert_no_second_commit(Feeder::after(1), has_backup, behind_s, 1..BUSES);
    }
}

/// Every bus is paused, or is next to one that is.
fn pause_two_buses(feeder: &mut Feeder) {
    feeder.pause(&[1, 4], 2.0);
}

#[test]
fn a_pause_just_as_the_clocks_are_set_gets_no_session_committed_again_with_empty_disks() {
    assert_no_second_commit_after(Feeder::after(1), false, 3e7, 0..BUSES, pause_two_buses);
}

#[test]
fn a_pause_just_as_the_clocks_are_set_gets_no_session_committed_again_with_old_disks() {
    assert_no_second_commit_after(Feeder::after(1), true, 3e7, 0..BUSES, pause_two_buses);
}

/// The pause accounts for only a part of what the time has gained.
#[test]
fn a_long_pause_just_as_the_clocks_are_set_gets_no_session_committed_again() {
    for (has_backup, behind_s) in [(false, 8.0), (false, 30.0), (true, 8.0), (true, 30.0)] {
        let pause = |feeder: &mut Feeder| feeder.pause(&[1, 4], 20.0);
        assert_no_second_commit_after(Feeder::after(1), has_backup, behind_s, 0..BUSES, pause);
    }
}

/// Bus 1's monotonic clock can leap by 20 s.
fn ready_to_leap() -> Feeder {
    let mut feeder = Feeder::after(1);
    feeder.pause(&[1], 20.0);
    feeder.run(10.0);
    feeder
}

/// To its neighbours that looks like a pause of their own, which is just as long as the time has gone forward.
#[test]
fn a_leap_just_before_the_clocks_are_set_gets_no_session_committed_again() {
    for has_backup in [false, true] {
        assert_no_second_commit_after(ready_to_leap(), has_backup, 20.0, 0..BUSES, |feeder| {
            feeder.leap(&[1]);
            feeder.run(0.001);
        });
    }
}

#[test]
#[should_panic(expected = "Converged: false")]
fn known_issue_a_wall_clock_that_is_put_right_by_a_leap_gets_a_session_committed_again() {
    assert_no_second_commit_after(ready_to_leap(), false, 20.0, 0..BUSES, |feeder| feeder.leap(&[1]));
}

/// Bus 1 restarts when this many clocks have been put right. The fourth makes a majority of any five.
#[test]
fn a_restart_after_the_clocks_are_put_right_gets_no_lost_commit_reported_as_failed() {
    for (right, wait_s) in [(BUSES, 4.0), (BUSES, 0.0), (4, 4.0), (4, 0.0), (3, 0.0), (2, 0.0)] {
        let mut feeder = ready_to_leap();
        assert!(feeder.commits(2));
        for bus in 0..BUSES {
            feeder.buses[bus].clock.1 = -20.0;
            feeder.restart_with_empty_disk(bus);
        }
        feeder.run(5.0);
        feeder.buses[..right].iter_mut().for_each(|bus| bus.clock.1 = 0.0);
        feeder.run(wait_s);
        feeder.restart(1);
        feeder.run(1.0);
        feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
        feeder.run(1.0);
        feeder.run_session(2, 70.0);
        assert_eq!(feeder.reporters(EventKind::Failed, 2), [], "{right} clocks, {wait_s} s");
        assert_eq!(feeder.reporters(EventKind::InDoubt, 2).len(), BUSES);
        assert!(feeder.commits(3));
    }
}

/// Neither host ever sees its own clock go forward.
#[test]
#[should_panic(expected = "a commit is reported as failed")]
fn known_issue_two_hosts_that_restart_with_their_clocks_put_right_fail_a_lost_commit() {
    let mut feeder = Feeder::after(1);
    assert!(feeder.commits(2));
    for (hosts, ahead_s) in [(0..2, -20.0), (0..1, 0.0), (1..2, 0.0)] {
        for bus in 3 * hosts.start..3 * hosts.end {
            feeder.buses[bus].clock = ((bus / 3).to_string(), ahead_s);
            feeder.restart_with_empty_disk(bus);
        }
        feeder.run(4.0);
    }
    feeder.run_session(2, 70.0);
    assert!(feeder.reporters(EventKind::Failed, 2).is_empty(), "a commit is reported as failed");
}

#[test]
#[should_panic(expected = "Converged: false")]
fn known_issue_one_of_two_clocks_that_stays_behind_gets_a_session_committed_again() {
    let mut feeder = Feeder::after(1);
    (0..BUSES).for_each(|bus| feeder.buses[bus].clock.0 = (bus / 3).to_string());
    assert_no_second_commit(feeder, false, 8.0, 3..BUSES);
}

#[test]
fn a_forecast_from_the_future_is_refused_even_just_after_a_boot_and_is_not_taken_when_its_time_comes() {
    for (number, restarted) in [(2, 0..0), (2, 5..6), (14, 0..BUSES)] {
        let mut feeder = Feeder::after(1);
        restarted.clone().for_each(|bus| feeder.restart(bus));
        let soon = wall_clock(feeder.now, 40.0);
        for bus in 0..BUSES {
            let refusal = feeder.give_issued(bus, ForecastKind::Real, forecast(number), soon);
            match refusal {
                Err(ForecastError::SeemsEarly(_)) => assert!(restarted.contains(&bus)),
                refusal => assert!(matches!(refusal, Err(ForecastError::FromTheFuture(_)))),
            }
        }
        feeder.run(5.0);
        assert!(feeder.commits(3));
        feeder.run(25.0);
        assert!(feeder.commits(4));
        feeder.run(70.0);
        assert!(feeder.is_applying(4) && feeder.reporters(EventKind::Forecast, number).is_empty());
    }
}

#[test]
fn a_clock_that_is_far_ahead_vouches_for_no_forecast_from_the_future() {
    let mut feeder = with_wrong_clock(1, 86_400.0);
    feeder.give_issued(2, ForecastKind::Real, forecast(14), wall_clock(feeder.now, 3600.0)).unwrap();
    feeder.run(5.0);
    assert!((0..BUSES).all(|bus| feeder.status(bus).session == Session(1)));
    assert!(feeder.commits(2));
}

#[test]
fn the_later_of_two_clocks_vouches_for_no_forecast_that_it_finds_old() {
    let mut feeder = with_wrong_clock(1, 86_400.0);
    [0, 5].into_iter().for_each(|bus| feeder.buses[bus].clock.0 = "small".into());
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(5.0);
    for bus in 0..BUSES {
        let refusal =
            feeder.give_issued(bus, ForecastKind::Real, forecast(14), wall_clock(feeder.now, 3600.0));
        assert!(matches!(refusal, Err(ForecastError::SeemsEarly(_))));
    }
    feeder.offer(2, 0..BUSES);
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
    feeder.run(4000.0);
    assert!((0..BUSES).all(|bus| feeder.status(bus).session == Session(2)));
}

#[test]
fn no_solver_gets_an_iterate_of_a_session_that_only_its_time_of_issue_puts_later() {
    let mut feeder = Feeder::after(1);
    feeder.give_issued(5, ForecastKind::Real, forecast(2), wall_clock(feeder.now, 8.0)).unwrap();
    feeder.offer(3, 0..5);
    feeder.watch(5.0, |feeder| {
        let heard = feeder.buses[4].controller.heard(1);
        assert!(heard.is_none_or(|(session, _)| session != Session(2)));
    });
}

#[test]
fn a_bus_that_its_own_clock_has_misled_takes_no_neighbour_along_and_finds_out() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].clock.1 = 3600.0;
    feeder.restart(5);
    feeder.give_issued(5, ForecastKind::Real, forecast(14), wall_clock(feeder.now, 3600.0)).unwrap();
    feeder.restart(4);
    feeder.run(70.0);
    assert!((0..5).all(|bus| feeder.status(bus).session == Session(1)));
    assert_eq!(feeder.buses[5].controller.misled_since(), None);
    feeder.offer(2, 0..BUSES);
    assert!(feeder.buses[5].controller.misled_since().is_some());
}

#[test]
fn clocks_that_are_all_behind_make_no_bus_give_up_its_session() {
    let mut feeder = Feeder::after(1);
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = -3e7);
    feeder.run(100.0);
    assert!(matches!(feeder.give(2, forecast(2)), Err(ForecastError::FromTheFuture(_))));
    assert!(feeder.buses.iter().all(|bus| bus.controller.misled_since().is_none()));
}

/// The backups hold session 2, which is dated an hour ahead, and were made this long `after_s` its commit. These `buses` are
/// restored from them just after that false time.
fn restore_from_the_future(after_s: f64, buses: Range<usize>) -> Feeder {
    restore_from_the_future_after(after_s, buses, |_| {})
}

/// The same, with something done `first` at the false time.
fn restore_from_the_future_after(after_s: f64, buses: Range<usize>, first: fn(&mut Feeder)) -> Feeder {
    let mut feeder = Feeder::after(1);
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 3600.0);
    feeder.run(100.0);
    let false_time = wall_clock(feeder.now, 3600.0);
    (0..BUSES).for_each(|bus| feeder.give_issued(bus, ForecastKind::Real, forecast(2), false_time).unwrap());
    feeder.run(after_s);
    assert!(feeder.is_applying(2));
    let backups = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    // As their hosts would, once the clocks are right and a forecast has shown that.
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
    (0..BUSES).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(200.0);
    assert!(feeder.commits(3));
    feeder.run((false_time - wall_clock(feeder.now, 0.0)).as_secs_f64() + 5.0);
    first(&mut feeder);
    for (bus, disk) in backups.into_iter().enumerate().filter(|(bus, _)| buses.contains(bus)) {
        feeder.buses[bus].disk = disk;
        feeder.restart(bus);
    }
    feeder.run(5.0);
    for bus in &feeder.buses {
        let changes =
            bus.events.iter().filter(|event| matches!(event.kind, EventKind::Release | EventKind::Apply));
        assert!(changes.map(|event| event.session).is_sorted(), "it has gone back");
    }
    feeder
}

#[test]
fn a_tree_that_is_restored_from_when_all_clocks_were_ahead_does_not_go_back_at_that_time() {
    let mut feeder = restore_from_the_future(100.0, 0..BUSES);
    feeder.run(60.0);
    assert!(feeder.commits(4));
}

#[test]
fn survivors_refute_a_backup_from_when_all_clocks_were_ahead() {
    let feeder = restore_from_the_future(5.0, 3..BUSES);
    assert!((0..3).all(|bus| feeder.status(bus).session == Session(3)));
    assert!(feeder.buses[3..].iter().any(|bus| bus.controller.misled_since().is_some()));
}

/// The survivor that is asked has voted in a later session, which has failed.
#[test]
fn survivors_refute_a_backup_from_when_all_clocks_were_ahead_after_a_failed_session_too() {
    let feeder = restore_from_the_future_after(5.0, 0..1, |feeder| {
        feeder.offer_to_all_but(4, 5);
        feeder.run(70.0);
    });
    assert!(feeder.buses[0].controller.misled_since().is_some());
}

/// Disks and clocks are then those of a short restart just after a commit.
#[test]
fn backups_from_just_after_a_session_from_the_future_apply_nothing_at_its_time() {
    restore_from_the_future(5.0, 0..BUSES);
}

/// The void is right, and of a session that was dated a year ahead. Its bus has restarted since, so only an echo is left.
fn fall_behind_after_a_void(number: u32) {
    let mut feeder = Feeder::after(1);
    let void = SessionId::new(wall_clock(feeder.now, 3e7), Session(number));
    feeder.buses[0].controller.set_void(void);
    feeder.run(100.0);
    feeder.restart(0);
    feeder.run(100.0);
    assert!(feeder.commits(3));
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = -3600.0);
    feeder.run(100.0);
    assert!(feeder.buses.iter().all(|bus| bus.controller.misled_since().is_none()));
}

#[test]
fn an_old_void_makes_no_bus_give_up_a_later_session_when_all_clocks_are_behind() {
    fall_behind_after_a_void(2);
}

#[test]
fn nor_does_a_void_whose_number_was_mistyped_too() {
    fall_behind_after_a_void(2222);
}

/// All but bus 0 are in session 2, which was dated ahead. Bus 0 has had the next such too, and then the first right one.
#[test]
fn a_void_takes_along_an_earlier_session_from_the_future() {
    let mut feeder = Feeder::after(1);
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 3600.0);
    feeder.run(100.0);
    let issued = wall_clock(feeder.now, 3600.0);
    (0..BUSES).for_each(|bus| feeder.give_issued(bus, ForecastKind::Real, forecast(2), issued).unwrap());
    feeder.run(300.0);
    let void = SessionId::new(wall_clock(feeder.now, 3600.0), Session(3));
    feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
    feeder.run(300.0);
    feeder.restart_with_empty_disk(0);
    feeder.buses[0].controller.set_void(void);
    feeder.offer(4, [0]);
    feeder.run(10.0);
    assert!(feeder.buses[1].controller.misled_since().is_some());
}
