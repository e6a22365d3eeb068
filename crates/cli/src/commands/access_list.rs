//! `feederwide access-list`

use crate::exit::{Exit, bad_input};
use anyhow::Result;
use feederwide_provision::{bundles_in, write_access_list};
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder of all the bundles.
    bundles: PathBuf,
    /// The folder that `provision` wrote the broker's files into.
    #[arg(long, value_name = "DIR", default_value = "broker")]
    broker: PathBuf,
}

pub fn run(args: &Args) -> Result<Exit> {
    let bundles = bundles_in(&args.bundles).map_err(bad_input)?;
    write_access_list(&args.broker, &bundles).map_err(bad_input)?;
    let (hosts, dir) = (bundles.len(), args.broker.display());
    writeln!(
        io::stdout(),
        "Wrote passwords and acl for {hosts} hosts into {dir}. Install them, and reload the broker."
    )?;
    Ok(Exit::Success)
}
