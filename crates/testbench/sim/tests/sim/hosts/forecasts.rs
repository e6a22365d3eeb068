//! Forecasts that a host refuses, or cannot date yet.

use super::*;

#[test]
fn a_forecast_that_slow_clocks_refused_is_not_taken_once_they_are_set() {
    let mut fleet = with_standbys();
    fleet.machines.iter_mut().for_each(|machine| machine.wall_lag_s = 15.0);
    fleet.run_for(60);
    fleet.publish(2, fleet.wall());
    fleet.run_for(1);
    assert!(fleet.reports.iter().all(|(_, event)| event.session != Session(2)));
    fleet.machines.iter_mut().for_each(|machine| machine.wall_lag_s = 0.0);
    fleet.run_for(62);
    assert_eq!(fleet.held(0..5), [Some(1)], "a refused forecast changes nothing");
}

#[test]
fn a_bus_that_cannot_date_a_forecast_yet_refuses_other_rows_for_it() {
    let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], false);
    fleet.run_session(1);
    fleet.kill(2);
    (fleet.machines[2].is_cut, fleet.machines[2].wall_lag_s) = (true, -120.0);
    fleet.start(2);
    fleet.run_for(1);
    let issued = fleet.wall();
    fleet.give(2, ForecastKind::Real, 2, issued, false);
    let first = fleet.case.forecast_at(Session(2), 2);
    let other = Forecast { energy_price: first.energy_price + 1.0, ..first.clone() };
    assert_eq!(fleet.offer(2, issued, other), Err(ForecastError::Conflicting(Session(2))));
    assert_eq!(fleet.offer(2, issued, first), Ok(()));
    fleet.kill(2);
    fleet.machines[2].is_cut = false;
    fleet.start(2);
    (0..2).for_each(|bus| fleet.give(bus, ForecastKind::Real, 2, issued, false));
    fleet.run_for(62);
    assert_eq!(fleet.held(0..3), [Some(2)]);
}

#[test]
fn a_refusal_keeps_the_provisional_forecast_from_standing_in_after_a_restart_too() {
    for (is_refused, held) in [(false, 2), (true, 1)] {
        let mut fleet = Fleet::new(chains(&[3]), &[0, 1, 2], false);
        fleet.run_session(1);
        fleet.give(2, ForecastKind::Provisional, 2, fleet.wall(), false);
        fleet.run_for(10);
        let issued = fleet.wall();
        if is_refused {
            fleet.give(2, ForecastKind::Real, 2, issued, true);
        }
        fleet.run_for(1);
        fleet.kill(2);
        fleet.start(2);
        (0..2).for_each(|bus| fleet.give(bus, ForecastKind::Real, 2, issued, false));
        fleet.run_for(62);
        assert_eq!(fleet.held(0..3), [Some(held)]);
    }
}

#[test]
fn a_wiped_host_whose_clock_is_set_back_confirms_no_old_forecast() {
    let mut fleet = Fleet::new(chains(&[5]), &[0, 1, 2, 3, 4], true);
    let issued = fleet.wall();
    fleet.run_session(1);
    fleet.run_session(2);
    fleet.wipe(1);
    (0..5).for_each(|machine| fleet.start(machine));
    fleet.run_for(2);
    assert_eq!(fleet.confirm(1, 1, issued), Err(ForecastError::CatchingUp));
    fleet.machines[1].wall_lag_s = 4000.0;
    for _ in 0..30 {
        assert!(fleet.confirm(1, 1, issued).is_err());
        fleet.step();
    }
}
