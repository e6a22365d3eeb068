//! `feederwide solve`

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use anyhow::{Context, Result, anyhow};
use feederwide_central::Optimum;
use feederwide_grid::{Case, Tree};
use feederwide_model::{BusId, DeviceId, KW_PER_MW, Power, Session};
use rayon::prelude::*;
use std::path::PathBuf;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// Solve only this session.
    #[arg(long)]
    session: Option<u32>,
    /// Also write the optimal setpoints to this CSV file.
    #[arg(long, value_name = "FILE")]
    setpoints: Option<PathBuf>,
    /// How to print the result.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

#[derive(serde::Serialize)]
struct Row {
    source: BusId,
    session: Session,
    feasible: bool,
    exact: bool,
    binding: String,
    cost: Option<f64>,
    solve_s: f64,
}

#[derive(serde::Serialize)]
struct Setpoint {
    session: Session,
    device: DeviceId,
    p_kw: f64,
    q_kvar: f64,
}

pub fn run(args: &Args) -> Result<Exit> {
    let case = Case::read(&args.case)?;
    let sessions: Vec<Session> = match args.session.map(Session) {
        Some(session) if case.has_session(session) => vec![session],
        Some(session) => return Err(bad_input(anyhow!("the case has no session {session}"))),
        None => case.sessions().collect(),
    };
    let trees = case.network().trees().iter();
    let jobs: Vec<_> = trees.flat_map(|tree| sessions.iter().map(move |&session| (tree, session))).collect();
    let solved = jobs.into_par_iter().map(|(tree, session)| solve(&case, tree, session));
    let (rows, setpoints): (Vec<Row>, Vec<Vec<Setpoint>>) = solved.collect::<Result<_>>()?;
    if let Some(path) = &args.setpoints {
        let text = output::to_csv(&setpoints.iter().flatten().collect::<Vec<_>>())?;
        std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))?;
    }
    output::print(&rows, args.format)?;
    Ok(Exit::Success)
}

fn solve(case: &Case, tree: &Tree, session: Session) -> Result<(Row, Vec<Setpoint>)> {
    let (source, problem) = (tree.source, case.problem(tree, session));
    let started = Instant::now();
    let optimum = feederwide_central::optimum(&problem)
        .with_context(|| format!("source {source}, session {session}"))?;
    let row = Row {
        source,
        session,
        feasible: optimum.is_some(),
        exact: optimum.as_ref().is_some_and(|optimum| optimum.is_exact),
        binding: optimum.iter().flat_map(|optimum| optimum.physical.binding()).collect::<Vec<_>>().join("+"),
        cost: optimum.as_ref().map(|optimum| optimum.cost),
        solve_s: started.elapsed().as_secs_f64(),
    };
    let setpoints =
        problem.devices().zip(optimum.into_iter().flat_map(|Optimum { setpoints, .. }| setpoints));
    let setpoints = setpoints.map(|((_, device, _), Power { p, q })| Setpoint {
        session,
        device: device.id,
        p_kw: KW_PER_MW * p,
        q_kvar: KW_PER_MW * q,
    });
    Ok((row, setpoints.collect()))
}
