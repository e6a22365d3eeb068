//! `feederwide collect`

use crate::exit::{Exit, bad_input};
use anyhow::Result;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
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

pub fn run(args: &Args) -> Result<Exit> {
    feederwide_fleet::Logbooks::read(&args.logbooks).map_err(bad_input)?.pack(&args.out)?;
    Ok(Exit::Success)
}
