//! A solver at a fast tempo takes the same steps, sooner.

use feederwide_model::*;
use feederwide_solver::{Method, Solver};

/// The time and output of each step that a generator takes by itself, behind a line that is too weak for it.
fn steps(tempo: u32) -> Vec<(u128, f64)> {
    let generator = Device {
        id: DeviceId(1),
        kind: DeviceKind::Battery,
        s_max_mva: 2.0,
        q_per_p: None,
        cost_p: 0.0,
        cost_pp: 50.0,
        cost_qq: 50.0,
    };
    let site = |bus: u64| Site {
        bus: BusId(bus),
        line: (bus > 0).then_some(Line { r_pu: 1e-3, x_pu: 1e-3, i_max_pu: Some(0.25) }),
        neighbours: vec![BusId(1 - bus)],
        v_min_pu: 0.9,
        v_max_pu: 1.1,
        devices: vec![generator],
    };
    let forecast = Forecast {
        session: Session(1),
        energy_price: 60.0,
        loss_price: 0.0,
        load: Power::default(),
        ranges: vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 2.0 }],
    };
    let (sites, start) = ([site(0), site(1)], Instant::default());
    let mut solvers = sites.each_ref().map(|site| Solver::new(Method::Curvature, site));
    solvers.iter_mut().for_each(|solver| solver.pose(&forecast, start));
    let (mut now, mut steps) = (start, Vec::new());
    for _ in 0..8 {
        for bus in [0, 1] {
            solvers[bus].step_at_tempo(&sites[bus], tempo, now);
            let message = solvers[bus].message(0).unwrap();
            solvers[1 - bus].hear(0, message);
        }
        steps.push(((now - start).as_micros(), solvers[1].setpoints()[0].p));
        now = solvers[1].next_step().expect("the wall is still moving");
    }
    steps
}

#[test]
fn the_tempo_changes_the_times_of_the_steps_and_nothing_else() {
    let hastened: Vec<_> = steps(16).into_iter().map(|(micros, output)| (16 * micros, output)).collect();
    assert_eq!(hastened, steps(1));
}
