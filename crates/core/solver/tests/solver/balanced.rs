//! Buses that have settled: their margin, and what they make of a new price or of a vote.

use crate::{Row, chain, forecast, restarted};
use feederwide_model::*;
use feederwide_solver::Solver;

fn settled(rating: f64, is_deep: bool) -> Row<3> {
    Row::new(chain(Some(rating)), is_deep, |_| forecast(1, 60.0)).run(100)
}

/// A settled bus, and the same after its first step at a new `price`.
fn across_a_jump(rating: f64, bus: usize, price: f64) -> [Solver; 2] {
    let mut row = settled(rating, false);
    let before = row.solvers[bus].clone();
    row.solvers[bus].set_forecast(&forecast(2, price), row.now);
    row.step(bus);
    [before, row.solvers[bus].clone()]
}

fn estimate_of(solver: &Solver) -> Estimate {
    solver.estimate().balanced().unwrap()
}

fn output(solver: Solver) -> f64 {
    solver.setpoints()[0].p
}

#[test]
fn with_room_on_the_line_a_device_follows_the_price_at_once() {
    let [before, after] = across_a_jump(10.0, 2, 80.0).map(output);
    assert!((before - 0.6).abs() < 0.02 && (after - 0.8).abs() < 0.02, "{before} {after}");
}

#[test]
fn behind_a_binding_rating_a_device_stays_where_it_is() {
    let [before, after] = across_a_jump(0.5, 2, 80.0).map(output);
    assert!((before - 0.25).abs() < 0.02 && (after - before).abs() < 0.02, "{before} {after}");
}

#[test]
fn after_a_spike_no_bus_expects_more_than_the_devices_have() {
    let [_, after] = across_a_jump(10.0, 1, 3000.0);
    assert!((-4.0..-2.0).contains(&estimate_of(&after).inflow.p), "{:?}", estimate_of(&after));
}

#[test]
fn a_deep_tree_keeps_clear_of_a_rating_within_its_budget() {
    let [shallow, deep] = [false, true].map(|is_deep| estimate_of(&settled(0.5, is_deep).solvers[1]));
    let price = 60.0 - shallow.price_p;
    let spent = price * (deep.inflow.p - shallow.inflow.p);
    // The source's generator earns 18, and the two others 23.75 together.
    assert!((0.2..0.5).contains(&(spent / (tolerance::COST_SHARE * 41.75))), "{spent}");
}

/// What the middle bus votes for, if its child has voted to inject `more` than its iterate and needs `v` to fall by `fall`.
fn corrected(rating: f64, more: f64, fall: f64) -> (Solver, Power, Estimate) {
    let Row { sites, solvers: [_, middle, last], .. } = settled(rating, true);
    let flow = Power { p: estimate_of(&last).inflow.p - more, ..estimate_of(&last).inflow };
    let gradient = Some(([flow.p, flow.q, 0.0].into(), Default::default()));
    let vote = |_, v: f64| {
        Some(SubtreeVote { flow, v_range: [0.0, v - fall], v_range_for_ranges: [0.0, 4.0], gradient })
    };
    let (setpoints, estimate) = middle.corrected(&sites[1], vote).unwrap();
    (middle, setpoints[0], estimate)
}

#[test]
fn a_vote_that_agrees_with_the_iterate_changes_nothing() {
    let (middle, setpoint, estimate) = corrected(0.5, 0.0, -0.1);
    assert!((estimate.price_p - estimate_of(&middle).price_p).abs() < 0.1);
    assert!((setpoint.p - output(middle)).abs() < 1e-3);
}

#[test]
fn a_bus_makes_room_on_its_line_for_what_its_child_has_voted() {
    let (middle, setpoint, estimate) = corrected(0.5, 0.1, -0.1);
    assert!((estimate_of(&middle).price_p - estimate.price_p - 10.0).abs() < 0.5, "{estimate:?}");
    assert!((output(middle) - setpoint.p - 0.1).abs() < 5e-3, "{setpoint:?}");
}

#[test]
fn a_bus_brings_the_voltage_into_the_range_that_its_child_has_voted() {
    let (middle, _, estimate) = corrected(10.0, 0.0, 5e-4);
    assert!((5e-4..2e-3).contains(&(estimate_of(&middle).v - estimate.v)), "{estimate:?}");
}

#[test]
fn the_time_scale_changes_the_times_of_the_steps_and_nothing_else() {
    // The time and output of each step that a generator takes by itself, behind a line that is too weak for it.
    let steps = |time_scale| {
        let mut row = Row { time_scale, ..Row::<2>::new(chain(Some(0.25)), false, |_| forecast(1, 60.0)) };
        [(); 8].map(|()| {
            (0..2).for_each(|bus| row.step(bus));
            row.now = row.solvers[1].next_step().expect("the penalty is still moving");
            (row.now.as_micros() * u64::from(time_scale), row.output_mw(1))
        })
    };
    assert_eq!(steps(16), steps(1));
}

#[test]
fn a_rating_that_is_removed_after_an_infeasible_session_is_forgotten() {
    let loaded = |session| Forecast { load: Power { p: 3.0, q: 0.0 }, ..forecast(session, 60.0) };
    let mut row = Row::<2>::new(chain(Some(0.25)), false, |_| loaded(1)).run(60);
    assert!(row.solvers[1].has_run_away());
    (row.sites, row.solvers) = (chain(None), row.solvers.each_ref().map(restarted));
    row.solvers.iter_mut().for_each(|solver| solver.set_forecast(&loaded(2), row.now));
    assert!(!row.run(60).solvers.iter().any(Solver::has_run_away));
}
