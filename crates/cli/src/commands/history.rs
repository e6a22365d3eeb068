//! `feederwide history`

use crate::exit::{Exit, bad_input};
use crate::fleet_access::FleetAccess;
use anyhow::{Context, Result, ensure};
use feederwide_model::DeviceId;
use feederwide_publish::now_unix_s;
use feederwide_service::history::{Question, STEP_S};
use feederwide_service::parse_time;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;

const DAY_S: i64 = 86_400;

/// Of the hosts whose rows are missing, this many are named.
const NAMED_HOSTS_MAX: usize = 20;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    hosts: FleetAccess,
    /// Only these devices. By default, the whole fleet.
    #[arg(long, value_name = "N", value_delimiter = ',')]
    device: Vec<u64>,
    /// From this time, such as 2027-01-08T12:00+01:00, or a day in UTC. By default, a day before the end.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    since: Option<i64>,
    /// Up to this time. By default, now.
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    until: Option<i64>,
    /// The time that a row covers. With any but the default, only the hosts are asked, and not the service's archive.
    #[arg(long, value_name = "SECONDS", default_value_t = STEP_S)]
    step_s: i64,
    /// Write to this file, and not to the standard output.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

pub fn run(args: &Args) -> Result<Exit> {
    let question = args.question().map_err(bad_input)?;
    let (fleet, route) = args.hosts.open_whole().map_err(bad_input)?;
    let memory = args.hosts.archive_dir().map_err(bad_input)?;
    let out: Box<dyn Write> = match &args.out {
        Some(path) => {
            Box::new(File::create(path).with_context(|| path.display().to_string()).map_err(bad_input)?)
        }
        None => Box::new(std::io::stdout()),
    };
    let totals = question.answer(&fleet, &route, &memory, out).map_err(bad_input)?;
    eprintln!("{} rows.", totals.rows);
    for (why, kwh) in totals.curtailed_kwh.iter().filter(|(_, kwh)| **kwh > 0.0) {
        eprintln!("  {kwh:.3} kWh curtailed: {why}");
    }
    if totals.missing.is_empty() {
        return Ok(Exit::Success);
    }
    eprintln!(
        "The rows of {} hosts or other sources are missing, in part or in whole.",
        totals.missing.len()
    );
    totals.missing.iter().take(NAMED_HOSTS_MAX).for_each(|(host, why)| eprintln!("  {host}: {why}"));
    Ok(Exit::CheckFailed)
}

impl Args {
    fn question(&self) -> Result<Question> {
        let end = self.until.unwrap_or(i64::MAX).min(now_unix_s() as i64 + 1);
        let span = self.since.unwrap_or(end - DAY_S)..end;
        ensure!(!span.is_empty(), "--since must lie before --until, and in the past");
        ensure!(
            span.start >= 0 && span.end - span.start <= 3660 * DAY_S,
            "--since must lie within ten years of --until, and after 1970"
        );
        ensure!(
            self.step_s > 0 && 3600 % self.step_s == 0,
            "--step-s must divide an hour, as 10, 300 and 3600 do"
        );
        Ok(Question {
            span,
            step_s: self.step_s,
            devices: self.device.iter().copied().map(DeviceId).collect(),
        })
    }
}
