//! A tree with frozen setpoints and estimates at every bus.

use crate::random::log_uniform;
use feederwide_central::{Optimum, Stalled};
use feederwide_certificate::{
    Certificate, Frozen, Obstacle, Summary, Tactics, bound_cost, conclude, summarise,
};
use feederwide_grid::{BusSpec, Case, Problem};
use feederwide_model::{Estimate, InjectionRange, Instant, Port, Power, Session, Spread, tolerance};
use feederwide_solver::{Method, Solver};
use rand::Rng;

pub const SESSION: Session = Session(1);

pub fn problem(case: &Case) -> Problem<'_> {
    case.problem(&case.network().trees()[0], SESSION)
}

pub fn optimum(case: &Case) -> Result<Option<Optimum>, Stalled> {
    feederwide_central::optimum(&problem(case))
}

/// Its voltage and its real flow, and then all that is counted in money.
pub fn numbers(estimate: &mut Estimate) -> [&mut f64; 8] {
    let Estimate {
        v, inflow, price_p, price_q, price_v, voltage_multiplier: mu, current_multiplier: nu, ..
    } = estimate;
    [v, &mut inflow.p, price_p, price_q, price_v, mu, nu, &mut estimate.price_resolution]
}

#[derive(Clone)]
pub struct FrozenTree {
    pub case: Case,
    pub setpoints: Vec<Power>,
    /// By bus, if any has some.
    pub ranges: Vec<Vec<(usize, InjectionRange)>>,
    /// Likewise.
    pub spreads: Vec<Spread>,
    pub estimates: Vec<Estimate>,
    /// How old the session is when each bus votes.
    pub are_thorough: Vec<bool>,
}

impl FrozenTree {
    /// With the true flows and voltages and a linear price, unless the voltages are far from normal.
    pub fn exact(case: Case, setpoints: Vec<Power>) -> Option<Self> {
        let problem = problem(&case);
        let state =
            problem.power_flow(&setpoints).filter(|state| state.v.iter().all(|v| (0.7..1.4).contains(v)))?;
        let estimate = |bus: usize| Estimate {
            v: state.v[bus],
            inflow: state.flow[bus],
            price_p: problem.energy_price(),
            size_mva: problem.loads()[bus].p.hypot(problem.loads()[bus].q),
            price_resolution: 0.1,
            ..Estimate::default()
        };
        let mut estimates: Vec<_> = (0..state.v.len()).map(estimate).collect();
        problem.devices().for_each(|(bus, device, _)| estimates[bus].size_mva += device.s_max_mva);
        for (bus, parent, line) in problem.lines().rev() {
            estimates[parent].size_mva += estimates[bus].size_mva;
            estimates[bus].inflow.p -= line.r_pu * state.l[bus];
            estimates[bus].inflow.q -= line.x_pu * state.l[bus];
        }
        Some(Self {
            case,
            setpoints,
            ranges: Vec::new(),
            spreads: Vec::new(),
            are_thorough: vec![false; estimates.len()],
            estimates,
        })
    }

    /// With what the solvers hold after so many rounds in lock step.
    pub fn solved(case: Case, rounds: u64) -> Self {
        let sites = case.sites();
        let mut solvers: Vec<_> = sites.iter().map(|site| Solver::new(Method::Curvature, site)).collect();
        for (bus, solver) in solvers.iter_mut().enumerate() {
            solver.set_forecast(&case.forecast_at(SESSION, bus), Instant::default());
        }
        for round in 1..=rounds {
            for bus in 0..sites.len() {
                solvers[bus].step(&sites[bus], Instant::from_micros(70_000 * round));
                for (port, &(neighbour, far_port)) in case.network().links(bus).iter().enumerate() {
                    if let Some(message) = solvers[bus].message(port) {
                        solvers[neighbour].hear(far_port, &message);
                    }
                }
            }
        }
        let setpoints = solvers.iter().flat_map(Solver::setpoints).copied().collect();
        let estimates = solvers.iter().filter_map(|solver| solver.estimate().balanced()).collect();
        Self {
            case,
            setpoints,
            ranges: Vec::new(),
            spreads: Vec::new(),
            estimates,
            are_thorough: vec![false; solvers.len()],
        }
    }

