//! `feederwided validate`

use super::Load;
use crate::exit::{Exit, bad_input};
use anyhow::Result;
use std::io::{self, Write};
use std::path::PathBuf;

/// Which bundles to check.
#[derive(clap::Args)]
pub struct Args {
    /// The bundles. Their nodes may be running: no port is bound, and no store is opened.
    #[arg(required = true)]
    bundles: Vec<PathBuf>,
}

/// Checks each bundle, and stops at the first that is not valid.
pub fn run(args: &Args, load: Load) -> Result<Exit> {
    for dir in &args.bundles {
        let (bundle, _) = load(dir).map_err(bad_input)?;
        feederwide_node::validate(&bundle).map_err(bad_input)?;
        for (name, error) in feederwide_node::unresolved_peers(&bundle) {
            writeln!(io::stdout(), "warning: {}: the peer {name} does not resolve: {error}", dir.display())?;
        }
        let sites = &bundle.part.sites;
        let devices: usize = sites.iter().map(|site| site.devices.len()).sum();
        writeln!(io::stdout(), "{} is valid: {} buses, {devices} devices.", dir.display(), sites.len())?;
    }
    Ok(Exit::Success)
}
