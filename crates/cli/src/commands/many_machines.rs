//! `feederwide feed`, `plant`, `outages`, `collect` and `merge`: the parts of a run on many machines.

use super::run::print_plant;
use crate::exit::{Exit, bad_input};
use crate::scenario::PolicyFlags;
use crate::{hosts, output, scenario};
use anyhow::Result;
use feederwide_channel::LinkLayout;
use feederwide_faults::Script;
use feederwide_fleet::{Logbooks, Outage, ScriptedFleet, Timetable};
use feederwide_grid::Case;
use feederwide_model::Policy;
use feederwide_node::files;
use feederwide_sim::{Faults, Options};
use feederwide_testnode::BenchConfig;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

#[derive(clap::Args)]
pub struct Feed {
    /// The bundle of a node that runs on this machine.
    bundle: PathBuf,
    /// When session 1 is due, in seconds since 1970 (see `date +%s`). Give every host the same.
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// The time from one forecast to the next.
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = scenario::period)]
    period_s: Duration,
}

pub fn feed(args: &Feed) -> Result<Exit> {
    let (bundle, bench) = BenchConfig::read(&args.bundle).map_err(bad_input)?;
    let start = UNIX_EPOCH + Duration::from_secs(args.start.into());
    feederwide_fleet::feed(&bundle, &bench, Timetable { start, period: args.period_s }, &output::progress)?;
    Ok(Exit::Success)
}

#[derive(clap::Args)]
pub struct Plant {
    /// Where to listen. The bundles name this machine with `provision --bench --plant`.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The folder for the devices' logbook, which `collect` and `merge` read like a host's.
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
    /// Put devices out of reach as this file from `feederwide outages` says.
    #[arg(long, value_name = "FILE", requires = "start")]
    outages: Option<PathBuf>,
    /// When session 1 is due, in seconds since 1970.
    #[arg(long, value_name = "SECONDS", requires = "outages")]
    start: Option<u32>,
}

pub fn plant(args: &Plant) -> Result<Exit> {
    let outages: Vec<Outage> =
        args.outages.as_deref().map_or(Ok(Vec::new()), files::read_json).map_err(bad_input)?;
    feederwide_fleet::serve_plant(args.listen, &args.record, outages, args.start.unwrap_or_default().into())?;
    Ok(Exit::Success)
}

#[derive(clap::Args)]
struct FleetFaults {
    /// The fault script of a fleet with standbys.
    #[arg(long, value_name = "FILE", requires = "hosts")]
    faults: Option<PathBuf>,
    /// The list of hosts that the fleet was provisioned from.
    #[arg(long, value_name = "FILE", requires = "faults")]
    hosts: Option<PathBuf>,
    /// The time from one forecast to the next.
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = scenario::period, requires = "faults")]
    period_s: Duration,
    /// Which links had the delay: slow, for all of them, or real, for only those between hosts.
    #[arg(long, value_name = "NAME", default_value = "real", requires = "faults")]
    layout: LinkLayout,
}

impl FleetFaults {
    fn read<'a>(&self, case: &'a Case, policy: Policy) -> Result<Option<ScriptedFleet<'a>>> {
        let (Some(script), Some(list)) = (&self.faults, &self.hosts) else { return Ok(None) };
        let options = Options {
            faults: Faults::Scripted(Script::read(script)?),
            hosts: hosts::read(list)?,
            period: self.period_s,
            layout: self.layout,
            policy,
            ..Options::default()
        };
        ScriptedFleet::new(case, options).map(Some)
    }
}

#[derive(clap::Args)]
#[command(mut_arg("faults", |faults| faults.required(true)))]
pub struct Outages {
    /// The folder that holds the case.
    case: PathBuf,
    #[command(flatten)]
    fleet: FleetFaults,
    /// The file to write, for `plant` and `scripts/machine.py`.
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

pub fn outages(args: &Outages) -> Result<Exit> {
    let case = Case::read(&args.case)?;
    let fleet = args.fleet.read(&case, Policy::Strict).map_err(bad_input)?.expect("a script is required");
    let outages = fleet.outages();
    files::write_json(&args.out, &outages, files::PUBLIC)?;
    say!("Wrote {} outages into {}.", outages.len(), args.out.display())?;
    Ok(Exit::Success)
}

#[derive(clap::Args)]
pub struct Collect {
    /// Logbooks, or folders to look for them in.
    #[arg(required = true)]
    logbooks: Vec<PathBuf>,
    /// The file to write, whose name ends in `.jsonl.gz`.
    #[arg(long, value_name = "FILE", value_parser = packed_name)]
    out: PathBuf,
}

fn packed_name(text: &str) -> Result<PathBuf, &'static str> {
    text.ends_with(".jsonl.gz").then(|| text.into()).ok_or("`merge` looks for names that end in .jsonl.gz")
}

pub fn collect(args: &Collect) -> Result<Exit> {
    Logbooks::read(&args.logbooks).map_err(bad_input)?.pack(&args.out)?;
    Ok(Exit::Success)
}

#[derive(clap::Args)]
#[command(mut_group("PolicyFlags", |policy| policy.requires("faults")))]
pub struct Merge {
    /// The folder that holds the case.
    case: PathBuf,
    /// The logbooks of all the hosts and plants, plain or packed by `collect`, or folders to look for them in.
    #[arg(required = true)]
    logbooks: Vec<PathBuf>,
    /// The folder to write the record into.
    #[arg(long, value_name = "DIR")]
    out: PathBuf,
    #[command(flatten)]
    fleet: FleetFaults,
    #[command(flatten)]
    policy: PolicyFlags,
}

pub fn merge(args: &Merge) -> Result<Exit> {
    let case = Case::read(&args.case)?;
    let fleet = args.fleet.read(&case, args.policy.level()).map_err(bad_input)?;
    let logbooks = Logbooks::read(&args.logbooks).map_err(bad_input)?;
    logbooks.check_complete(&case).map_err(bad_input)?;
    let (hosts, plants) = logbooks.count();
    print_plant(&logbooks.merge(&case, &args.out)?)?;
    fleet.map(|fleet| fleet.write_into(&args.out)).transpose()?;
    say!("The record of {hosts} hosts and {plants} plants is in {}.", args.out.display())?;
    Ok(Exit::Success)
}
