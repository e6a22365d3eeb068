//! A bus speeds up only while it knows its links to be fast.

use crate::feeder::{BUSES, Feeder};
use feederwide_controller::EventKind;
use std::time::Duration;

fn time_scales(feeder: &Feeder) -> Vec<u32> {
    feeder.buses.iter().map(|bus| bus.controller.time_scale()).collect()
}

#[test]
fn the_neighbour_of_a_silent_bus_goes_back_to_the_usual_time_scale() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].muted = true;
    feeder.offer(2, 0..BUSES);
    feeder.run(2.0);
    assert_eq!(time_scales(&feeder)[..5], [16; 5]);
    feeder.offer(3, 0..BUSES);
    feeder.run(0.5);
    assert_eq!(time_scales(&feeder)[..5], [16, 16, 16, 16, 1]);
}

/// The minimum delays take minutes to notice, so this rests on the ages of the iterates.
#[test]
fn links_that_turn_slow_slow_the_time_scale_within_the_session() {
    let mut feeder = Feeder::after(1);
    feeder.tick = Duration::from_millis(60);
    let mut seen = Vec::new();
    for session in 2..=3 {
        feeder.offer(session, 0..BUSES);
        feeder.watch(1.0, |feeder| {
            if feeder.reported(2, EventKind::Release, session).is_none() {
                seen.push(feeder.buses[2].controller.time_scale());
            }
        });
    }
    assert_eq!((seen.first(), seen.last()), (Some(&16), Some(&1)));
}
