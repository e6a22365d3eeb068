//! A local optimum of an unbalanced feeder's exact AC problem, by a primal-dual interior-point method.
//!
//! No convex relaxation is tight enough here. So each step linearises the circuit about the present iterate, and solves
//! Newton's equations by one elimination along the tree. A first search loosens all limits alike, and tightens them until
//! they hold or no setpoints can do better. A second one lowers the cost. The answer is put through the exact power flow
//! and keeps the limits, so the true optimum is no higher.

mod bound;
mod bus;
mod device;
mod elimination;
mod flows;
mod search;

use crate::{Optimum, Stalled};
use feederwide_grid::{Assessment, Problem};
use feederwide_model::{Limit, Power, Violation};
use search::{Aim, PACES, Search};

const MOST_STEPS: usize = 300;
/// An answer may exceed the limits by this share of their tolerances.
const SETTLED: f64 = 0.01;
/// The search for the least cost ends once it has no more than this share of that to gain.
const COST_ACCURACY: f64 = 1e-6;
/// The same for the least excess.
const EXCESS_ACCURACY: f64 = 1e-3;

/// Setpoints that keep the limits, or else come as near to that as any that were found.
struct Safest {
    setpoints: Vec<Power>,
    physical: Assessment,
    /// The kind of limit that holds them back most.
    dearest_limit: Option<Limit>,
}

/// The cheapest setpoints that were found to keep the limits. If none were, the problem is taken to be infeasible.
pub fn optimum(problem: &Problem) -> Result<Option<Optimum>, Stalled> {
    let safe = safest(problem).filter(|safest| safest.physical.worst_excess < SETTLED);
    safe.map(|safe| cheapest(problem, &safe.setpoints, safe.physical)).transpose()
}

/// See [`crate::violation`].
pub fn violation(problem: &Problem) -> Option<Violation> {
    let nearest = safest(problem)?;
    nearest.physical.violation(nearest.dearest_limit?)
}

/// On a weak line, a start can have a power flow far from the usual one, from which no step leads back. The next is then tried.
fn safest(problem: &Problem) -> Option<Safest> {
    let mut best: Option<Safest> = None;
    for (start, pace) in starts(problem).into_iter().zip(PACES) {
        let physical = problem.assess(&start);
        if physical.worst_excess < 0.0 {
            return Some(Safest { setpoints: start, physical, dearest_limit: None });
        }
        let Some(mut search) = Search::new(problem, &start, Aim::LeastExcess, pace) else { continue };
        for steps in 1..=MOST_STEPS {
            let accuracy = (0.1 * SETTLED).max(EXCESS_ACCURACY * search.loosening());
            let is_settled = search.step(accuracy).filter(|_| steps < MOST_STEPS);
            if is_settled == Some(false) && search.loosening() >= 0.0 {
                continue;
            }
            let setpoints = search.setpoints();
            let physical = problem.assess(&setpoints);
            if best.as_ref().is_none_or(|best| physical.worst_excess < best.physical.worst_excess) {
                best = Some(Safest { setpoints, physical, dearest_limit: Some(search.dearest_limit()) });
            }
            let is_borne_out = physical.worst_excess < search.loosening() + accuracy;
            if physical.worst_excess < 0.0 || is_settled == Some(true) && is_borne_out {
                return best;
            }
            if is_settled.is_none() {
                break;
            }
        }
    }
    best
}

/// The local optimum that is reached from a `start` that keeps the limits.
fn cheapest(problem: &Problem, start: &[Power], physical: Assessment) -> Result<Optimum, Stalled> {
    // An interior-point method needs an interior.
    let loosening = (physical.worst_excess + SETTLED).max(0.0) / 2.0;
    for pace in PACES {
        let search = Search::new(problem, start, Aim::LeastCost { loosening }, pace);
        let mut search = search.expect("safe setpoints have a power flow");
        let mut cost = physical.cost + physical.forgiven;
        for _ in 0..MOST_STEPS {
            let Some(is_settled) = search.step(COST_ACCURACY / problem.relative_gap(cost + 1.0, cost)) else {
                break;
            };
            if is_settled {
                let setpoints = search.setpoints();
                let physical = problem.assess(&setpoints);
                if physical.worst_excess < SETTLED {
                    let before = std::mem::replace(&mut cost, physical.cost + physical.forgiven);
                    if problem.relative_gap(before, cost).abs() < COST_ACCURACY {
                        return Ok(Optimum { cost, setpoints, physical, is_exact: true });
                    }
                }
            }
        }
    }
    Err(Stalled("its steps did not settle".to_owned()))
}

fn starts(problem: &Problem) -> [Vec<Power>; 3] {
    [None, Some(0.0), Some(f64::INFINITY)].map(|p| {
        let devices = problem.devices();
        devices
            .map(|(_, device, range)| device.nearest(range, Power { p: p.unwrap_or(range.p_ref), q: 0.0 }))
            .collect()
    })
}
