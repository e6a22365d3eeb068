//! No barrier, but a bound on how far a bus runs ahead of a neighbour.

use crate::feeder::{BUSES, Feeder};
use feederwide_controller::{EventKind, STALENESS};

#[test]
fn a_bus_steps_on_without_a_neighbour_only_up_to_the_bound() {
    let mut feeder = Feeder::after(1);
    let setpoint = |feeder: &Feeder| feeder.buses[4].controller.iterate().1.setpoints()[0];
    let moves = |feeder: &mut Feeder, session| {
        let before = setpoint(feeder);
        feeder.offer(session, 0..BUSES);
        feeder.run(0.6 * STALENESS.as_secs_f64());
        setpoint(feeder) != before
    };
    feeder.buses[5].muted = true;
    assert_eq!([2, 3, 4].map(|session| moves(&mut feeder, session)), [true, true, false]);

    feeder.buses[5].muted = false;
    feeder.run(10.0);
    assert!(feeder.is_applying(4));
}

#[test]
fn a_dead_bus_is_named_by_all_the_others() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].muted = true;
    feeder.offer(2, 0..5);
    feeder.run(61.0);
    for bus in 0..5 {
        let failed = feeder.reported(bus, EventKind::Failed, 2).unwrap();
        assert_eq!(failed.reason.as_deref(), Some("bus 5 is down or cut off"));
    }
    assert!(!feeder.buses[4].controller.status(feeder.now).links[1].up);
}
