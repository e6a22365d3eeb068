//! `feederwide demo`

use super::watch::{ANY_PORT, announce, offer};
use crate::exit::Exit;
use crate::output::{self, Format};
use anyhow::{Context, Result, anyhow};
use feederwide_central::solve_sessions;
use feederwide_client::Snapshot;
use feederwide_faults::Script;
use feederwide_fleet::run::Run;
use feederwide_grid::Case;
use feederwide_grid::generate::{Recipe, generate};
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::{HostId, Session};
use feederwide_node::{BusStatus, NodeStatus};
use feederwide_record::{Allowances, SessionRow, report};
use feederwide_sim::{Faults, MachineStatus, Options};
use feederwide_watch::Watch;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

const TITLE: &str = "demo";
const SESSIONS: usize = 3;

/// The simulator is held back to this multiple of real time, so that the live view can be followed.
const SPEED_MAX: u32 = 2;

/// The terminal is told how a simulated session stands after every so many virtual seconds.
const PROGRESS_EVERY_S: u64 = 5;

/// An empty file in a case that the next demo may overwrite.
const DEMO_MARK: &str = "made-by-demo";

struct Size {
    buses: usize,
    depth: usize,
    hosts: usize,
    /// The time from one forecast to the next, within which a session must end, takeover included.
    period: Duration,
    /// With fewer cores than this, real processes could miss their deadlines. The simulator just takes longer.
    cores: usize,
}

const FULL: Size = Size { buses: 12_000, depth: 300, hosts: 32, period: Duration::from_secs(60), cores: 12 };
const SMALL: Size = Size { buses: 120, depth: 12, hosts: 8, period: Duration::from_secs(25), cores: 2 };

#[derive(clap::Args)]
pub struct Args {
    /// The folder to write the case and the record into.
    #[arg(long, value_name = "DIR", default_value = "feederwide-demo")]
    out: PathBuf,
    /// Run 120 buses and not 12,000. That takes about a minute.
    // Gains a shorter demo. The journal has no time for it, and 143 to 204 s for the full one. Off since the demo is to
    // show the full size. Turn it on for a quick look. See journal/operating.md, "The demo".
    #[arg(long)]
    small: bool,
}

#[derive(serde::Serialize)]
struct Row {
    session: Session,
    without_control: &'static str,
    applied_in_s: Option<f64>,
    cost_gap_percent: Option<f64>,
    proven_below_percent: Option<f64>,
    over_no_margins_percent: Option<f64>,
}

pub fn run(args: &Args) -> Result<Exit> {
    let Size { buses, depth, hosts, period, cores: needed } = if args.small { SMALL } else { FULL };
    let case = generate(&Recipe { buses, depth, sessions: SESSIONS, ..Recipe::default() })?
        .with_curves()
        .with_sized_margins();
    let (case_dir, record) = (args.out.join("case"), args.out.join("record"));
    let mark = case_dir.join(DEMO_MARK);
    let written = if mark.exists() { case.overwrite(&case_dir) } else { case.write(&case_dir) };
    let written = written.and_then(|()| std::fs::write(mark, "")).map_err(crate::folders::blame);
    written.with_context(|| format!("writing {}", case_dir.display()))?;

    let (devices, period_s) = (case.network().devices().len(), period.as_secs());
    say!(
        "A sunny noon on a network of {buses} buses, {depth} hops deep, with {devices} controllable devices.\n\
         Each bus has a controller that talks only to its neighbours, over links that lose 2% and take 50 ms to 2 s.\n\
         Inverters follow volt-var curves through their setpoints, and the sessions keep a margin inside the limits.\n\
         The controllers are shared among {hosts} hosts, and get {SESSIONS} forecasts, {period_s} s apart."
    )?;
    let cores = thread::available_parallelism()?.get();
    let are_real = cores >= needed;
    let hosts_are = if are_real { "real processes: those" } else { "simulated: real processes" };
    say!("The hosts are {hosts_are} need {needed} cores, and this machine has {cores}.")?;
    let mut options = Options { period, machines: Some(hosts), failover: true, ..Options::default() };
    let host_of = options.machine_of(&case)?;
    options.faults = Faults::Scripted(plan_failure(&case, &host_of)?);
    if are_real {
        let run = Run::new(&case, hosts, options)?;
        let _watch = offer(run.division(), TITLE)?;
        run.perform(&record, &output::progress)?;
    } else {
        in_simulator(&case, &options, &host_of, &record)?;
    }

    say!("\nThe record, checked against an AC power flow and a central solver:\n")?;
    let report = report::write(
        &case,
        &record,
        &Allowances::read(&record)?,
        TITLE,
        &[],
        feederwide_plant::replay,
        UNWATCHED,
    )?;
    let (bare, _) = solve_sessions(&case.clone().with_margins(0.0, 0.0), None, UNWATCHED)?;
    let rows = report.verdict.sessions.iter().zip(bare).map(|(row, bare)| Row::of(&case, row, bare.cost));
    output::print(&Vec::from_iter(rows), Format::Table)?;
    say!("\nThe gap is to the optimum with margins. The last column also counts what those cost.")?;
    report.verdict.sessions.iter().filter_map(SessionRow::skipped).try_for_each(|line| say!("{line}"))?;
    let (breaches, sessions) = (report.verdict.breaches, report.verdict.sessions);
    breaches.iter().try_for_each(|breach| say!("BROKEN: {breach}"))?;
    say!("\n{} promises broken. The case and the record are in {}.", breaches.len(), args.out.display())?;
    say!("To see the report, open {} in a browser.", report.path.display())?;
    Ok(crate::commands::verify::exit(breaches.is_empty(), &sessions))
}

