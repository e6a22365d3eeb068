//! `feederwide tighten`

use crate::exit::{Exit, bad_input};
use crate::numbers::{non_negative, percent};
use crate::scenario::read;
use anyhow::{Context, Result};
use feederwide_grid::Margin;
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("margin").required(true).multiple(true))]
pub struct Args {
    /// The folder that holds the case with the true limits.
    case: PathBuf,
    /// The folder to write the case for the controllers into.
    out: PathBuf,
    /// Take this off both ends of every voltage band.
    #[arg(long, group = "margin", value_name = "PU", value_parser = non_negative)]
    voltage_pu: Option<f64>,
    /// Take this off every current limit.
    #[arg(long, group = "margin", value_name = "PERCENT", value_parser = percent)]
    current_percent: Option<f64>,
    /// Give each unrated line with next to no resistance a rating that its current cannot reach. That keeps the
    /// relaxation from wasting reactive power in it.
    #[arg(long, group = "margin")]
    rate_reactances: bool,
}

pub fn run(args: &Args) -> Result<Exit> {
    let margin = Margin {
        voltage_pu: args.voltage_pu.unwrap_or(0.0),
        current_share: args.current_percent.unwrap_or(0.0) / 100.0,
    };
    let case = read(&args.case)?.tightened(margin).map_err(bad_input)?;
    let case = if args.rate_reactances { case.with_rated_reactances() } else { case };
    case.write(&args.out).with_context(|| format!("writing {}", args.out.display()))?;
    Ok(Exit::Success)
}
