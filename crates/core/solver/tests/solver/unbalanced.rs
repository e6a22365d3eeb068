//! What speeds up deep and cold unbalanced trees, on a row of single-phase buses with a rated line at the source.

use crate::{Row, chain, restarted};
use feederwide_model::*;
use feederwide_solver::Message;
use nalgebra::DMatrix;
use std::time::Duration;

const BUSES: usize = 4;
const LAST: usize = BUSES - 1;
const RATING: f64 = 1.0;

fn wiring(site: &Site) -> Wiring {
    let (phases, no_load): (Phases, _) = ("1".parse().unwrap(), Phasors::repeat(1, Complex::ONE));
    let branch = |line: Line| Branch {
        parent_phases: phases.clone(),
        parent_no_load: no_load.clone(),
        ratio: DMatrix::identity(1, 1),
        tap_side: Default::default(),
        impedance: DMatrix::repeat(1, 1, Complex::new(line.r_pu, line.x_pu)),
    };
    let tie = |_| Tie { phases: phases.clone(), projection: DMatrix::identity(1, 1) };
    Wiring {
        steppers: Vec::new(),
        position_ranges: Vec::new(),
        voltage_shares: Default::default(),
        branch: site.line.map(branch),
        children: site.child_ports().map(tie).collect(),
        connections: [(site.devices[0].id, Connection::Ground(1))].into(),
        shunt: DMatrix::zeros(1, 1),
        phases,
        no_load,
    }
}

fn forecast(load_mw: f64) -> Forecast {
    let load = Power { p: load_mw, q: 0.0 };
    Forecast {
        load,
        phase_loads: vec![PhaseLoad::new(Connection::Ground(1), load)],
        ..crate::forecast(1, 60.0)
    }
}

/// All the load is at the last bus. Up to 2.8 MW leaves the rating slack.
fn row(load_mw: f64, is_deep: bool) -> Row<BUSES> {
    let sites = chain(Some(RATING)).map(|site| Site { wiring: Some(wiring(&site).into()), ..site });
    Row::new(sites, is_deep, |bus| forecast(if bus == LAST { load_mw } else { 0.0 }))
}

/// The current in the rated line, as the source sees it.
fn loading(row: &Row<BUSES>) -> f64 {
    row.solvers[0].estimate().unbalanced().unwrap().outflows[0].norm() / RATING
}

/// The last generator's output after one step on a new load, and once the row has settled again.
fn outputs_after_a_change(from_mw: f64, to_mw: f64, is_deep: bool) -> [f64; 2] {
    let mut row = row(from_mw, is_deep).run(60);
    row.solvers[LAST].set_forecast(&forecast(to_mw), row.now);
    row.step(LAST);
    [row.output_mw(LAST), row.run(60).output_mw(LAST)]
}

#[test]
fn in_a_deep_tree_a_bus_knows_at_once_when_it_makes_a_distant_rating_bind_or_frees_it() {
    for (from_mw, to_mw) in [(2.65, 3.7), (2.95, 2.0)] {
        let error = |is_deep| {
            let [at_once, settled] = outputs_after_a_change(from_mw, to_mw, is_deep);
            (at_once - settled).abs()
        };
        assert!(error(true) < 0.03 && error(false) > 0.15, "{from_mw}: {} {}", error(true), error(false));
    }
}

#[test]
fn a_deep_tree_stays_clear_of_a_binding_rating_for_less_than_the_cost_tolerance() {
    const LOAD_MW: f64 = 5.8;
    let [shallow, deep] = [false, true].map(|is_deep| row(LOAD_MW, is_deep).run(60));
    let cost = |row: &Row<BUSES>| {
        let of_generator = |bus| 50.0 * row.output_mw(bus).powi(2) - 60.0 * row.output_mw(bus);
        60.0 * LOAD_MW + (0..BUSES).map(of_generator).sum::<f64>()
    };
    assert!(loading(&shallow) > 1.0 && loading(&deep) < 0.995, "{} {}", loading(&shallow), loading(&deep));
    assert!(cost(&deep) < 1.007 * cost(&shallow));
}

#[test]
fn a_cold_row_feels_a_rating_that_is_near_until_its_limits_have_hardened() {
    let multiplier =
        |row: &Row<BUSES>| row.solvers[1].estimate().unbalanced().unwrap().current_multipliers[0];
    let mut row = row(2.78, false);
    row.solvers.iter_mut().for_each(|solver| solver.set_diameter(None));
    let mut row = row.run(5);
    assert!(multiplier(&row) > 0.01, "{}", multiplier(&row));

    row.solvers.iter_mut().for_each(|solver| solver.set_diameter(Some(60)));
    let mut row = row.run(5);
    assert!(multiplier(&row) < 1e-6, "{}", multiplier(&row));

    // After a restart the diameter is unknown again.
    row.solvers[1] = restarted(&row.solvers[1]);
    row.solvers[1].set_diameter(None);
    assert!(multiplier(&row.run(1)) < 1e-6);
}

#[test]
fn a_soft_limit_is_kept_while_it_is_still_soft() {
    let mut row = row(4.0, false);
    row.solvers.iter_mut().for_each(|solver| solver.set_diameter(None));
    let loading = loading(&row.run(60));
    assert!((0.99..1.002).contains(&loading), "{loading}");
}

