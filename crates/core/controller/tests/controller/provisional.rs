//! A bus whose forecast does not come, and that holds provisional ones.

use crate::feeder::{BUSES, Feeder, forecast, wall_clock};
use feederwide_controller::{EventKind, ForecastError, ForecastKind};
use feederwide_model::{DeviceId, DeviceRange, Edition, Forecast, Jumps, Session};

const BUS: usize = 4;

/// It fixes the battery, so that the setpoint shows which forecast was used.
fn give_provisional(feeder: &mut Feeder, session: u32) -> Result<(), ForecastError> {
    let p = f64::from(session) / 100.0;
    let ranges = vec![DeviceRange { p_ref: p, p_min: p, p_max: p }];
    let provisional = Forecast { energy_price: 0.0, loss_price: 0.0, ranges, ..forecast(session) };
    feeder.give_issued(BUS, ForecastKind::Provisional, provisional, wall_clock(feeder.now, 0.0))
}

/// The setpoint in force in kW, if it rests on a provisional forecast.
fn provisional_setpoint(feeder: &Feeder) -> Option<f64> {
    let applied = feeder.status(BUS).applied.filter(|applied| applied.is_provisional)?;
    Some(applied.setpoints.first()?.p_kw)
}

#[test]
fn it_starts_no_session_outlives_a_restart_and_is_used_only_after_a_wait() {
    let mut feeder = Feeder::after(1);
    [2, 3].into_iter().for_each(|session| give_provisional(&mut feeder, session).unwrap());
    feeder.run(10.0);
    assert!(feeder.is_applying(1));

    feeder.restart(BUS);
    feeder.offer_to_all_but(2, BUS);
    feeder.run(2.9);
    assert!(!feeder.status(BUS).is_provisional);
    feeder.run(1.0);
    assert!(feeder.is_applying(2));
    assert_eq!(provisional_setpoint(&feeder), Some(20.0));
    assert_eq!(feeder.status(BUS).forecast, Session(1), "a client must see that the real one is missing");
    assert!(feeder.reported(BUS, EventKind::Forecast, 2).is_none());
}

#[test]
fn it_takes_the_edition_from_the_neighbours() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    for bus in (0..BUSES).filter(|&bus| bus != BUS) {
        feeder.give_edition(bus, 2, Edition(7)).unwrap();
    }
    feeder.run(5.0);
    assert!(feeder.is_applying(2));
    assert_eq!(provisional_setpoint(&feeder), Some(20.0));
}

#[test]
fn it_stands_in_only_with_the_limits_that_the_real_jump_factor_leaves() {
    // The bus's band is from 0.9 to 1.1, and no device can take it to 1.08.
    for (factor, is_applied) in [(1.1, true), (2.8, false), (4.0, false)] {
        let mut feeder = Feeder::after(1);
        let jumps =
            Jumps { peaks: None, own_mva: 0.0, pushes_pu: [0.1, 0.0], headroom: 0.0, current_pu: 0.0 };
        feeder.buses[BUS].config.site.jumps = Some(Box::new(jumps));
        feeder.restart(BUS);
        feeder.run(1.0);
        give_provisional(&mut feeder, 2).unwrap();
        for bus in (0..BUSES).filter(|&bus| bus != BUS) {
            feeder.give(bus, Forecast { jump_factor: Some(factor), ..forecast(2) }).unwrap();
        }
        feeder.run(61.0);
        assert_eq!(feeder.is_applying(2), is_applied, "{factor}");
    }
}

fn assert_fails_for_want_of_a_forecast(feeder: &mut Feeder, session: u32) {
    feeder.offer_to_all_but(session, BUS);
    feeder.run(61.0);
    assert_eq!(feeder.failure(0, session), "bus 4 has no forecast");
}

#[test]
fn one_for_another_session_never_stands_in() {
    let mut feeder = Feeder::after(1);
    [2, 4].into_iter().for_each(|session| give_provisional(&mut feeder, session).unwrap());
    assert_fails_for_want_of_a_forecast(&mut feeder, 3);
}

#[test]
fn nor_does_one_that_has_expired() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    feeder.run(901.0);
    assert_fails_for_want_of_a_forecast(&mut feeder, 2);
}

#[test]
fn nor_does_the_range_of_a_device_that_has_been_replaced() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    feeder.buses[BUS].config.site.devices[0].id = DeviceId(500);
    feeder.restart(BUS);
    assert_fails_for_want_of_a_forecast(&mut feeder, 2);
}

