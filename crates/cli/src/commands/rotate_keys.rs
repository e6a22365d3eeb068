//! `feederwide rotate-keys`

use crate::exit::{Exit, bad_input};
use anyhow::Result;
use feederwide_provision::{RotationStep, rotate_keys};
use std::io::{self, Write};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds all the bundles: the `--out` of `provision`.
    bundles: PathBuf,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (done, then) = match rotate_keys(&args.bundles).map_err(bad_input)? {
        RotationStep::Offer => ("1 of 3: new keys are accepted", "run this again"),
        RotationStep::Switch => ("2 of 3: new keys are used", "run this again"),
        RotationStep::Retire => ("3 of 3: old keys are refused", "the rotation is over"),
    };
    let rollout =
        "Copy each bundle's keys.json, and any host-keys.json, to its host, and send its node SIGHUP";
    writeln!(io::stdout(), "Step {done}.\n{rollout}. Once every host has it, {then}.")?;
    Ok(Exit::Success)
}
