//! An unbalanced tree whose solvers have settled, and whose votes can flow to any bus.

use feederwide_certificate::unbalanced::{Frozen, bound_cost, summarise};
use feederwide_certificate::{Certificate, Obstacle, Summary, Tactics};
use feederwide_grid::generate::{Recipe, Shape, generate};
use feederwide_grid::{Assessment, Case, Problem};
use feederwide_model::{InjectionRange, Instant, PhaseEstimate, Port, Power, Session, Site, Spread};
use feederwide_solver::{Method, Solver};

pub const SESSION: Session = Session(1);

#[derive(Clone)]
pub struct FrozenTree {
    pub case: Case,
    /// With their regulators and capacitors in the session's positions.
    pub sites: Vec<Site>,
    pub setpoints: Vec<Power>,
    /// By bus, if any has some.
    pub ranges: Vec<Vec<(usize, InjectionRange)>>,
    /// Likewise.
    pub spreads: Vec<Spread>,
    pub estimates: Vec<PhaseEstimate>,
    pub tactics: Tactics,
}

/// A small feeder at noon or in the evening, on which limits tend to bind.
pub fn random_case(seed: u64) -> Case {
    let shape = [Shape::Feeder, Shape::Comb, Shape::Bushy, Shape::Chain][seed as usize / 2 % 4];
    let start_hour = [12.0, 19.0][seed as usize % 2];
    let recipe = Recipe { buses: 24, depth: 7, shape, start_hour, sessions: 1, seed, ..Recipe::default() };
    generate(&recipe).unwrap().unbalanced(seed)
}

/// The case whose files have these rows, with energy and loss prices of 50.
#[expect(clippy::disallowed_methods, reason = "a case is most easily written as its files")]
pub fn case_of(buses: &str, devices: &str, forecast: &str) -> Case {
    let folder = tempfile::tempdir().unwrap();
    for (name, columns, rows) in [
        ("buses.csv", "bus,parent,phases,r_pu,x_pu,i_max_pu,v_min_pu,v_max_pu,angle_deg", buses),
        ("devices.csv", "device,bus,connection,kind,s_max_kva,q_per_p,cost_p,cost_pp,cost_qq", devices),
        ("forecast.csv", "session,bus,device,connection,p_kw,q_kvar,p_min_kw,p_max_kw", forecast),
        ("sessions.csv", "session,energy_price,loss_price", "1,50,50"),
    ] {
        std::fs::write(folder.path().join(name), format!("{columns}\n{rows}")).unwrap();
    }
    Case::read(folder.path()).unwrap()
}

/// The cell of a three-phase line's `r_pu` or `x_pu`.
pub fn matrix(own: f64, mutual: f64) -> String {
    format!("{own} {mutual} {mutual} {mutual} {own} {mutual} {mutual} {mutual} {own}")
}

pub fn problem(case: &Case) -> Problem<'_> {
    case.problem(&case.network().trees()[0], SESSION)
}

impl FrozenTree {
    /// Sweeps up and down the tree until the solvers have had time to settle.
    pub fn settled(case: Case) -> Self {
        let (network, problem) = (case.network(), problem(&case));
        let positioned =
            |(bus, site): (usize, &Site)| Site { wiring: Some(problem.wiring(bus).into()), ..site.clone() };
        let sites: Vec<_> = case.sites().iter().enumerate().map(positioned).collect();
        let mut solvers: Vec<_> = sites.iter().map(|site| Solver::new(Method::Curvature, site)).collect();
        for (solver, own) in solvers.iter_mut().zip(case.forecast(SESSION)) {
            solver.set_forecast(&own, Instant::default());
        }
        for sweep in 0..120 {
            for bus in (0..sites.len()).map(|at| if sweep % 2 == 0 { sites.len() - 1 - at } else { at }) {
                solvers[bus].step_at_time_scale(&sites[bus], 1, Instant::from_micros(250_000 * sweep));
                for (port, &(neighbour, far_port)) in network.links(bus).iter().enumerate() {
                    let message = solvers[bus].message(port).unwrap();
                    solvers[neighbour].hear(far_port, &message);
                }
            }
        }
        let setpoints = solvers.iter().flat_map(Solver::setpoints).copied().collect();
        let estimates = solvers.iter().filter_map(|solver| solver.estimate().unbalanced()).collect();
        Self {
            case,
            sites,
            setpoints,
            ranges: Vec::new(),
            spreads: Vec::new(),
            estimates,
            tactics: Tactics { pairs_legs: true, ..Tactics::USUAL },
        }
    }

    pub fn problem(&self) -> Problem<'_> {
        problem(&self.case)
    }

    /// Its case, with every limit moved inwards.
    pub fn tightened(&self, voltage_pu: f64, current_share: f64) -> Case {
        self.case.clone().with_each_bus(|spec| {
            let Some((_, line)) = &mut spec.feed else { return };
            line.i_max_pu = line.i_max_pu.map(|rating| rating * (1.0 - current_share));
            (spec.v_min_pu, spec.v_max_pu) = (spec.v_min_pu + voltage_pu, spec.v_max_pu - voltage_pu);
        })
    }

    /// What the setpoints do in the exact power flow.
    pub fn truth(&self) -> Assessment {
        self.problem().assess(&self.setpoints)
    }

    pub fn certify_at(&self, centre: usize) -> Result<Certificate, Obstacle> {
        self.vote(centre, None, bound_cost)
    }

    /// The summary that `bus` sends on `port`.
    pub fn summary(&self, bus: usize, port: Port) -> Result<Summary, Obstacle> {
        self.vote(bus, Some(port), |own, heard| summarise(own, heard, port))
    }

    /// Lets `merge` judge a bus together with the summaries of all its neighbours but the one on the port `towards`.
    pub fn vote<T>(
        &self,
        bus: usize,
        towards: Option<Port>,
        merge: impl FnOnce(&Frozen, &[(Port, Summary)]) -> Result<T, Obstacle>,
    ) -> Result<T, Obstacle> {
        let network = self.case.network();
        let outer = network.links(bus).iter().enumerate().filter(|(port, _)| Some(*port) != towards);
        let heard =
            outer.map(|(port, &(neighbour, far_port))| Ok((port, self.summary(neighbour, far_port)?)));
        let own = Frozen {
            site: &self.sites[bus],
            tactics: Tactics {
                narrows_regions: bus.is_multiple_of(3) && self.sites[bus].softness != Default::default(),
                ..self.tactics
            },
            forecast: &self.case.forecast_at(SESSION, bus),
            setpoints: &self.setpoints[network.devices_at(bus)],
            ranges: self.ranges.get(bus).map_or(&[], Vec::as_slice),
            spread: &self.spreads.get(bus).copied().unwrap_or_default(),
            estimate: &self.estimates[bus],
        };
        merge(&own, &heard.collect::<Result<Vec<_>, _>>()?)
    }
}
