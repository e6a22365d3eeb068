//! Jumps in the session numbers: which are believed, and how one is undone.

use crate::feeder::{BUSES, Feeder, forecast};
use feederwide_controller::{Cause, ForecastError};
use feederwide_model::{Forecast, Session};
use std::time::Duration;

const HUGE: u32 = 3_000_000_000;

fn numbered(session: u32) -> Forecast {
    Forecast { session: Session(session), ..forecast(2) }
}

fn is_refused(feeder: &mut Feeder, bus: usize, session: u32) -> bool {
    matches!(feeder.give(bus, numbered(session)), Err(ForecastError::Implausible { .. }))
}

fn commits(feeder: &mut Feeder, session: u32) -> bool {
    (0..BUSES).for_each(|bus| feeder.give(bus, numbered(session)).unwrap());
    feeder.run(5.0);
    feeder.is_applying(session)
}

fn restart_with_limit(feeder: &mut Feeder, buses: impl IntoIterator<Item = usize>, limit: Option<u32>) {
    for bus in buses {
        feeder.buses[bus].config.session_limit = limit.map(Session);
        feeder.restart(bus);
        feeder.run(1.0);
    }
}

#[test]
fn a_jump_from_a_client_is_refused_even_by_a_bus_that_has_lost_its_disk() {
    let mut feeder = Feeder::after(1);
    feeder.restart_with_empty_disk(4);
    assert!(is_refused(&mut feeder, 4, u32::MAX));
    feeder.run(1.0);
    for (bus, session) in [(2, u32::MAX), (2, 1000), (4, 1000)] {
        assert!(is_refused(&mut feeder, bus, session), "{session} at bus {bus}");
    }
    assert!(feeder.commits(2));
}

#[test]
fn a_jump_from_a_neighbour_is_named_and_does_not_spread() {
    let mut feeder = Feeder::after(1);
    feeder.restart_with_empty_disk(5);
    feeder.give(5, numbered(HUGE)).unwrap();
    feeder.run(61.0);
    assert!((0..5).all(|bus| feeder.status(bus).session == Session(1)));
    assert_eq!(feeder.status(4).cause, Some(Cause::ImplausibleSession));

    restart_with_limit(&mut feeder, [5], Some(1000));
    assert!(feeder.commits(2));
    assert_eq!(feeder.status(4).cause, None);
}

#[test]
fn a_new_tree_may_start_at_a_large_number_and_a_bus_with_an_empty_disk_rejoins_it() {
    let mut feeder = Feeder::after(0);
    assert!(commits(&mut feeder, HUGE));
    feeder.restart_with_empty_disk(3);
    feeder.run(1.0);
    assert!(commits(&mut feeder, HUGE + 1));
}

#[test]
fn a_tree_that_was_off_for_a_month_carries_on_even_where_disks_were_lost() {
    let mut feeder = Feeder::after(1);
    feeder.now = feeder.now + Duration::from_secs(30 * 86_400);
    (0..4).for_each(|bus| feeder.restart(bus));
    (4..BUSES).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(1.0);
    assert!(commits(&mut feeder, 1 + 30 * 288));
}

#[test]
fn a_bus_that_has_fallen_far_behind_believes_a_client_that_agrees_with_its_neighbour() {
    let mut feeder = Feeder::after(1);
    let old_disk = feeder.buses[5].disk.clone();
    restart_with_limit(&mut feeder, 0..BUSES, Some(HUGE));
    assert!(commits(&mut feeder, 50_000));
    feeder.buses[5].disk = old_disk;
    restart_with_limit(&mut feeder, [5], None);
    assert!(is_refused(&mut feeder, 5, 70_000));
    assert!(commits(&mut feeder, 50_001));
}

#[test]
fn a_limit_takes_a_tree_back_from_a_number_that_it_has_committed_and_can_then_be_removed() {
    let mut feeder = Feeder::after(0);
    assert!(commits(&mut feeder, HUGE));
    restart_with_limit(&mut feeder, [3, 0, 5, 1, 4, 2], Some(1000));
    feeder.offer(1, 0..BUSES);
    restart_with_limit(&mut feeder, 0..BUSES, None);
    assert!(feeder.commits(2));
    assert!((0..BUSES).all(|bus| feeder.status(bus).corrupt_records == 0));
}
