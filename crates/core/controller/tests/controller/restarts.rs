//! The fourth promise: a restarted bus resumes from what it saved, and injects nothing stale or reset.

use crate::feeder::{BUSES, Feeder, boot, port};
use feederwide_controller::{Estimate, EventKind, Phase, Slot};
use feederwide_model::Session;

#[test]
fn a_restarted_bus_resumes_from_its_saved_iterate_and_session() {
    let mut feeder = Feeder::after(2);
    let before = feeder.buses[3].controller.iterate().1.clone();
    feeder.restart(3);
    let (session, solver) = feeder.buses[3].controller.iterate();
    assert_eq!((session, solver.setpoints()), (Session(2), before.setpoints()));
    assert_eq!(solver.message(0), before.message(0));
    assert!(before.setpoints()[0].p > 0.01, "a cold iterate would pass too");
    feeder.run(2.0);
    assert!(feeder.is_applying(2));
}

#[test]
fn a_bus_that_begins_to_drive_its_devices_does_not_apply_what_it_had_advised() {
    let mut feeder = Feeder::after(1);
    feeder.buses[3].config.is_advisory = false;
    for _ in 0..2 {
        feeder.restart(3);
        feeder.watch(2.0, |feeder| assert!(feeder.status(3).applied.is_none()));
        assert_eq!(feeder.status(3).phase, Phase::LocalControl);
    }
}

/// Bus 2 comes back with its disk of session 2, and the others with empty ones or with those of session 1.
#[test]
fn a_tree_that_restarts_with_mixed_disks_releases_nothing() {
    for (newest, is_empty) in [(2, true), (2, false), (3, true), (3, false)] {
        let mut feeder = Feeder::after(0);
        let mut disks = Vec::new();
        for session in 1..=newest {
            assert!(feeder.commits(session));
            disks.push(Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone())));
        }
        for (index, bus) in feeder.buses.iter_mut().enumerate() {
            bus.disk = disks[usize::from(index == 2)][index].clone();
            bus.disk.retain(|_, _| index == 2 || !is_empty);
            bus.events.clear();
        }
        (0..BUSES).for_each(|bus| feeder.restart(bus));
        feeder.run(70.0);
        assert_eq!(feeder.reporters(EventKind::Release, 2), []);
        assert!(feeder.commits(4));
    }
}

/// The disks of the changeover to session 2 come back at some time after session 3 was issued.
#[test]
fn a_tree_with_old_disks_goes_back_to_no_session_however_soon_the_next_followed() {
    for seconds in [1.0, 10.0, 16.0, 19.0, 21.0, 30.0] {
        let mut feeder = Feeder::after(1);
        feeder.run(230.0);
        feeder.run_session(2, 1.0);
        assert!(feeder.is_applying(2));
        let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
        feeder.run_session(3, seconds);
        assert!(feeder.is_applying(3), "no session is held up by the one before");
        for (bus, disk) in disks.into_iter().enumerate() {
            feeder.buses[bus].disk = disk;
            feeder.restart(bus);
        }
        feeder.run(5.0);
        assert!(feeder.buses.iter().all(|bus| bus.following == Some(Session(3))), "after {seconds} s");
        assert!(feeder.commits(4));
    }
}

/// The tree that commits session 3 has forgotten session 2.
#[test]
fn a_tree_that_loses_its_disks_twice_goes_back_to_no_session() {
    let mut feeder = Feeder::after(1);
    feeder.run(230.0);
    feeder.run_session(2, 1.0);
    assert!(feeder.is_applying(2));
    let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
    (0..disks.len()).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(2.0);
    feeder.run_session(3, 8.0);
    assert!(feeder.is_applying(3));
    for (bus, disk) in disks.into_iter().enumerate() {
        feeder.buses[bus].disk = disk;
        feeder.restart(bus);
    }
    feeder.run(5.0);
    assert!(feeder.buses.iter().all(|bus| bus.following == Some(Session(3))), "it has gone back");
}

/// Hosts without a clock of their own start at some time in the past, and are put right later.
#[test]
fn a_tree_with_old_disks_and_clocks_that_are_behind_goes_back_to_no_session() {
    for behind_s in [3600.0, 1e9] {
        let mut feeder = Feeder::after(1);
        feeder.run(300.0);
        feeder.run_session(2, 300.0);
        let disks = Vec::from_iter(feeder.buses.iter().map(|bus| bus.disk.clone()));
        assert!(feeder.commits(3));
        for (bus, disk) in disks.into_iter().enumerate() {
            (feeder.buses[bus].disk, feeder.buses[bus].clock.1) = (disk, -behind_s);
            feeder.restart(bus);
        }
        feeder.run(5.0);
        feeder.buses.iter_mut().for_each(|bus| bus.clock.1 = 0.0);
        feeder.run(5.0);
        let applies = feeder.buses[0].events.iter().filter(|event| event.kind == EventKind::Apply);
        assert!(applies.map(|event| event.session).is_sorted(), "it has gone back");
        assert!(feeder.commits(4));
    }
}

/// Bus 1 holds the demand of everything beyond it. Three blank buses must never make that jump.
#[test]
fn adjacent_buses_that_lost_their_disks_say_nothing_reset() {
    let mut feeder = Feeder::after(2);
    let settled = feeder.buses[2].controller.iterate().1.clone();
    for bus in 2..5 {
        feeder.restart_with_empty_disk(bus);
    }
    feeder.offer(2, 2..5);
    feeder.buses[5].muted = true;
    feeder.watch(5.0, |feeder| assert_eq!(feeder.buses[2].controller.said(port(2, 1)), None));

    feeder.buses[5].muted = false;
    let load_seen = |feeder: &Feeder| match feeder.buses[1].controller.iterate().1.estimate() {
        Estimate::Balanced(estimate) => estimate.inflow.p,
        Estimate::Unbalanced(_) => unreachable!("this feeder is balanced"),
    };
    let before = load_seen(&feeder);
    feeder.watch(10.0, |feeder| assert!((load_seen(feeder) / before - 1.0).abs() < 0.1));
    let (_, said) = feeder.buses[2].controller.said(port(2, 1)).unwrap();
    assert!(settled.news(port(2, 1), said) < 30.0);
}

