//! Keeps `docs/develop/three-bus-example.md` true. Each of its text blocks is computed here, in the page's order.
//!
//! After a change to the solver or the certificate, write the new numbers into the page with
//! `UPDATE_DOCS=1 cargo test -p feederwide-sim three_bus`, and read it through.

use crate::record_of;
use feederwide_certificate::{Certificate, Frozen, Obstacle, Summary, conclude, summarise};
use feederwide_grid::{Case, Problem};
use feederwide_model::{Estimate, Forecast, Instant, KW_PER_MW, Power, Session};
use feederwide_sim::Options;
use feederwide_solver::{Method, Solver};
use std::path::Path;

const SESSION: Session = Session(1);
const SOURCE: usize = 0;
const CENTRE: usize = 1;
const LEAF: usize = 2;

/// The three solvers, in lock step.
struct Example {
    case: Case,
    forecasts: Vec<Forecast>,
    solvers: Vec<Solver>,
}

impl Example {
    fn new(case: Case) -> Self {
        let forecasts: Vec<_> = (0..3).map(|bus| case.forecast_at(SESSION, bus)).collect();
        let mut solvers: Vec<_> =
            case.sites().iter().map(|site| Solver::new(Method::Curvature, site)).collect();
        for (solver, forecast) in solvers.iter_mut().zip(&forecasts) {
            solver.set_forecast(forecast, Instant::default());
        }
        Self { case, forecasts, solvers }
    }

    fn problem(&self) -> Problem<'_> {
        self.case.problem(&self.case.network().trees()[0], SESSION)
    }

    /// Every bus steps, and then every message crosses its line.
    fn round(&mut self, round: u64) {
        for (solver, site) in self.solvers.iter_mut().zip(self.case.sites()) {
            solver.step(site, Instant::from_micros(70_000 * round));
        }
        for bus in 0..3 {
            for (port, &(neighbour, far_port)) in self.case.network().links(bus).iter().enumerate() {
                if let Some(message) = self.solvers[bus].message(port) {
                    self.solvers[neighbour].hear(far_port, &message);
                }
            }
        }
    }

    fn frozen(&self, bus: usize) -> Frozen<'_> {
        let (site, forecast, solver) = (&self.case.sites()[bus], &self.forecasts[bus], &self.solvers[bus]);
        Frozen {
            site,
            forecast,
            setpoints: solver.setpoints(),
            estimate: solver.estimate().balanced().unwrap(),
            ranges: &[],
            spread: solver.spread(),
            tactics: feederwide_certificate::Tactics::USUAL,
        }
    }

    fn vote(&self, bus: usize) -> Result<Summary, Obstacle> {
        summarise(&self.frozen(bus), &[], 0)
    }

    fn verdict(&self) -> Result<Certificate, Obstacle> {
        conclude(&self.frozen(CENTRE), &[(0, self.vote(SOURCE)?), (1, self.vote(LEAF)?)])
    }

    fn setpoint(&self) -> Power {
        self.solvers[LEAF].setpoints()[0]
    }

    /// Iterates until the centre accepts. Lists the rounds whose number is a power of two, and the last.
    fn iterate(&mut self) -> String {
        let mut table = format!("round{POWER_FLOW_HEADING}  a vote now\n");
        for round in 1..1000_u64 {
            self.round(round);
            let verdict = self.verdict();
            if round.is_power_of_two() || verdict.is_ok() {
                let verdict = verdict.map_or_else(|obstacle| obstacle.to_string(), |_| "is accepted".into());
                table += &format!("{round:5}{}  {verdict}\n", self.power_flow(self.setpoint()));
            }
            if verdict.is_ok() {
                return table;
            }
        }
        panic!("the example is never certified:\n{table}");
    }

    fn power_flow(&self, setpoint: Power) -> String {
        let voltage = self.problem().power_flow(&[setpoint]).unwrap().v[LEAF].sqrt();
        let cost = self.problem().assess(&[setpoint]).cost;
        format!("{:9.1}{:9.1}{voltage:17.4}{cost:8.3}", setpoint.p * KW_PER_MW, setpoint.q * KW_PER_MW + 0.0)
    }

    fn goal(&self) -> String {
        let optimum = feederwide_central::optimum(&self.problem()).unwrap().unwrap();
        let [preferred, best] = [self.problem().preferred_setpoints()[0], optimum.setpoints[0]]
            .map(|setpoint| self.power_flow(setpoint));
        format!("           {POWER_FLOW_HEADING}\nno control {preferred}\nthe optimum{best}\n")
    }

    fn estimates(&self) -> String {
        let row = |bus: usize| {
            let Estimate { v, inflow, price_p, price_q, price_v, voltage_multiplier: mu, .. } =
                self.solvers[bus].estimate().balanced().unwrap();
            let (flow, price) = (pair([inflow.p, inflow.q]), pair([price_p, price_q]));
            format!("{bus:3}{v:8.4}{flow:>20}{price:>21}{price_v:11.4}{mu:11.4}\n")
        };
        "bus       v                   S                    λ          m          μ\n".to_owned()
            + &[SOURCE, CENTRE, LEAF].map(row).concat()
    }

    /// The leaf's line at its estimated price, by the formulas of the page and not by the certificate's code.
    fn by_hand(&self) -> String {
        let Frozen { site, forecast, estimate, .. } = self.frozen(LEAF);
        let dot = |a: [f64; 2], b: [f64; 2]| a[0] * b[0] + a[1] * b[1];
        let z = site.line.map(|line| [line.r_pu, line.x_pu]).unwrap();
        let (price, m) = ([estimate.price_p, estimate.price_q], estimate.voltage_multiplier);
        let g = [-self.setpoint().p / estimate.v, -self.setpoint().q / estimate.v];
        let kappa = (forecast.loss_price * z[0] + dot(price, z) + m * dot(z, z))
            / (1.0 + 2.0 * dot(g, z) + dot(g, g) * dot(z, z));
        let parent_m = m - kappa * dot(g, g);
        let parent_price = [0, 1].map(|part| price[part] + 2.0 * (parent_m * z[part] - kappa * g[part]));
        format!("g  = {}\nκ  = {kappa:.4}\nm' = {parent_m:.4}\nλ' = {}\n", pair(g), pair(parent_price))
    }

    fn conclusion(&self) -> String {
        let Certificate { cost, bound, gap_share, .. } = self.verdict().unwrap();
        let truth = self.problem().assess(&[self.setpoint()]);
        let optimum = feederwide_central::optimum(&self.problem()).unwrap().unwrap().cost;
        assert!(truth.within_limits() && truth.cost <= cost && bound <= optimum);
        format!(
            "the cost is at most      {cost:.3}    (it is {:.3})\n\
             the optimum is at least  {bound:.3}    (it is {optimum:.3})\n\
             the gap is at most       {:.2}%\n",
            truth.cost,
            100.0 * gap_share
        )
    }

    /// What each bus records when whole controllers run the session, without repeats.
    fn events(&self) -> String {
        let record = record_of(&self.case, &Options::default());
        let row = |bus: usize| {
            let own = record.events.iter().filter(|row| row.bus == self.case.sites()[bus].bus);
            let mut kinds: Vec<_> = own.map(|row| row.kind.to_string()).collect();
            kinds.dedup();
            format!("bus {bus}:  {}\n", kinds.join(", "))
        };
        [SOURCE, CENTRE, LEAF].map(row).concat()
    }
}

