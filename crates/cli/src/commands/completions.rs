//! `feederwide completions`

use crate::Cli;
use crate::exit::Exit;
use anyhow::Result;
use clap::CommandFactory;
use std::io::{self, Write};

#[derive(clap::Args)]
pub struct Args {
    /// The shell. With bash, try `source <(feederwide completions bash)`.
    shell: clap_complete::Shell,
}

pub fn run(args: &Args) -> Result<Exit> {
    let mut script = Vec::new();
    clap_complete::generate(args.shell, &mut Cli::command(), "feederwide", &mut script);
    io::stdout().write_all(&script)?;
    Ok(Exit::Success)
}
