//! `feederwide demo`

use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::{Context, Result};
use feederwide_channel::Profile;
use feederwide_fleet::run::{Options, Run};
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_model::Session;
use feederwide_record::{Allowances, SessionRow, verify_folder};
use std::io::{self, Write};
use std::path::PathBuf;
use std::time::Duration;

const BUSES: usize = 120;
const DEPTH: usize = 12;
const SESSIONS: usize = 3;
const PROCESSES: usize = 4;
const PERIOD: Duration = Duration::from_secs(15);

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the case and the record into.
    #[arg(long, value_name = "DIR", default_value = "feederwide-demo")]
    out: PathBuf,
}

#[derive(serde::Serialize)]
struct Row<'a> {
    session: Session,
    without_control: &'static str,
    limits_held: &'a str,
    applied_in_s: Option<f64>,
    cost_gap_percent: Option<f64>,
    proven_below_percent: Option<f64>,
}

pub fn run(args: &Args) -> Result<Exit> {
    let case = generate(&Recipe { buses: BUSES, depth: DEPTH, sessions: SESSIONS, ..Recipe::default() })?;
    let (case_dir, record_dir) = (args.out.join("case"), args.out.join("record"));
    case.write(&case_dir).with_context(|| format!("writing {}", case_dir.display()))?;
    introduce(&case)?;

    let options = Options {
        program: std::env::current_exe()?,
        links: Profile::Field,
        solver: Default::default(),
        safe_but_unproved: false,
        period: PERIOD,
        revert: feederwide_model::DeviceTiming::default().revert,
        seed: 1,
        failover: false,
        keep_nodes: false,
    };
    Run::new(&case, PROCESSES, options)?.perform(&[], &record_dir, &output::progress)?;

    let (verdict, mut out) = (verify_folder(&case, &record_dir, &Allowances::default())?, io::stdout());
    writeln!(out, "\nThe record, checked against an AC power flow and a central solver:\n")?;
    output::print(
        &verdict.sessions.iter().map(|row| Row::of(&case, row)).collect::<Vec<_>>(),
        Format::Table,
    )?;
    verdict.breaches.iter().try_for_each(|breach| writeln!(out, "BROKEN: {breach}"))?;
    let broken = verdict.breaches.len();
    writeln!(out, "\n{broken} promises broken. The case and the record are in {}.", args.out.display())?;
    super::report::write_page(&case, &record_dir, "demo")?;
    Ok(if broken == 0 { Exit::Success } else { Exit::CheckFailed })
}

fn introduce(case: &Case) -> io::Result<()> {
    let (devices, period_s) = (case.network().devices().len(), PERIOD.as_secs());
    writeln!(
        io::stdout(),
        "A sunny noon on a network of {BUSES} buses, {DEPTH} hops deep, with {devices} controllable devices.\n\
         Each bus has a controller that talks only to its neighbours, over links that lose 2% and take 50 ms to 2 s.\n\
         They run in {PROCESSES} processes, and get {SESSIONS} forecasts, {period_s} s apart.\n"
    )
}

impl<'a> Row<'a> {
    fn of(case: &Case, row: &'a SessionRow) -> Self {
        let problem = case.problem(&case.network().trees()[0], row.session);
        let is_safe = problem.assess(&problem.preferred_setpoints()).within_limits();
        Self {
            session: row.session,
            without_control: if is_safe { "within limits" } else { "limits broken" },
            limits_held: &row.binding,
            applied_in_s: row.seconds,
            cost_gap_percent: row.gap_percent,
            proven_below_percent: row.certified_gap_percent,
        }
    }
}
