//! Two incarnations of one bus.

use crate::feeder::{BUSES, Feeder};
use feederwide_controller::{EventKind, Phase};
use feederwide_model::Session;

#[test]
fn a_displaced_controller_reports_nothing_but_saves_its_forecasts() {
    let mut feeder = Feeder::after(1);
    let former = feeder.buses[2].controller.clone();
    feeder.restart(2);
    feeder.run(1.0);
    feeder.buses[2].controller = former;
    feeder.run(25.0);

    feeder.buses[2].events.clear();
    feeder.offer(2, 0..BUSES);
    feeder.run(70.0);
    let (bus, status) = (&feeder.buses[2], feeder.buses[2].controller.status(feeder.now));
    assert_eq!((status.phase, status.applied, &bus.events[..]), (Phase::Displaced, None, &[][..]));
    assert_eq!(bus.controller.saved_session(), Session(2));
    assert!(bus.controller.rival().is_some_and(|rival| rival.is_silent));
}

#[test]
fn a_copy_that_knows_of_another_shows_no_failure_until_it_is_confirmed_past_the_deadline() {
    let mut feeder = Feeder::after(1);
    feeder.offer(2, 0..BUSES - 1);
    feeder.run(55.0);
    feeder.buses[2].controller.set_sole_until(feeder.now);
    feeder.run(15.0);
    let has_failed = |feeder: &Feeder, bus: usize| {
        let is_shown = feeder.buses[bus].controller.status(feeder.now).phase == Phase::Failed;
        (is_shown, feeder.reported(bus, EventKind::Failed, 2).is_some())
    };
    assert_eq!([1, 2].map(|bus| has_failed(&feeder, bus)), [(true, true), (false, false)]);

    feeder.buses[2].controller.set_sole_until(feeder.now);
    feeder.run(0.1);
    assert_eq!(has_failed(&feeder, 2), (true, true));
}