fn in_simulator(case: &Case, options: &Options, host_of: &[usize], record: &Path) -> Result<()> {
    let hosts = options.machines.expect("the demo says how many");
    let addresses = vec!["simulated".to_owned(); hosts];
    let watch = announce(Watch::serve(case, addresses, host_of, TITLE, ANY_PORT)?)?;
    let (began, mut said) = (Instant::now(), String::new());
    let mut viewer = |elapsed: Duration, mut machines: BTreeMap<HostId, MachineStatus>| {
        thread::sleep((elapsed / SPEED_MAX).saturating_sub(began.elapsed()));
        let progress = elapsed.as_secs().is_multiple_of(PROGRESS_EVERY_S).then(|| progress_of(&machines));
        if let Some(progress) = progress.filter(|progress| *progress != said) {
            output::progress(&progress);
            said = progress;
        }
        for host in 0..hosts {
            let machine = machines.remove(&HostId(host as u32)).ok_or_else(|| anyhow!("it is down"));
            watch.show(host, machine.map(|machine| snapshot_of(case, machine)));
        }
    };
    feederwide_sim::record_in_view(case, options, record, UNWATCHED, Some(&mut viewer))?;
    Ok(())
}

/// Says that the host of the centre, where sessions are decided, is to be killed, and returns that fault.
fn plan_failure(case: &Case, host_of: &[usize]) -> Result<Script> {
    let index = case.network().trees()[0].centre;
    let (bus, host) = (case.sites()[index].bus, host_of[index]);
    say!("In session 2, host {host} is killed for good. A standby takes over its buses.\n")?;
    Ok(format!("[[fault]]\nsession = 2\nafter_s = 0.2\nwho.buses = [{bus}]\ndo.kind = 'kill'").parse()?)
}

/// How many buses are in each phase of the newest session.
fn progress_of(machines: &BTreeMap<HostId, MachineStatus>) -> String {
    let buses = || machines.values().flat_map(|machine| &machine.buses);
    let Some(session) = buses().map(|bus| bus.session).max().filter(|session| session.0 > 0) else {
        return "the buses are finding the centres of their trees".to_owned();
    };
    let mut counts = BTreeMap::<_, usize>::new();
    for bus in buses().filter(|bus| bus.session == session) {
        *counts.entry(bus.phase).or_default() += 1;
    }
    let parts = counts.into_iter().map(|(phase, count)| format!("{count} {}", <&str>::from(phase)));
    format!("session {session}: {}", Vec::from_iter(parts).join(", "))
}

/// As much of a real node's answer as the live view needs.
fn snapshot_of(case: &Case, MachineStatus { failover, buses }: MachineStatus) -> Snapshot {
    let describe = |status: feederwide_controller::Status| {
        let site = &case.sites()[case.network().bus_index(status.bus).expect("it is a bus of the case")];
        BusStatus::new(site, status, Vec::new())
    };
    let node = NodeStatus { failover: Some(failover), ..NodeStatus::default() };
    Snapshot { node, buses: buses.into_iter().map(describe).collect() }
}

impl Row {
    fn of(case: &Case, row: &SessionRow, without_margins: Option<f64>) -> Self {
        let problem = case.problem(&case.network().trees()[0], row.session);
        let is_safe = problem.assess(&problem.preferred_setpoints()).within_limits();
        Self {
            session: row.session,
            without_control: if is_safe { "within limits" } else { "limits broken" },
            applied_in_s: row.seconds,
            cost_gap_percent: row.gap_percent,
            proven_below_percent: row.certified_gap_percent,
            over_no_margins_percent: row
                .money
                .zip(without_margins)
                .map(|(money, least)| 100.0 * problem.relative_gap(money, least)),
        }
    }
}
