//! The solver on a source and a row of buses, with a generator at each.

mod balanced;
mod hostile;
mod unbalanced;
mod withdrawals;

use feederwide_model::*;
use feederwide_solver::{Message, Method, Solver};
use std::time::Duration;

/// Bus 0 is the source, and only the line that leaves it has the `rating`.
fn chain<const BUSES: usize>(rating: Option<f64>) -> [Site; BUSES] {
    std::array::from_fn(|index| {
        let bus = index as u64;
        let (parent, child) = (bus.checked_sub(1), (index + 1 < BUSES).then_some(bus + 1));
        let generator =
            Device { cost_pp: 50.0, cost_qq: 50.0, ..Device::new(DeviceId(bus), DeviceKind::Battery, 2.0) };
        Site {
            line: parent.map(|_| Line { r_pu: 1e-3, x_pu: 1e-3, i_max_pu: rating.filter(|_| bus == 1) }),
            neighbours: parent.into_iter().chain(child).map(BusId).collect(),
            v_min_pu: 0.9,
            v_max_pu: 1.1,
            devices: vec![generator],
            ..Site::new(BusId(bus))
        }
    })
}

/// At an energy price of 60, each generator gives 0.6 MW.
fn forecast(session: u32, energy_price: f64) -> Forecast {
    let ranges = vec![DeviceRange { p_ref: 0.0, p_min: 0.0, p_max: 2.0 }];
    Forecast { session: Session(session), energy_price, ranges, ..Forecast::default() }
}

fn restarted(solver: &Solver) -> Solver {
    postcard::from_bytes(&postcard::to_allocvec(solver).unwrap()).unwrap()
}

struct Row<const BUSES: usize> {
    sites: [Site; BUSES],
    solvers: [Solver; BUSES],
    now: Instant,
    time_scale: u32,
}

impl<const BUSES: usize> Row<BUSES> {
    fn new(sites: [Site; BUSES], is_deep: bool, forecast_at: impl Fn(usize) -> Forecast) -> Self {
        let solvers = sites.each_ref().map(|site| Solver::new(Method::Curvature, site));
        let mut row = Self { sites, solvers, now: Instant::default(), time_scale: 1 };
        for (bus, solver) in row.solvers.iter_mut().enumerate() {
            solver.set_approach(if is_deep {
                feederwide_model::Approach::ONE_WAY
            } else {
                feederwide_model::Approach::PATIENT
            });
            solver.set_forecast(&forecast_at(bus), row.now);
        }
        row
    }

    /// Steps one bus, and delivers what it has to say.
    fn step(&mut self, bus: usize) {
        self.solvers[bus].step_at_time_scale(&self.sites[bus], self.time_scale, self.now);
        for (port, &BusId(other)) in self.sites[bus].neighbours.iter().enumerate() {
            let bytes = self.solvers[bus].message(port).unwrap().to_bytes();
            let far_port = usize::from(0 < other && other < bus as u64);
            self.solvers[other as usize].hear(far_port, &Message::decode(&bytes).unwrap());
        }
    }

    fn run(mut self, seconds: u32) -> Self {
        for _ in 0..10 * seconds {
            self.now = self.now + Duration::from_millis(100);
            (0..BUSES).for_each(|bus| self.step(bus));
        }
        self
    }

    fn output_mw(&self, bus: usize) -> f64 {
        self.solvers[bus].setpoints()[0].p
    }
}
