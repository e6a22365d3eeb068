//! The `feederwide` command. Each subcommand is a thin module in [`commands`] over a library crate.

mod commands;
mod exit;
mod numbers;
mod output;
mod scenario;

use clap::Parser;
use std::process::ExitCode;

/// Distributed optimal power flow for radial networks, with one controller at each bus.
#[derive(Parser)]
#[command(name = "feederwide", version, after_help = exit::HELP)]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| exit::report(&error)).into()
}