#[test]
fn in_the_deepest_trees_cold_limits_are_hard_before_the_farthest_buses_must_vote() {
    let mut row = row(2.78, false);
    row.solvers.iter_mut().for_each(|solver| solver.set_diameter(Some(480)));
    assert!(row.run(15).solvers[1].estimate().unbalanced().unwrap().current_multipliers[0] < 1e-6);
}

#[test]
fn a_cold_bus_of_a_deep_tree_keeps_its_rating_even_if_it_has_not_heard_the_source() {
    let output_mw = |is_deep| {
        let mut row = row(4.0, is_deep);
        for _ in 0..200 {
            row.now = row.now + Duration::from_millis(100);
            (1..BUSES).for_each(|bus| row.step(bus));
        }
        row.output_mw(LAST)
    };
    assert!(output_mw(true) > 0.99 && output_mw(false) < 0.7, "{:?}", [true, false].map(output_mw));
}

/// The last bus pays 60 for its load, and each of two generators saves 18 of that.
#[test]
fn a_bus_s_first_message_holds_the_cost_of_the_setpoints_that_it_has_just_found() {
    let tolerance = |steps| {
        let mut row = row(1.0, true);
        (0..steps).for_each(|_| row.step(LAST));
        row.step(LAST - 1);
        row.solvers[LAST - 1].money_tolerance()
    };
    assert!([1, 5].map(tolerance).iter().all(|one| (one - 0.24).abs() < 0.01), "{}", tolerance(1));
}

/// The row after it has solved this load as its guess, for longer than any soft start.
fn guessed(load_mw: f64) -> Row<BUSES> {
    let mut row = row(load_mw, true);
    for (bus, solver) in row.solvers.iter_mut().enumerate() {
        let load_mw = if bus == LAST { load_mw } else { 0.0 };
        solver.set_diameter(Some(60));
        solver.set_forecast(&Forecast { session: Session(0), ..forecast(load_mw) }, row.now);
    }
    row.run(120)
}

#[test]
fn a_guess_keeps_its_limits_but_they_stay_soft_until_the_first_forecast() {
    let multiplier =
        |row: &Row<BUSES>| row.solvers[1].estimate().unbalanced().unwrap().current_multipliers[0];
    assert!((0.97..1.0).contains(&loading(&guessed(4.0))), "{}", loading(&guessed(4.0)));
    let mut row = guessed(2.76);
    assert!(multiplier(&row) > 0.01, "{}", multiplier(&row));
    for (bus, solver) in row.solvers.iter_mut().enumerate() {
        solver.set_forecast(&forecast(if bus == LAST { 2.76 } else { 0.0 }), row.now);
    }
    assert!(multiplier(&row.run(15)) < 1e-6);
}

#[test]
fn a_guess_that_has_no_solution_comes_to_rest_and_is_not_given_up() {
    let row = guessed(7.1);
    assert!(loading(&row) > 1.05, "{}", loading(&row));
    assert!(row.solvers.iter().all(|solver| solver.next_step().is_none() && !solver.is_infeasible()));
}

#[test]
fn a_bus_makes_room_on_its_line_for_what_its_child_has_voted() {
    let row = row(4.0, true).run(60);
    let expected = row.solvers[1].estimate().unbalanced().unwrap().outflows[0].clone();
    let gain_mw = |more| {
        let vote = |_, _: &_| Some(expected.add_scalar(Complex::from(more)));
        row.solvers[1].corrected_on_phases(&row.sites[1], vote).unwrap()[0].p - row.output_mw(1)
    };
    assert!(gain_mw(0.0).abs() < 1e-3 && (gain_mw(0.1) - 0.1).abs() < 0.01, "{:?}", [0.0, 0.1].map(gain_mw));
}

#[test]
fn a_message_is_read_only_if_it_is_whole() {
    let row = row(2.65, true).run(5);
    let [up, down] = [0, 1].map(|port| row.solvers[1].message(port).unwrap().to_bytes());
    assert!(down.len() > up.len(), "the rating has a hinge");
    for bytes in [up, down] {
        assert!((0..bytes.len()).all(|length| Message::decode(&bytes[..length]).is_none()));
        assert_eq!(Message::decode(&[&bytes[..], &[0]].concat()), None);
        assert_eq!(Message::decode(&[&bytes[..1], &f32::NAN.to_le_bytes(), &bytes[5..]].concat()), None);
    }
}

/// A source far below its nominal voltage stands in for a parent whose iterate has diverged, and come to rest there.
#[test]
fn an_iterate_that_has_collapsed_blames_no_voltage() {
    for (source_pu, has_collapsed) in [(0.8, false), (0.3, true), (0.01, true)] {
        let mut sites = chain::<BUSES>(None).map(|site| Site { wiring: Some(wiring(&site).into()), ..site });
        let no_load = Phasors::repeat(1, source_pu.into());
        sites[0].wiring = Some(Wiring { no_load, ..wiring(&sites[0]) }.into());
        let row = Row::new(sites, false, |_| forecast(0.0)).run(40);
        let is_blamed = (1..BUSES).any(|bus| row.solvers[bus].violation(BusId(bus as u64)).is_some());
        let is_lost = row.solvers.iter().any(|solver| solver.has_lost_its_way());
        assert_eq!((is_lost, is_blamed), (has_collapsed, !has_collapsed), "{source_pu} pu");
    }
}
