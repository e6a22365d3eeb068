//! Sets a central solver for each substation beside the record of a simulation, on the same outages.
//!
//! ```text
//! cargo run --release --example central -- CASE RECORD
//! ```
//!
//! That solver takes each device that is dark at the forecast to be at its fallback, and keeps no room for it. Its machine
//! never fails, and it has the record's steppers for free. `docs/results.md` has the figures.

use feederwide_grid::{Case, Conditions, Problem, Tree};
use feederwide_model::tolerance::DEADLINE;
use feederwide_model::{Power, Session};
use feederwide_record::{Allowances, Record, Served, ServedRow, served_in};
use rayon::prelude::*;
use std::collections::BTreeMap;
use std::error::Error;
use std::path::PathBuf;
use std::time::Instant;

/// A forecast comes in and a setpoint goes out. Each is lost once, and each try takes 2 s.
const TRANSIT_S: f64 = 8.0;

/// One session of one tree.
struct Outcome {
    /// What the controllers did.
    served: ServedRow,
    /// From the forecast until the devices have the central solver's setpoints, if it finds any.
    central_s: Option<f64>,
    /// By what share the commit costs more than those, with every device that has no setpoint at its fallback.
    gap: Option<f64>,
}

struct Run {
    case: Case,
    record: Record,
    allowances: Allowances,
}

impl Run {
    fn compare(&self, served: ServedRow) -> Outcome {
        let (network, session) = (self.case.network(), served.session);
        let tree = network.trees().iter().find(|tree| tree.source == served.source).expect("it was counted");
        let positions =
            self.record.positions.iter().filter(|row| row.time_s.is_none() && row.session <= session);
        let positions = positions.map(|row| (row.device, row.position)).collect();
        let conditions = Conditions { positions, ..self.case.conditions(session).clone() };
        let whole = Problem::new(network, tree, &conditions);
        let reduced = whole.without(self.dark_devices(tree, session));
        let started = Instant::now();
        let optimum = feederwide_central::optimum(&reduced.problem()).ok().flatten();
        let optimum = optimum.filter(|optimum| optimum.is_exact);
        let central_s = optimum.as_ref().map(|_| started.elapsed().as_secs_f64() + TRANSIT_S);
        let costs = self.committed_cost(whole, session).zip(optimum);
        let gap = costs.map(|(cost, optimum)| whole.cost_gap(cost, whole.assess(&optimum.setpoints).cost));
        Outcome { served, central_s, gap }
    }

    fn dark_devices(&self, tree: &Tree, session: Session) -> Vec<usize> {
        let (network, allowances) = (self.case.network(), &self.allowances);
        let issued_s =
            allowances.first_issue_s.unwrap_or(0.0) + allowances.period_s * f64::from(session.0 - 1);
        let is_dark = |&nth: &usize| {
            let (bus, device) = &network.devices()[tree.devices.start + nth];
            let faults = allowances.fault_times.as_ref();
            faults.is_some_and(|faults| faults.hide(network.sites()[*bus].bus, device.id, issued_s..issued_s))
        };
        (0..tree.devices.len()).filter(is_dark).collect()
    }

    fn committed_cost(&self, whole: Problem, session: Session) -> Option<f64> {
        let rows = self.record.setpoints.iter().filter(|row| row.session == session);
        let told =
            BTreeMap::from_iter(rows.map(|row| (row.device, Power { p: row.setpoint.p, q: row.setpoint.q })));
        let powers =
            whole.devices().map(|(_, own, range)| told.get(&own.id).copied().unwrap_or(own.fallback(range)));
        let is_committed = whole.devices().any(|(_, own, _)| told.contains_key(&own.id));
        is_committed.then(|| whole.assess(&Vec::from_iter(powers)).cost)
    }
}

fn median_and_worst(values: impl Iterator<Item = f64>) -> String {
    let mut values = Vec::from_iter(values);
    values.sort_by(f64::total_cmp);
    let shown =
        values.last().map(|worst| format!("median {:.2}, worst {worst:.2}", values[values.len() / 2]));
    shown.unwrap_or("none".into())
}

fn main() -> Result<(), Box<dyn Error>> {
    let arguments = Vec::from_iter(std::env::args_os().skip(1).map(PathBuf::from));
    let [case, folder] = &arguments[..] else { return Err("give a case and its record".into()) };
    let run =
        Run { case: Case::read(case)?, record: Record::read(folder)?, allowances: Allowances::read(folder)? };
    let rows = served_in(&run.case, folder, &run.allowances)?;
    let outcomes: Vec<_> = rows.par_iter().map(|&row| run.compare(row)).collect();

    let ours = Served::total(&rows);
    let mut central = Served { reachable: ours.reachable, ..Served::default() };
    for outcome in &outcomes {
        *match outcome.central_s {
            Some(seconds) if seconds <= DEADLINE.as_secs_f64() => &mut central.served,
            Some(_) => &mut central.late,
            None => &mut central.failed,
        } += outcome.served.devices.reachable;
    }
    println!("{} tree-sessions\nthe controllers: {ours}", rows.len());
    println!("  seconds: {}", median_and_worst(rows.iter().filter_map(|row| row.last_told_s)));
    println!("a central solver: {central}");
    println!("  seconds: {}", median_and_worst(outcomes.iter().filter_map(|own| own.central_s)));
    let gaps = outcomes.iter().filter_map(|own| Some(100.0 * own.gap?));
    println!("the commits cost more by, %: {}", median_and_worst(gaps));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_grid::generate::{Recipe, generate};
    use feederwide_record::{FaultTimes, Hit, Outage, ServedCounter};
    use feederwide_sim::Options;

    #[test]
    fn the_central_solver_does_without_the_devices_that_are_dark_at_the_forecast() {
        let case =
            generate(&Recipe { buses: 40, depth: 6, sessions: 2, start_hour: 3.0, ..Recipe::default() })
                .unwrap();
        let options = Options::default();
        let sinks = (ServedCounter::new(case.network()), Record::default());
        let ((counter, record), summary) = feederwide_sim::run(&case, &options, sinks).unwrap();
        let mut allowances = summary.allowances(&options);
        let rows = counter.count(case.sessions(), &allowances);

        // Only the central solver has this outage, so the second commit should be the cheaper.
        let outage =
            Outage { hit: Hit::Device, harm: Default::default(), device: None, from_s: 1.0, until_s: None };
        let by_bus = case.sites().iter().map(|site| (site.bus, vec![outage])).collect();
        allowances.fault_times = Some(FaultTimes { by_bus, ..FaultTimes::default() });
        let run = Run { case, record, allowances };
        let tree = &run.case.network().trees()[0];
        assert_eq!([1, 2].map(|session| run.dark_devices(tree, Session(session)).is_empty()), [true, false]);
        let [before, during] = [0, 1].map(|nth| run.compare(rows[nth]).gap.unwrap());
        assert!(before.abs() < 0.01 && during < -0.01, "{before}, {during}");
    }
}