#[test]
fn a_bus_with_an_old_disk_is_not_heard_until_it_has_the_current_forecast() {
    let mut feeder = Feeder::after(1);
    let old_disk = feeder.buses[3].disk.clone();
    for session in 2..=4 {
        feeder.run_session(session, 70.0);
    }
    let heard = |feeder: &Feeder| {
        [2, 4].map(|bus| {
            feeder.buses[bus].controller.heard(port(bus, 3)).map(|(session, heard)| (session, heard.clone()))
        })
    };
    let before = heard(&feeder);
    feeder.buses[3].disk = old_disk;
    feeder.restart(3);
    feeder.watch(20.0, |feeder| assert_eq!(heard(feeder), before));

    assert!(feeder.commits(5));
}

#[test]
fn a_damaged_or_misplaced_record_is_counted_and_left_out() {
    let mut feeder = Feeder::after(1);
    feeder.buses[3].disk.remove(&feederwide_controller::Slot::Forecasts);
    let disk = &feeder.buses[3].disk;
    let status = |bus, disk| boot(bus, &disk, 1, feeder.now).status(feeder.now);
    assert_eq!((status(3, disk.clone()).corrupt_records, status(3, disk.clone()).forecast), (0, Session(1)));
    assert_eq!(status(2, disk.clone()).corrupt_records as usize, disk.len());
    for (slot, record) in disk {
        let flipped = (0..record.len()).map(|at| [&record[..at], &[!record[at]], &record[at + 1..]].concat());
        let torn = (0..record.len()).map(|length| record[..length].to_vec());
        let misplaced = disk.values().filter(|other| *other != record).cloned();
        for damaged in flipped.chain(torn).chain(misplaced) {
            let status = status(3, [(*slot, damaged)].into());
            assert_eq!((status.corrupt_records, status.session), (1, Session(0)));
        }
    }
    assert!(disk.contains_key(&Slot::Iterate) && disk.len() > 2);
}

#[test]
fn a_stalled_disk_holds_back_the_vote_and_piles_up_no_saves() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].stalled = Some(Vec::new());
    for session in 2..20 {
        feeder.run_session(session, 61.0);
        assert!(feeder.reported(5, EventKind::Converged, session).is_none());
        assert!(feeder.reported(0, EventKind::Failed, session).is_some());
    }
    assert_eq!(feeder.buses[5].stalled.as_ref().unwrap().len(), 2);
}

/// Bus 4 is not heard, so session 2 fails. Bus 3 restarts in it beside bus 2, which stays up, and gets the forecast again.
#[test]
fn a_bus_without_its_disk_reports_an_earlier_session_while_a_neighbour_is_down() {
    for is_lost in [false, true] {
        let mut feeder = Feeder::after(1);
        feeder.buses[4].muted = true;
        feeder.run_session(2, 5.0);
        if is_lost {
            feeder.buses[3].disk.clear();
        }
        feeder.restart(3);
        feeder.run(1.0);
        feeder.offer(2, [3]);
        feeder.run(55.0);
        let status = feeder.status(3);
        assert_eq!(status.phase, Phase::Failed);
        assert!(status.is_joining);
        feeder.run(5.0);
        assert!(feeder.reported(2, EventKind::Failed, 2).is_some());
        assert!(feeder.reported(3, EventKind::Failed, 2).is_some(), "with a lost disk: {is_lost}");
    }
}

/// Bus 5 restarts cut off from bus 4, and is the only one to get the forecast.
fn is_logged_by_a_joining_bus(loses_its_disk: bool) -> bool {
    let mut feeder = Feeder::after(1);
    (feeder.buses[5].muted, feeder.buses[5].deaf_to) = (true, Some(4));
    feeder.restart(5);
    feeder.run(5.0);
    feeder.offer(2, [5]);
    feeder.run(30.0);
    if loses_its_disk {
        feeder.restart_with_empty_disk(5);
    }
    (feeder.buses[5].muted, feeder.buses[5].deaf_to) = (false, None);
    feeder.run(130.0);
    [EventKind::Failed, EventKind::InDoubt].iter().any(|&kind| !feeder.reporters(kind, 2).is_empty())
}

#[test]
#[should_panic(expected = "the session is in no log")]
fn known_issue_a_joining_bus_that_loses_its_disk_leaves_a_session_unreported() {
    assert!(is_logged_by_a_joining_bus(false));
    assert!(is_logged_by_a_joining_bus(true), "the session is in no log");
}

/// A standby hands a shard back only when it is settled, and successors everywhere could report nothing but doubt.
#[test]
fn a_bus_is_not_settled_until_it_has_reported_a_failure() {
    let mut feeder = Feeder::after(1);
    feeder.offer_to_all_but(2, 5);
    feeder.run(55.0);
    assert_ne!(feeder.status(0).phase, Phase::Failed, "it knows by now, but waits for the deadline");
    assert!(!feeder.buses[0].controller.is_settled(feeder.now));
    feeder.run(6.0);
    assert_eq!(feeder.status(0).phase, Phase::Failed);
    assert!(
        feeder.reported(0, EventKind::Failed, 2).is_some()
            && feeder.buses[0].controller.is_settled(feeder.now)
    );
}
