//! Session numbers that jump, up or down.

use crate::feeder::{BUSES, Feeder, forecast, wall_clock};
use feederwide_controller::{EventKind, ForecastError, ForecastKind, Phase, Slot};
use feederwide_model::{Forecast, Session};
use std::collections::BTreeSet;
use std::time::Duration;

const HUGE: u32 = 3_000_000_000;

fn numbered(session: u32) -> Forecast {
    Forecast { session: Session(session), ..forecast(2) }
}

fn commits(feeder: &mut Feeder, session: u32) -> bool {
    (0..BUSES).for_each(|bus| feeder.give(bus, numbered(session)).unwrap());
    feeder.run(5.0);
    feeder.is_applying(session)
}

/// Offers every bus the rows of another session under this `number`, with the time of day. Says how many take it.
fn takers(feeder: &mut Feeder, number: u32, rows: u32) -> usize {
    let (other, issued) =
        (Forecast { session: Session(number), ..forecast(rows) }, wall_clock(feeder.now, 0.0));
    (0..BUSES)
        .filter(|&bus| feeder.give_issued(bus, ForecastKind::Real, other.clone(), issued).is_ok())
        .count()
}

fn applies(feeder: &Feeder, number: u32) -> usize {
    let events = feeder.buses.iter().flat_map(|bus| &bus.events);
    events.filter(|event| (event.kind, event.session) == (EventKind::Apply, Session(number))).count()
}

#[test]
fn any_number_is_taken_at_once() {
    let mut feeder = Feeder::after(1);
    assert!([1001, 2, u32::MAX].into_iter().all(|number| commits(&mut feeder, number)));
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(1.0);
    assert!(commits(&mut feeder, 1003));
}

#[test]
fn a_number_that_was_one_too_high_does_not_cost_the_next_session() {
    for wait_s in [0.0, 300.0] {
        let mut feeder = Feeder::after(1);
        assert!(feeder.commits(3));
        feeder.run(wait_s);
        assert_eq!(takers(&mut feeder, 3, 4), BUSES);
        feeder.run(70.0);
        assert_eq!(applies(&feeder, 3), 2 * BUSES);
        assert!(feeder.reporters(EventKind::Failed, 3).is_empty());
    }
}

#[test]
fn a_number_with_a_fresh_time_is_refused_until_its_deadline() {
    let mut feeder = Feeder::after(1);
    assert!(feeder.commits(2));
    assert_eq!(takers(&mut feeder, 2, 2), 0);
    feeder.run(56.0);
    assert_eq!(takers(&mut feeder, 2, 2), BUSES);
}

#[test]
fn a_number_with_a_fresh_time_is_refused_also_after_a_later_session() {
    let mut feeder = Feeder::after(1);
    assert!(feeder.commits(2) && feeder.commits(3));
    assert_eq!(takers(&mut feeder, 2, 2), 0);
    feeder.run(51.0);
    assert!(feeder.is_applying(3));
    assert_eq!(takers(&mut feeder, 2, 2), BUSES);
}

#[test]
fn a_number_with_a_fresh_time_is_refused_after_a_later_session_also_by_buses_that_have_restarted() {
    let mut feeder = Feeder::after(1);
    assert!(feeder.commits(2) && feeder.commits(3));
    (0..BUSES).for_each(|bus| feeder.restart(bus));
    feeder.run(1.0);
    assert_eq!(takers(&mut feeder, 2, 2), 0);
    feeder.run(51.0);
    assert_eq!(takers(&mut feeder, 2, 2), BUSES);
}

#[test]
fn a_restarted_bus_refuses_the_number_of_a_session_that_it_ran_on_its_provisional_forecast() {
    let mut feeder = Feeder::after(1);
    let issued = wall_clock(feeder.now, 0.0);
    feeder.give_issued(4, ForecastKind::Provisional, forecast(2), issued).unwrap();
    feeder.offer_to_all_but(2, 4);
    feeder.run(30.0);
    assert!(feeder.is_applying(2));
    feeder.give_issued(4, ForecastKind::Provisional, forecast(3), issued).unwrap();
    assert!(feeder.commits(3));
    feeder.restart(4);
    feeder.run(1.0);
    assert_eq!(takers(&mut feeder, 2, 2), 0);
    feeder.run(130.0);
    assert!(feeder.reporters(EventKind::Failed, 2).is_empty());
}

#[test]
fn a_number_that_has_skipped_one_is_not_free_once_the_client_has_counted_on() {
    let mut feeder = Feeder::after(1);
    feeder.offer(3, 0..BUSES);
    assert!(feeder.commits(4));
    assert_eq!(takers(&mut feeder, 3, 3), 0);
}

#[test]
fn a_bus_with_an_empty_disk_does_not_disown_the_commit_before_the_newest() {
    for bus in 0..BUSES {
        let mut feeder = Feeder::after(1);
        assert!(feeder.commits(2) && feeder.commits(3));
        feeder.restart_with_empty_disk(bus);
        feeder.run(1.0);
        assert_eq!(takers(&mut feeder, 2, 2), 1);
        feeder.run(130.0);
        assert!(feeder.reporters(EventKind::Failed, 2).is_empty(), "it is disowned by bus {bus}");
        assert_eq!(feeder.reporters(EventKind::InDoubt, 2), [bus]);
        assert!(feeder.commits(4));
    }
}

#[test]
fn a_bus_with_an_empty_disk_that_takes_a_fresh_time_neither_disowns_the_commit_nor_repeats_it() {
    for bus in 0..BUSES {
        let mut feeder = Feeder::after(1);
        assert!(feeder.commits(2));
        feeder.restart_with_empty_disk(bus);
        assert_eq!(takers(&mut feeder, 2, 2), 1);
        feeder
            .watch(130.0, |feeder| assert!((0..BUSES).all(|bus| feeder.status(bus).phase != Phase::Failed)));
        assert!(
            feeder.reporters(EventKind::Failed, 2).is_empty() && applies(&feeder, 2) == BUSES,
            "bus {bus}"
        );
        assert_eq!(feeder.reporters(EventKind::InDoubt, 2), [bus]);
        assert!(feeder.commits(3));
    }
}

