//! Two incarnations of one bus.

use crate::feeder::{BUSES, Feeder};
use feederwide_controller::{EventKind, Phase};

#[test]
fn a_displaced_controller_reports_nothing() {
    let mut feeder = Feeder::after(1);
    let former = feeder.buses[2].controller.clone();
    feeder.restart(2);
    feeder.run(1.0);
    feeder.buses[2].controller = former;
    feeder.run(25.0);

    feeder.buses[2].events.clear();
    feeder.run_session(2, 70.0);
    assert_eq!(feeder.buses[2].events, []);
    assert!(feeder.buses[2].controller.rival().is_some());
}

#[test]
fn a_copy_that_knows_of_another_shows_no_failure_until_it_is_confirmed_past_the_deadline() {
    let mut feeder = Feeder::after(1);
    feeder.buses[2].controller.set_sole_until(Some(feeder.now));
    [1, 3].into_iter().for_each(|neighbour| feeder.buses[neighbour].muted = true);
    feeder.run_session(2, 70.0);
    let has_failed = |feeder: &Feeder, bus: usize| {
        let is_shown = feeder.status(bus).phase == Phase::Failed;
        (is_shown, feeder.reported(bus, EventKind::Failed, 2).is_some())
    };
    assert_eq!([0, 2].map(|bus| has_failed(&feeder, bus)), [(true, true), (false, false)]);
    assert!(feeder.reported(2, EventKind::InDoubt, 2).is_some());

    feeder.buses[2].controller.set_sole_until(Some(feeder.now));
    feeder.run(0.1);
    assert_eq!(has_failed(&feeder, 2), (true, true));
}

/// Buses 1 to 3 share a host, so bus 2 has no neighbour that saw its former copy vote.
#[test]
fn a_new_copy_does_not_call_a_session_failed_that_the_former_applied_after_its_boot() {
    let mut feeder = Feeder::after(1);
    let formers =
        [1, 2, 3].map(|bus| (bus, feeder.buses[bus].controller.clone(), feeder.buses[bus].disk.clone()));
    let mut copies = formers.map(|(bus, former, disk)| {
        feeder.restart(bus);
        (bus, std::mem::replace(&mut feeder.buses[bus].controller, former), disk)
    });
    feeder.run(5.0);
    for session in [2, 3] {
        feeder.offer(session, 0..BUSES);
        for (bus, copy, _) in &mut copies {
            let record = feeder.buses[*bus].forecasts().iter().next().cloned().unwrap();
            copy.on_forecast(feeder.now, record).unwrap();
        }
        feeder.run(5.0);
        assert!(feeder.is_applying(session));
    }
    for (bus, mut copy, disk) in copies {
        copy.set_sole_until(Some(feeder.now));
        (feeder.buses[bus].controller, feeder.buses[bus].disk) = (copy, disk);
    }
    feeder.run(70.0);
    assert!(feeder.reporters(EventKind::Failed, 2).is_empty());
}

/// Buses 1 to 4 share a host, so the centre's giving up says nothing of the other copy.
#[test]
fn buses_that_are_cut_off_together_do_not_vouch_for_each_other() {
    let mut feeder = Feeder::after(1);
    feeder.buses[1..5].iter_mut().for_each(|bus| bus.controller.set_sole_until(Some(feeder.now)));
    [0, 5].into_iter().for_each(|neighbour| feeder.buses[neighbour].muted = true);
    feeder.run_session(2, 70.0);
    for bus in 1..5 {
        assert!(feeder.reported(bus, EventKind::InDoubt, 2).is_some());
        assert!(feeder.reported(bus, EventKind::Failed, 2).is_none());
    }
}
