//! The central optimum of the branch-flow relaxation, by Clarabel. It is the yardstick for the cost promise,
//! and no setpoint depends on it. For an unbalanced feeder it is a local optimum of the exact AC problem instead.
//!
//! ```
//! use feederwide_grid::generate::{Recipe, generate};
//! use feederwide_model::Session;
//!
//! let case = generate(&Recipe { buses: 40, depth: 6, ..Recipe::default() })?;
//! let problem = case.problem(&case.network().trees()[0], Session(1));
//! let optimum = feederwide_central::optimum(&problem)?.expect("noon is feasible");
//! assert!(optimum.is_exact);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

mod conic;
mod relaxation;
mod sessions;
mod unbalanced;

pub use sessions::{OptimalSetpoint, OptimumRow, SolveError, solve_sessions};

use feederwide_grid::{Assessment, Problem};
use feederwide_model::{Power, Violation, tolerance};
use relaxation::{natural_sizes, relaxation, roomy_sizes};

/// The best that the relaxation allows.
#[derive(Clone, Debug, PartialEq)]
pub struct Optimum {
    /// The least cost an hour.
    pub cost: f64,
    /// Setpoints that reach it in the relaxation, one for each device of the tree.
    pub setpoints: Vec<Power>,
    /// What those setpoints do in the AC power flow.
    pub physical: Assessment,
    /// Whether they are right there too: within the limits and the cost tolerance. If not, the relaxation has
    /// invented losses.
    pub is_exact: bool,
}

/// The solver could neither solve a problem nor prove it infeasible.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the central solver stopped without an answer: {0}")]
pub struct Stalled(String);

/// An optimum, and the sizes that suit its flows.
type Answer = Result<Option<(Optimum, Vec<f64>)>, Stalled>;

/// Losses that earn money are limited by the voltages, however light the load. So a lighter tree is also scaled like this one.
const LIGHT_TREE_MVA: f64 = 1.0;
const MOST_SCALINGS: usize = 4;

/// The optimum of the relaxation, or nothing if it is infeasible. An unbalanced problem is not relaxed, so its
/// optimum is always exact.
pub fn optimum(problem: &Problem) -> Result<Option<Optimum>, Stalled> {
    if problem.is_unbalanced() {
        return unbalanced::optimum(problem);
    }
    let sizes = natural_sizes(problem);
    // Badly scaled, the solver stalls or stops short of the optimum. The lower answer is the stricter yardstick.
    let again = |before: Answer, sizes: &[f64]| match before {
        Err(_) => solve(problem, sizes),
        Ok(None) => Ok(None),
        Ok(Some(before)) => {
            let other = solve(problem, sizes).ok().flatten();
            Ok(other.filter(|other| problem.cost_gap(before.0.cost, other.0.cost) > 1e-5).or(Some(before)))
        }
    };
    let seems_exact = |answer: &Answer| matches!(answer, Ok(Some((Optimum { is_exact: true, .. }, _))));
    let mut answer = solve(problem, &sizes);
    if !seems_exact(&answer) || problem.energy_price() + problem.loss_price() == 0.0 {
        answer = again(answer, &roomy_sizes(problem, sizes[0]));
    }
    if sizes[0] < LIGHT_TREE_MVA && answer.is_err() {
        answer = again(answer, &roomy_sizes(problem, LIGHT_TREE_MVA));
    }
    // Invented currents may be far from any of those sizes, and the cost is then only an estimate.
    let Some((found, found_sizes)) = answer? else { return Ok(None) };
    Ok(Some(if found.is_exact { found } else { well_scaled(problem, found_sizes).unwrap_or(found) }))
}

/// Solves again at the sizes of each answer's own flows, until it has found one whose flows are of the sizes that it was given.
fn well_scaled(problem: &Problem, mut sizes: Vec<f64>) -> Option<Optimum> {
    for _ in 0..MOST_SCALINGS {
        let (optimum, found) = solve(problem, &sizes).ok()??;
        if sizes.iter().zip(&found).all(|(given, found)| (given / found).log10().abs() <= 1.0) {
            return Some(optimum);
        }
        sizes = found;
    }
    None
}

/// For a problem without an optimum: the limit that is most to blame, where the setpoints that come nearest to keeping
/// all limits miss it most. Nothing if the voltage collapses whatever the devices do.
pub fn violation(problem: &Problem) -> Result<Option<Violation>, Stalled> {
    if problem.is_unbalanced() {
        return Ok(unbalanced::violation(problem));
    }
    // Fictitious losses are free here, so the power flow may also break limits that are not to blame. The multipliers tell.
    let (program, _) = relaxation(problem, &natural_sizes(problem));
    let Some(nearest) = program.least_violation().solve()? else { return Ok(None) };
    let physical = problem.assess(&nearest.setpoints);
    Ok(nearest.dearest_limit.and_then(|limit| physical.violation(limit)))
}

fn solve(problem: &Problem, sizes: &[f64]) -> Answer {
    let (program, currents) = relaxation(problem, sizes);
    let Some(solution) = program.solve()? else { return Ok(None) };
    let mut found_sizes = natural_sizes(problem);
    for (bus, l) in currents {
        found_sizes[bus] = found_sizes[bus].max(solution.value(l).max(0.0).sqrt());
    }
    let (cost, setpoints) = (solution.cost, solution.setpoints);
    let physical = problem.assess(&setpoints);
    let is_exact = problem.cost_gap(physical.cost, cost) <= tolerance::COST_SHARE && physical.is_feasible();
    Ok(Some((Optimum { cost, setpoints, physical, is_exact }, found_sizes)))
}