/// Bus 4 restarts, and gets a second time of issue. Bus 5 has voted for the first, but bus 3 is a survivor that has not.
#[test]
fn a_namesake_that_cannot_be_committed_leaves_a_restarted_bus_in_no_doubt() {
    let mut feeder = Feeder::after(1);
    feeder.offer(2, [5]);
    feeder.run(1.0);
    assert_eq!(feeder.reporters(EventKind::Converged, 2), [5]);
    feeder.restart_with_empty_disk(4);
    feeder.give_issued(4, ForecastKind::Real, forecast(2), wall_clock(feeder.now, 0.0)).unwrap();
    feeder.run(70.0);
    assert!(feeder.reported(4, EventKind::InDoubt, 2).is_none(), "it has not voted");
    assert!(feeder.reported(4, EventKind::Failed, 2).is_some());
}

#[test]
fn a_forecast_with_too_old_a_time_is_not_reported_as_failed_under_a_number_that_is_applied() {
    let mut feeder = Feeder::after(2);
    for number in [2, 3] {
        let refusal =
            feeder.give_issued(4, ForecastKind::Real, forecast(number), wall_clock(feeder.now, -100.0));
        assert!(refusal.is_err());
    }
    assert!(feeder.commits(3));
    feeder.run(70.0);
    assert!([2, 3].iter().all(|&number| feeder.reporters(EventKind::Failed, number).is_empty()));
}

#[test]
fn a_repeat_from_before_a_mistyped_number_changes_nothing() {
    let mut feeder = Feeder::after(0);
    assert!([5, 60, 7].into_iter().all(|number| feeder.commits(number)));
    assert!(matches!(feeder.give(2, forecast(5)), Err(ForecastError::Stale { .. })));
    feeder.run(70.0);
    assert!(feeder.is_applying(7) && feeder.reporters(EventKind::Failed, 5).is_empty());
}

#[test]
fn an_old_disk_from_after_a_mistyped_number_never_outranks_later_sessions() {
    let mut feeder = Feeder::after(1);
    assert!(commits(&mut feeder, 50) && feeder.commits(3));
    let old_disk = feeder.buses[2].disk.clone();
    (0..BUSES).for_each(|bus| feeder.restart_with_empty_disk(bus));
    feeder.run(1.0);
    assert!(feeder.commits(4) && feeder.commits(5));
    feeder.buses[2].disk = old_disk;
    feeder.restart(2);
    feeder.run(20.0);
    assert!((0..BUSES).all(|bus| feeder.status(bus).session == Session(5)));
    assert_eq!(applies(&feeder, 3), BUSES);
}

#[test]
fn a_number_that_one_bus_has_taken_by_mistake_costs_no_later_session() {
    let mut feeder = Feeder::after(1);
    feeder.restart_with_empty_disk(5);
    feeder.give(5, numbered(u32::MAX)).unwrap();
    feeder.run(5.0);
    assert_eq!(feeder.status(0).session, Session(u32::MAX));
    assert!(feeder.commits(2) && feeder.commits(3));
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
fn a_mistyped_number_that_was_committed_costs_no_later_session_and_never_counts_again() {
    let mut feeder = Feeder::after(1);
    assert!(commits(&mut feeder, 90) && feeder.commits(3));
    assert!(matches!(feeder.give(2, numbered(90)), Err(ForecastError::Stale { .. })));
    assert!(feeder.commits(4));
}

#[test]
fn a_bus_that_restarts_as_the_numbers_go_down_joins_that_session_whatever_its_disk() {
    for bus in 0..BUSES {
        for (is_empty, mistaken) in [(false, 0..BUSES), (true, 0..BUSES), (true, 0..1)] {
            let mut feeder = Feeder::after(1);
            mistaken.for_each(|bus| feeder.give(bus, numbered(90)).unwrap());
            feeder.run(5.0);
            if is_empty {
                feeder.restart_with_empty_disk(bus)
            } else {
                feeder.restart(bus)
            }
            assert!(feeder.commits(3), "bus {bus}, {is_empty}");
            feeder.run(70.0);
            assert!(feeder.reported(bus, EventKind::Failed, 3).is_none(), "bus {bus}, {is_empty}");
        }
    }
}

#[test]
fn a_mistake_that_comes_back_on_an_old_disk_does_not_have_a_session_committed_twice() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].muted = true;
    feeder.give(5, numbered(90)).unwrap();
    feeder.run(1.0);
    let old_disk = feeder.buses[5].disk.clone();
    feeder.buses[5].muted = false;
    feeder.restart_with_empty_disk(5);
    assert!(feeder.commits(2));

    feeder.buses[5].disk = old_disk;
    feeder.restart(5);
    feeder.buses[0].disk.retain(|slot, _| *slot == Slot::Forecasts);
    feeder.restart(0);
    feeder.run(1.0);
    feeder.restart_with_empty_disk(3);
    feeder.run(1.0);
    (0..BUSES).for_each(|bus| _ = feeder.give(bus, forecast(2)));
    feeder.run(5.0);
    assert!((0..BUSES).all(|bus| feeder.status(bus).session == Session(2)));
    let commits = feeder.buses.iter().flat_map(|bus| &bus.events).filter(|event| event.session == Session(2));
    assert_eq!(BTreeSet::from_iter(commits.filter_map(|event| event.candidate)).len(), 1);
    assert!(feeder.commits(3));
}