#[test]
fn it_outlives_a_change_elsewhere_but_never_vouches_for_the_old_network() {
    for has_new_bundle in [false, true] {
        let mut feeder = Feeder::after(1);
        give_provisional(&mut feeder, 2).unwrap();
        feeder.buses[1].config.site.devices[0].s_max_mva *= 2.0;
        if has_new_bundle {
            feeder.restart(1);
        }
        feeder.offer_to_all_but(2, BUS);
        feeder.run(10.0);
        assert_eq!(feeder.is_applying(2), has_new_bundle);
    }
}

#[test]
fn the_real_forecast_replaces_it_until_the_commit_even_across_a_restart() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    feeder.offer(2, 1..BUS);
    feeder.offer(2, BUS + 1..BUSES);
    feeder.run(5.0);
    assert!(feeder.reported(BUS, EventKind::Converged, 2).unwrap().is_provisional);

    feeder.restart(BUS);
    assert!(feeder.status(BUS).is_provisional);
    assert!(matches!(feeder.give(BUS, forecast(1)), Err(ForecastError::Stale { .. })));
    feeder.offer(2, [BUS]);
    feeder.run(1.0);
    feeder.offer(2, [0]);
    feeder.run(2.0);
    assert!(feeder.is_applying(2));
    assert_eq!(provisional_setpoint(&feeder), None);
}

#[test]
fn a_real_forecast_after_the_commit_goes_on_record_and_changes_no_setpoint() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    feeder.offer_to_all_but(2, BUS);
    feeder.run(10.0);
    feeder.offer(2, [BUS]);
    feeder.run(70.0);
    assert_eq!(provisional_setpoint(&feeder), Some(20.0));
    assert!(feeder.reported(BUS, EventKind::Forecast, 2).is_some());
    assert!(feeder.commits(3));
}

#[test]
fn it_does_not_stand_in_for_a_real_one_with_another_time_of_issue() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    feeder.offer_to_all_but(2, BUS);
    feeder.run(1.0);
    let refusal = feeder.give_issued(BUS, ForecastKind::Real, forecast(2), wall_clock(feeder.now, 0.0));
    assert_eq!(refusal, Err(ForecastError::Conflicting(Session(2))));
    feeder.run(60.0);
    assert_eq!(feeder.reporters(EventKind::Failed, 2).len(), BUSES);
}

#[test]
fn it_does_not_stand_in_for_a_real_one_that_the_bus_has_refused() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    let issued = wall_clock(feeder.now, 100.0);
    feeder.give_issued(BUS, ForecastKind::Real, forecast(2), issued).unwrap_err();
    feeder.run(100.0);
    for bus in (0..BUSES).filter(|&bus| bus != BUS) {
        feeder.give_issued(bus, ForecastKind::Real, forecast(2), issued).unwrap();
    }
    feeder.run(61.0);
    assert_eq!(feeder.failure(0, 2), "bus 4 has no forecast");
}

#[test]
fn a_second_refusal_does_not_make_the_bus_forget_the_first() {
    let mut feeder = Feeder::after(1);
    give_provisional(&mut feeder, 2).unwrap();
    let issued = wall_clock(feeder.now, 100.0);
    feeder.give_issued(BUS, ForecastKind::Real, forecast(2), issued).unwrap_err();
    feeder.give_issued(BUS, ForecastKind::Real, forecast(2), wall_clock(feeder.now, 200.0)).unwrap_err();
    feeder.run(100.0);
    for bus in (0..BUSES).filter(|&bus| bus != BUS) {
        feeder.give_issued(bus, ForecastKind::Real, forecast(2), issued).unwrap();
    }
    feeder.run(61.0);
    assert_eq!(feeder.failure(0, 2), "bus 4 has no forecast");
}

#[test]
fn a_refused_forecast_with_a_false_time_or_without_rows_does_not_keep_it_from_standing_in() {
    let without_rows = Forecast { ranges: Vec::new(), ..forecast(2) };
    for (mistake, ahead_s) in [(forecast(2), 100.0), (forecast(2), -100.0), (without_rows, 0.0)] {
        let mut feeder = Feeder::after(1);
        give_provisional(&mut feeder, 2).unwrap();
        feeder.give_issued(BUS, ForecastKind::Real, mistake, wall_clock(feeder.now, ahead_s)).unwrap_err();
        feeder.run(1.0);
        feeder.offer_to_all_but(2, BUS);
        feeder.run(10.0);
        assert_eq!(provisional_setpoint(&feeder), Some(20.0), "{ahead_s}");
    }
}
