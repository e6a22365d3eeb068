//! What must be the same throughout a tree.

use crate::feeder::{BUSES, Feeder, forecast, wall_clock};
use feederwide_controller::{Cause, DeviceCondition, EventKind, ForecastError, ForecastKind};
use feederwide_model::{Edition, Forecast, Policy, Resolution, Session};

/// Runs session 2 to its deadline, and checks that every bus keeps its setpoints and says why.
fn assert_fails(feeder: &mut Feeder, cause: Cause, words: &str) {
    feeder.run(61.0);
    for bus in 0..BUSES {
        assert!(feeder.reported(bus, EventKind::Release, 2).is_none());
        let reason = feeder.failure(bus, 2);
        assert!(reason.contains(words), "{reason}");
        assert_eq!(feeder.status(bus).cause, Some(cause));
    }
}

#[test]
fn a_session_in_which_any_bus_has_other_prices_fails_by_name() {
    let changes: [fn(&mut Forecast); 2] = [|own| own.energy_price += 0.01, |own| own.loss_price += 0.01];
    for (odd, change) in (0..BUSES).zip(changes.iter().cycle()) {
        let (mut feeder, mut other) = (Feeder::after(1), forecast(2));
        change(&mut other);
        feeder.give(odd, other).unwrap();
        feeder.offer_to_all_but(2, odd);
        assert_fails(&mut feeder, Cause::DifferentPrices, "has other prices");
        assert!(feeder.commits(3));
    }
}

#[test]
fn a_session_in_which_one_bus_alone_has_a_jump_factor_fails_by_name() {
    let mut feeder = Feeder::after(1);
    feeder.give(3, Forecast { jump_factor: Some(2.0), ..forecast(2) }).unwrap();
    feeder.offer_to_all_but(2, 3);
    feeder.run(1.0);
    feeder.restart(3);
    assert_fails(&mut feeder, Cause::DifferentPrices, "has another jump factor");

    feeder.give(3, Forecast { jump_factor: Some(1.0), ..forecast(3) }).unwrap();
    feeder.offer_to_all_but(3, 3);
    feeder.run(5.0);
    assert!(feeder.is_applying(3), "a factor of 1 is the same as none");
}

#[test]
fn rows_of_two_tables_are_never_committed_together_even_after_a_restart() {
    for (odd, own, others) in [(0, 7, 8), (3, 0, 8), (BUSES - 1, 7, 0)] {
        let mut feeder = Feeder::after(1);
        feeder.give_edition(odd, 2, Edition(own)).unwrap();
        assert_eq!(feeder.give_edition(odd, 2, Edition(others)), Err(ForecastError::Conflicting(Session(2))));
        for bus in (0..BUSES).filter(|&bus| bus != odd) {
            feeder.give_edition(bus, 2, Edition(others)).unwrap();
        }
        feeder.run(1.0);
        feeder.restart(odd);
        assert_fails(&mut feeder, Cause::DifferentTables, "has another edition of the table");
        assert!(feeder.commits(3));
    }
}

#[test]
fn two_versions_of_a_forecast_are_told_apart_by_their_times_of_issue() {
    let mut feeder = Feeder::after(1);
    feeder.offer(2, 1..BUSES);
    feeder.give_issued(0, ForecastKind::Real, forecast(2), wall_clock(feeder.now, 0.5)).unwrap();
    assert_eq!(feeder.give(0, forecast(2)), Err(ForecastError::Conflicting(Session(2))));
    assert_fails(&mut feeder, Cause::DifferentIssueTimes, "has another time of issue");
}

#[test]
fn a_bus_with_another_policy_is_named_even_before_the_next_session() {
    let mut feeder = Feeder::after(1);
    feeder.buses[5].config.policy = Policy::SafeButUnproved;
    feeder.restart(5);
    feeder.run(1.0);
    assert_eq!(
        feeder.status(4).reason.unwrap(),
        "bus 5 has another policy than its neighbour (found by bus 4)"
    );
    feeder.offer(2, 0..BUSES);
    assert_fails(&mut feeder, Cause::DifferentSettings, "has another policy");
}

#[test]
fn one_bus_cannot_allow_unproved_setpoints_for_the_rest() {
    for odd in 0..BUSES {
        let mut feeder = Feeder::after(1);
        feeder.buses[odd].config.policy = Policy::SafeButUnproved;
        feeder.restart(odd);
        feeder.run(1.0);
        feeder.offer(2, 0..BUSES);
        assert_fails(&mut feeder, Cause::DifferentSettings, "has another policy");
    }
}

#[test]
fn a_tree_in_which_only_some_buses_drive_their_devices_commits_nothing() {
    for advisory in 0..BUSES {
        let mut feeder = Feeder::after(1);
        feeder.offer(2, 0..BUSES);
        for (_, bus) in feeder.buses.iter_mut().enumerate().filter(|&(index, _)| index != advisory) {
            bus.controller.on_device(feeder.now, 0, DeviceCondition::Ready(Resolution::default()).into());
        }
        assert_fails(&mut feeder, Cause::DifferentSettings, "others have the driver \"advisory\"");
    }
}
