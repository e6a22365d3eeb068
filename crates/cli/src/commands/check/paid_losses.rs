//! Foresees the sessions whose cost may not be proved, because wasting power pays.

use feederwide_central::{Optimum, optimum};
use feederwide_grid::{Case, Problem};
use feederwide_model::{Device, DeviceKind, Limit, Session, tolerance};

/// An unbalanced tree can lose its bound on the cost while `loss_price` is under this many times the cost of curtailment.
const HEADROOM: f64 = 1.25;

const INEXACT: &str = "\
Its relaxation is inexact: it wastes power that no real line would, so safe setpoints may not come within 1% of it.";
const NOT_CONVEX: &str =
    "The problem is then hardly convex, and an unbalanced tree often finds no bound on its cost.";

/// Only the worst session is solved, since a case may have thousands.
pub fn warn(case: &Case) {
    note_raised_prices(case);
    warn_of_curtailment(case);
}

fn note_raised_prices(case: &Case) {
    let used = |session: Session| case.conditions(session).loss_price_used();
    let raised = Vec::from_iter(case.sessions().filter(|&at| used(at) != case.conditions(at).loss_price));
    if let Some(&first) = raised.first() {
        eprintln!(
            "\nnote: sessions whose `loss_price` is raised, so that wasting power does not pay: {}, such as {first}, to {}",
            raised.len(),
            used(first)
        );
    }
}

/// Behind a bound on export, a MWh that is lost in the lines costs `loss_price`, and saves curtailing one.
fn warn_of_curtailment(case: &Case) {
    let trees = case.network().trees();
    let problems = case
        .sessions()
        .flat_map(|session| trees.iter().map(move |tree| (session, case.problem(tree, session))));
    let suspects = problems.filter_map(|(session, problem)| Some((likely_gain(&problem)?, session, problem)));
    let Some((_, session, problem)) = suspects.max_by(|a, b| a.0.total_cmp(&b.0)) else { return };
    // It is for `solve` to report a session without an optimum.
    let Ok(Some(best)) = optimum(&problem) else { return };
    let (curtailment, loss_price) = (cost_of_curtailment(&problem, &best), problem.loss_price());
    let binds = best.physical.binding().any(|name| ["export_max", "target"].contains(&name));
    if binds && loss_price < HEADROOM * curtailment && (problem.is_unbalanced() || !best.is_exact) {
        eprintln!(
            "\nwarning: in session {session}, a limit on export or a target curtails solar power at {curtailment:.0} a MWh, \
             and losing it in the lines costs {loss_price}"
        );
        eprintln!("{}", if problem.is_unbalanced() { NOT_CONVEX } else { INEXACT });
        eprintln!("Raise `loss_price` to {:.0}, or allow the policy `safe_but_unproved`.", 2.0 * curtailment);
    }
}

/// A guess of what wasting a MWh gains, which only ranks the sessions. Nothing unless an export is bounded in sunshine.
fn likely_gain(problem: &Problem) -> Option<f64> {
    let bounds = problem.flow_limits().flat_map(|(_, limit)| limit.bounds());
    let export_mw =
        bounds.filter(|bound| bound.kind == Limit::Export).map(|bound| bound.most_mw).reduce(f64::min)?;
    let solar_mw = Some(problem.solar_available_mw()).filter(|&mw| mw > 0.0)?;
    let load_mw: f64 = problem.loads().iter().map(|load| load.p).sum();
    let share = (solar_mw - load_mw - export_mw) / solar_mw;
    let plants = problem.priced_devices().filter(|(_, device, _)| device.kind == DeviceKind::Solar);
    let costs = plants.map(|(_, plant, range)| range.p_ref * marginal_cost(&plant, share * range.p_ref));
    Some(costs.sum::<f64>() / solar_mw - problem.loss_price())
}

/// What the last MWh costs, as a mean over all that is curtailed.
fn cost_of_curtailment(problem: &Problem, best: &Optimum) -> f64 {
    let (mut cost, mut curtailed_mw) = (0.0, 0.0);
    for ((_, device, range), setpoint) in problem.priced_devices().zip(&best.setpoints) {
        if device.kind == DeviceKind::Solar {
            let lost_mw = range.p_ref - setpoint.p;
            cost += lost_mw * marginal_cost(&device, lost_mw);
            curtailed_mw += lost_mw;
        }
    }
    if curtailed_mw > tolerance::DEVICE_MW { cost / curtailed_mw } else { 0.0 }
}

fn marginal_cost(plant: &Device, lost_mw: f64) -> f64 {
    2.0 * plant.cost_pp * lost_mw - plant.cost_p
}