const POWER_FLOW_HEADING: &str = "    p, kW  q, kvar  bus 2's |V|, pu    cost";

fn pair([real, reactive]: [f64; 2]) -> String {
    format!("({real:.4}, {reactive:.4})")
}

/// The page with these in its text blocks.
fn filled(page: &str, blocks: &[String]) -> String {
    const OPENING: &str = "```text\n";
    let mut parts = page.split(OPENING);
    let start = parts.next().unwrap().to_owned();
    assert_eq!(parts.clone().count(), blocks.len());
    parts
        .zip(blocks)
        .fold(start, |page, (part, block)| page + OPENING + block + &part[part.find("```").unwrap()..])
}

#[test]
fn the_page_shows_what_the_code_does() {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../..");
    let mut example = Example::new(Case::read(&root.join("examples/three-bus")).unwrap());
    let blocks = [
        example.goal(),
        example.iterate(),
        example.estimates(),
        example.vote(LEAF).unwrap().to_string(),
        example.by_hand(),
        example.vote(SOURCE).unwrap().to_string(),
        example.conclusion(),
        example.events(),
    ];
    let path = root.join("docs/develop/three-bus-example.md");
    let page = std::fs::read_to_string(&path).unwrap();
    let expected = filled(&page, &blocks);
    // Gains a page that is renewed and not edited by hand, so there is no gain to measure. Off since the test then
    // cannot fail. Set it after a change to the solver or the certificate. No journal entry covers it.
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(path, expected).unwrap();
    } else {
        assert!(page == expected, "the page is out of date: run this test with UPDATE_DOCS=1");
    }
}
