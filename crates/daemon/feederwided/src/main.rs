//! `feederwided`: the daemon, and the few commands that an operator needs on a controller.

use clap::Parser;
use feederwide_node::Bundle;
use feederwide_node::extensions::Extensions;
use feederwided::commands::{Load, install, probe, run, status, validate};
use feederwided::exit;
use std::process::ExitCode;

/// The Feederwide daemon, which runs the bus controllers of one machine.
#[derive(Parser)]
#[command(version = feederwided::version(), after_help = exit::HELP)]
enum Command {
    /// Run the controllers of one bundle, until SIGINT or SIGTERM.
    Run(run::Args),
    /// Check bundles and their stores as `run` would, without starting or changing anything.
    Validate(validate::Args),
    /// Ask running nodes how they are.
    Status(status::Args),
    /// Check and install the bundle that `feederwide deliver` sends, and reload the node.
    Install(install::Args),
    /// Say what a SunSpec device can do, and what would stop a node from driving it.
    Probe(probe::Args),
}

/// In the field nothing is plugged into a node.
const LOAD: Load = |dir| Ok((Bundle::read(dir)?, Extensions::default()));

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run(args) => run::run(&args, LOAD),
        Command::Validate(args) => validate::run(&args, LOAD),
        Command::Install(args) => install::run(&args, LOAD),
        Command::Probe(args) => probe::run(&args),
        Command::Status(args) => status::run(&args),
    };
    outcome.unwrap_or_else(|error| exit::report(&error)).into()
}
