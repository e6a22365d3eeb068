//! The optima of many sessions of a case, as tables.

use crate::{Stalled, optimum, violation};
use feederwide_grid::fairness::{Loss, Losses, Rule};
use feederwide_grid::progress::{Cancelled, JobCounter, Progress};
use feederwide_grid::{Case, Problem, Tree};
use feederwide_model::{BusId, DeviceId, KW_PER_MW, Power, Session, Violation};
use rayon::prelude::*;
use serde::Serialize;
use std::time::Instant;

/// The optimum of one session in one tree.
#[derive(Clone, Debug, Serialize)]
pub struct OptimumRow {
    /// The tree's source.
    pub source: BusId,
    /// The session.
    pub session: Session,
    /// Whether there is an optimum.
    pub feasible: bool,
    /// Whether its setpoints are right in the AC power flow.
    pub exact: bool,
    /// The kinds of limit that bind, such as `v_max+i_max`; empty if none.
    pub binding: String,
    /// The least cost an hour.
    pub cost: Option<f64>,
    /// The further price of losses in that cost, which is raised from the case's where they would earn money.
    pub loss_price: f64,
    /// How long it took to solve.
    pub solve_s: f64,
    /// The limit that cannot be kept, and where: if there is no optimum, or if with best effort the optimum exceeds any.
    pub reason: Option<String>,
}

/// What one device injects at the optimum of one session.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct OptimalSetpoint {
    /// The session.
    pub session: Session,
    /// The device.
    pub device: DeviceId,
    /// Its real power.
    pub p_kw: f64,
    /// Its reactive power.
    pub q_kvar: f64,
}

/// Why [`solve_sessions`] has no answer.
#[derive(Debug, thiserror::Error)]
pub enum SolveError {
    /// A session was asked for that the case lacks.
    #[error("the case has no session {0}")]
    UnknownSession(Session),
    /// The solver gave up on a session in the tree of this source.
    #[error("source {0}, session {1}: {2}")]
    Stalled(BusId, Session, Stalled),
    /// The caller stopped it.
    #[error(transparent)]
    Cancelled(#[from] Cancelled),
}

/// Solves every tree of `case` in parallel, in every session or in `only` that one.
pub fn solve_sessions(
    case: &Case,
    only: Option<Session>,
    progress: Progress,
) -> Result<(Vec<OptimumRow>, Vec<OptimalSetpoint>), SolveError> {
    let sessions: Vec<Session> = match only {
        Some(session) if case.has_session(session) => vec![session],
        Some(session) => return Err(SolveError::UnknownSession(session)),
        None => case.sessions().collect(),
    };
    let (trees, mut losses) = (case.network().trees(), Losses::default());
    let (counter, mut solved) = (JobCounter::new(progress, trees.len() * sessions.len()), Vec::new());
    // Under a rule of fairness, each session's costs follow from the optima before it.
    let has_rule = trees.iter().any(|tree| case.rule_at(tree.buses.start) != Rule::LeastCost);
    for together in sessions.chunks(if has_rule { 1 } else { usize::MAX }) {
        let each = together.par_iter().map(|&session| {
            let mut conditions = case.conditions(session).clone();
            conditions.costs.extend(losses.offers(case, &conditions));
            let of_tree = |(place, tree): (usize, &Tree)| {
                let own = solve(&Problem::new(case.network(), tree, &conditions), tree.source, session)?;
                Ok(counter.count().map(|()| (place, own))?)
            };
            trees.par_iter().enumerate().map(of_tree).collect()
        });
        for (place, (row, setpoints, lost)) in
            each.collect::<Result<Vec<Vec<_>>, SolveError>>()?.into_iter().flatten()
        {
            lost.into_iter().for_each(|(device, loss)| losses.add(device, loss));
            solved.push((place, (row, setpoints)));
        }
    }
    solved.sort_by_key(|&(place, _)| place);
    let (rows, setpoints): (_, Vec<Vec<_>>) = solved.into_iter().map(|(_, own)| own).unzip();
    Ok((rows, setpoints.concat()))
}

fn why_infeasible(problem: &Problem) -> String {
    match violation(problem) {
        Ok(Some(violation)) => violation.to_string(),
        Ok(None) => "the voltage collapses".to_owned(),
        Err(stalled) => stalled.to_string(),
    }
}

type Solved = (OptimumRow, Vec<OptimalSetpoint>, Vec<(DeviceId, Loss)>);

fn solve(problem: &Problem, source: BusId, session: Session) -> Result<Solved, SolveError> {
    let started = Instant::now();
    let posed = problem.with_free_bids();
    let problem = &posed.problem();
    let optimum = optimum(problem).map_err(|stalled| SolveError::Stalled(source, session, stalled))?;
    let row = OptimumRow {
        source,
        session,
        feasible: optimum.is_some(),
        exact: optimum.as_ref().is_some_and(|optimum| optimum.is_exact),
        binding: optimum.iter().flat_map(|optimum| optimum.physical.binding()).collect::<Vec<_>>().join("+"),
        cost: optimum.as_ref().map(|optimum| optimum.cost),
        loss_price: problem.loss_price(),
        solve_s: started.elapsed().as_secs_f64(),
        reason: match &optimum {
            None => Some(why_infeasible(problem)),
            Some(_) if !problem.is_best_effort() => None,
            Some(optimum) => problem.violations(&optimum.setpoints).first().map(Violation::to_string),
        },
    };
    let powers = optimum.map(|optimum| optimum.setpoints).unwrap_or_default();
    let setpoints = problem.devices().zip(powers.iter().copied());
    let setpoints = setpoints.map(|((_, device, _), Power { p, q })| OptimalSetpoint {
        session,
        device: device.id,
        p_kw: KW_PER_MW * p,
        q_kvar: KW_PER_MW * q,
    });
    Ok((row, setpoints.collect(), Loss::of_each(problem, powers)))
}
