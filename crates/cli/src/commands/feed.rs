//! `feederwide feed`

use crate::exit::{Exit, bad_input};
use crate::{output, scenario};
use anyhow::Result;
use feederwide_fleet::{Timetable, feed};
use feederwide_testnode::BenchConfig;
use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

#[derive(clap::Args)]
pub struct Args {
    /// The bundle of a node that runs on this machine.
    bundle: PathBuf,
    /// When session 1 is due, in seconds since 1970 (see `date +%s`). Give every host the same.
    #[arg(long, value_name = "SECONDS")]
    start: u32,
    /// The time from one forecast to the next.
    #[arg(long, value_name = "SECONDS", default_value = "300", value_parser = scenario::period)]
    period_s: Duration,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (bundle, bench) = BenchConfig::read(&args.bundle).map_err(bad_input)?;
    let start = UNIX_EPOCH + Duration::from_secs(args.start.into());
    feed(&bundle, &bench, Timetable { start, period: args.period_s }, &output::progress)?;
    Ok(Exit::Success)
}
