//! `feederwide solve`

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use crate::scenario::read;
use anyhow::{Context, Result};
use feederwide_central::{SolveError, solve_sessions};
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::{Policy, Session};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// Solve only this session.
    #[arg(long)]
    session: Option<u32>,
    /// Let limits be exceeded, at their prices.
    // Gains the optimum that `Policy::BestEffort` is judged by, so there is no gain to measure. Off as that policy is.
    // Turn it on to compare with a run that had it. See journal/soft-limits.md.
    #[arg(long)]
    best_effort: bool,
    /// Also write the optimal setpoints to this CSV file.
    #[arg(long, value_name = "FILE")]
    setpoints: Option<PathBuf>,
    /// How to print the result.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

pub fn run(args: &Args) -> Result<Exit> {
    let case = read(&args.case)?;
    let case = if args.best_effort { case.under(Policy::BestEffort) } else { case };
    let solved = solve_sessions(&case, args.session.map(Session), UNWATCHED);
    let (rows, setpoints) = solved.map_err(|error| match error {
        SolveError::UnknownSession(_) => bad_input(error),
        _ => error.into(),
    })?;
    if let Some(path) = &args.setpoints {
        let text = output::to_csv(&setpoints)?;
        std::fs::write(path, text).with_context(|| format!("writing {}", path.display()))?;
    }
    output::print(&rows, args.format)?;
    Ok(Exit::Success)
}
