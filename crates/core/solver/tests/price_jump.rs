//! What a bus makes of a new energy price before it has heard from anyone.

mod chain;

use chain::chain;
use feederwide_model::*;
use feederwide_solver::{Method, Solver};

fn forecast(session: u32, energy_price: f64) -> Forecast {
    let ranges = vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 2.0 }];
    Forecast {
        session: Session(session),
        energy_price,
        loss_price: 0.0,
        load: Power::default(),
        ranges,
        phase_loads: Default::default(),
    }
}

/// The last bus's output when settled at a price of 60, and after its first step at 120.
fn outputs_across_a_jump(rating: f64) -> [f64; 2] {
    let sites = chain::<3>(Some(rating));
    let mut solvers = sites.each_ref().map(|site| Solver::new(Method::Curvature, site));
    let mut now = Instant::default();
    solvers.iter_mut().for_each(|solver| solver.set_forecast(&forecast(1, 60.0), now));
    for tick in 1..200 {
        now = Instant::from_micros(tick * 500_000);
        solvers.iter_mut().zip(&sites).for_each(|(solver, site)| solver.step(site, now));
        for (from, port, to, far_port) in [(0, 0, 1, 0), (1, 0, 0, 0), (1, 1, 2, 0), (2, 0, 1, 1)] {
            let message = solvers[from].message(port).unwrap();
            solvers[to].hear(far_port, message);
        }
    }
    let [.., mut last] = solvers;
    let before = last.setpoints()[0].p;
    last.set_forecast(&forecast(2, 120.0), now);
    last.step(&sites[2], now);
    [before, last.setpoints()[0].p]
}

#[test]
fn with_room_on_the_line_a_device_follows_the_price_at_once() {
    let [before, after] = outputs_across_a_jump(10.0);
    assert!((before - 0.6).abs() < 0.02 && (after - 1.2).abs() < 0.02, "{before} {after}");
}

#[test]
fn behind_a_binding_rating_a_device_stays_where_it_is() {
    let [before, after] = outputs_across_a_jump(0.5);
    assert!((before - 0.25).abs() < 0.02 && (after - before).abs() < 0.02, "{before} {after}");
}
