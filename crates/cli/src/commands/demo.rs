//! `feederwide demo`

use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::{Context, Result};
use feederwide_channel::Profile;
use feederwide_faults::{ScheduledFault, Script};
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

/// The number of processes, and the time from one forecast to the next.
const WITHOUT_FAILURE: (usize, Duration) = (4, Duration::from_secs(15));

/// A takeover adds about ten seconds to its session, which must still end before the next one begins.
const WITH_FAILURE: (usize, Duration) = (8, Duration::from_secs(25));

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the case and the record into.
    #[arg(long, value_name = "DIR", default_value = "feederwide-demo")]
    out: PathBuf,
    /// Run without standbys, and kill no process. This is quicker.
    #[arg(long)]
    no_failure: bool,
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
    let has_failure = !args.no_failure;
    let (processes, period) = if has_failure { WITH_FAILURE } else { WITHOUT_FAILURE };
    introduce(&case, processes, period)?;

    let options = Options {
        program: std::env::current_exe()?,
        links: Profile::Field,
        solver: Default::default(),
        safe_but_unproved: false,
        period,
        revert: feederwide_model::DeviceTiming::default().revert,
        seed: 1,
        failover: has_failure,
        keep_nodes: false,
    };
    let run = Run::new(&case, processes, options)?;
    let scheduled_faults = if has_failure { plan_failure(&run)? } else { Vec::new() };
    let watch = super::watch::offer(run.division(), "demo")?;
    run.perform(&scheduled_faults, &record_dir, &output::progress)?;
    drop(watch);

    let allowances =
        Allowances { faults: has_failure, period_s: period.as_secs_f64(), ..Allowances::default() };
    let (verdict, mut out) = (verify_folder(&case, &record_dir, &allowances)?, io::stdout());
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

/// Chooses a process to kill, says so, and returns that fault. It spares the one that runs the centre of the tree, where
/// sessions are decided: losing that one also costs the session in progress (see `journal/failover.md`).
fn plan_failure(run: &Run) -> Result<Vec<ScheduledFault>> {
    let (case, host_of) = (run.division().case(), run.division().host_of());
    let spared = host_of[case.network().trees()[0].centre];
    let index = host_of.iter().rposition(|&host| host != spared).context("there is only one process")?;
    let (bus, host) = (case.sites()[index].bus, host_of[index]);
    let script = format!("[[fault]]\nsession = 2\nafter_s = 0.2\nwho.buses = [{bus}]\ndo.kind = 'kill'");
    writeln!(
        io::stdout(),
        "In session 2, the process of host {host} is killed for good. A standby takes over its buses.\n"
    )?;
    Ok(script.parse::<Script>()?.scheduled_faults(&run.layout(), 1)?)
}

fn introduce(case: &Case, processes: usize, period: Duration) -> io::Result<()> {
    let (devices, period_s) = (case.network().devices().len(), period.as_secs());
    writeln!(
        io::stdout(),
        "A sunny noon on a network of {BUSES} buses, {DEPTH} hops deep, with {devices} controllable devices.\n\
         Each bus has a controller that talks only to its neighbours, over links that lose 2% and take 50 ms to 2 s.\n\
         They run in {processes} processes, and get {SESSIONS} forecasts, {period_s} s apart.\n"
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
