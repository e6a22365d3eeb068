//! `feederwide plant`

use crate::exit::Exit;
use anyhow::Result;
use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen. The bundles name this machine with `provision --bench --plant`.
    #[arg(long, value_name = "ADDRESS")]
    listen: SocketAddr,
    /// The folder for the devices' logbook, which `collect` and `merge` read like a host's.
    #[arg(long, value_name = "DIR")]
    record: PathBuf,
}

pub fn run(args: &Args) -> Result<Exit> {
    feederwide_fleet::serve_plant(args.listen, &args.record)?;
    Ok(Exit::Success)
}
