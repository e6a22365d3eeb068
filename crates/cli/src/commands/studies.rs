//! `feederwide hosting` and `feederwide fallbacks`

use crate::exit::{Exit, bad_input};
use crate::output::{self, Format};
use crate::scenario::read;
use anyhow::Result;
use feederwide_grid::progress::UNWATCHED;
use feederwide_studies::{StudyError, hosting_capacity, safe_fallbacks};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// How to print the result.
    #[arg(long, value_enum, default_value_t)]
    format: Format,
}

#[derive(clap::Args)]
pub struct HostingArgs {
    #[command(flatten)]
    common: Args,
    /// The share of the sun, over all sessions, that control may curtail.
    #[arg(long, value_name = "PERCENT", default_value_t = 3.0)]
    curtailed_percent: f64,
}

pub fn hosting(HostingArgs { common, curtailed_percent }: &HostingArgs) -> Result<Exit> {
    let rows = hosting_capacity(&read(&common.case)?, *curtailed_percent, UNWATCHED).map_err(failure)?;
    output::print(&rows, common.format)?;
    Ok(Exit::Success)
}

pub fn fallbacks(args: &Args) -> Result<Exit> {
    let found = safe_fallbacks(&read(&args.case)?, UNWATCHED).map_err(failure)?;
    output::print(&found.caps, args.format)?;
    found.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(Exit::Success)
}

fn failure(error: StudyError) -> anyhow::Error {
    match error {
        StudyError::Unfit(_) => bad_input(error),
        _ => error.into(),
    }
}