    pub fn problem(&self) -> Problem<'_> {
        problem(&self.case)
    }

    pub fn buses(&self) -> std::ops::Range<usize> {
        0..self.estimates.len()
    }

    /// The estimated voltage magnitude.
    pub fn voltage(&self, bus: usize) -> f64 {
        self.estimates[bus].v.sqrt()
    }

    /// The estimated current magnitude.
    pub fn current(&self, bus: usize) -> f64 {
        self.estimates[bus].inflow.p.hypot(self.estimates[bus].inflow.q) / self.voltage(bus)
    }

    pub fn edit(&mut self, bus: usize, mut change: impl FnMut(&mut BusSpec)) {
        let id = self.case.sites()[bus].bus;
        self.case = std::mem::take(&mut self.case).with_each_bus(|spec| {
            if spec.bus == id {
                change(spec)
            }
        });
    }

    /// Gives a bus's line this rating.
    pub fn rate(&mut self, bus: usize, i_max_pu: Option<f64>) {
        self.edit(bus, |spec| spec.feed.as_mut().expect("it is not the source").1.i_max_pu = i_max_pu);
    }

    /// Moves a bus's limit so that the tree uses this `share` of its tolerance.
    pub fn encroach(&mut self, bus: usize, limit: Obstacle, share: f64) {
        let (v, current) = (self.voltage(bus), self.current(bus));
        match limit {
            Obstacle::VoltageHigh => self.edit(bus, |spec| spec.v_max_pu = v - share * tolerance::VOLTAGE_PU),
            Obstacle::VoltageLow => self.edit(bus, |spec| spec.v_min_pu = v + share * tolerance::VOLTAGE_PU),
            _ => self.rate(bus, Some(current / (1.0 + share * tolerance::CURRENT_SHARE))),
        }
    }

    /// Makes each bus's flow and voltage wrong by up to `share` of what a vote can put up with.
    pub fn blur_flows(&mut self, dice: &mut impl Rng, share: f64) {
        for estimate in &mut self.estimates {
            estimate.v += share * dice.random_range(-0.02..0.02);
            estimate.inflow.p += share * estimate.size_mva * dice.random_range(-0.1..0.1);
            estimate.inflow.q += share * estimate.size_mva * dice.random_range(-0.1..0.1);
        }
    }

    /// Makes prices and multipliers wrong, by anything from a hair to far more than their size.
    pub fn blur_prices(&mut self, dice: &mut impl Rng) {
        let (share, afflicted) = (log_uniform(dice, 1e-4, 100.0), dice.random());
        for estimate in &mut self.estimates {
            if dice.random_bool(afflicted) {
                let mut noise = |scale: f64| share * scale * dice.random_range(-1.0..1.0);
                estimate.price_p += noise(50.0);
                estimate.price_q += noise(50.0);
                estimate.price_v += noise(50.0 * estimate.size_mva);
                estimate.voltage_multiplier += noise(estimate.voltage_multiplier.abs() + estimate.size_mva);
                estimate.current_multiplier += noise(estimate.current_multiplier + 0.01);
                estimate.price_resolution *= log_uniform(dice, 1e-3, 1e3);
            }
        }
    }

    /// Every vote on the way to `centre`, by the bus that cast it.
    pub fn votes(&self, centre: usize) -> Result<Vec<Option<Summary>>, Obstacle> {
        let mut outwards = vec![(centre, None)];
        for next in self.buses() {
            let (bus, inward) = outwards[next];
            let links = self.case.network().links(bus).iter().enumerate();
            outwards.extend(
                links.filter(|(port, _)| Some(*port) != inward).map(|(_, &(bus, port))| (bus, Some(port))),
            );
        }
        let mut votes = vec![None; outwards.len()];
        for (bus, inward) in outwards.into_iter().rev().filter_map(|(bus, inward)| Some((bus, inward?))) {
            votes[bus] = Some(self.at(bus, &votes, |own, heard| summarise(own, heard, inward))?);
        }
        Ok(votes)
    }

    /// Calls `action` with a bus's frozen state and those of its neighbours' votes that have been cast.
    pub fn at<T>(
        &self,
        bus: usize,
        votes: &[Option<Summary>],
        action: impl FnOnce(&Frozen, &[(Port, Summary)]) -> T,
    ) -> T {
        let links = self.case.network().links(bus).iter().enumerate();
        let heard: Vec<_> =
            links.filter_map(|(port, &(neighbour, _))| Some((port, votes[neighbour].clone()?))).collect();
        let own = Frozen {
            site: &self.case.sites()[bus],
            forecast: &self.case.forecast_at(SESSION, bus),
            setpoints: &self.setpoints[self.case.network().devices_at(bus)],
            ranges: self.ranges.get(bus).map_or(&[], Vec::as_slice),
            spread: &self.spreads.get(bus).copied().unwrap_or_default(),
            estimate: self.estimates[bus],
            tactics: Tactics { is_thorough: self.are_thorough[bus], ..Tactics::USUAL },
        };
        action(&own, &heard)
    }

    pub fn bound_cost(&self, centre: usize) -> Result<Certificate, Obstacle> {
        self.at(centre, &self.votes(centre)?, bound_cost)
    }

    pub fn conclude(&self, centre: usize) -> Result<Certificate, Obstacle> {
        self.at(centre, &self.votes(centre)?, conclude)
    }

    /// Checks what stands in the way of a certificate, with every bus as the centre.
    #[track_caller]
    pub fn assert_obstacle(&self, expected: Option<Obstacle>) {
        for centre in self.buses() {
            assert_eq!(self.conclude(centre).err(), expected, "centre {centre}");
        }
    }
}
