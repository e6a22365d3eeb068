//! `feederwide validate`

use crate::exit::{Exit, bad_input};
use anyhow::Result;
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The bundles. Their nodes may be running: no port is bound, and no store is opened.
    #[arg(required = true)]
    bundles: Vec<PathBuf>,
}

pub fn run(args: &Args) -> Result<Exit> {
    for dir in &args.bundles {
        let bundle = feederwide_node::validate(dir).map_err(bad_input)?;
        let sites = &bundle.part.sites;
        let devices: usize = sites.iter().map(|site| site.devices.len()).sum();
        writeln!(io::stdout(), "{} is valid: {} buses, {devices} devices.", dir.display(), sites.len())?;
    }
    Ok(Exit::Success)
}
