//! The `feederwide` command. Each subcommand is a thin module in [`commands`] over a library crate.

/// Like `println!`, but a closed pipe is an error and not a panic.
macro_rules! say {
    ($($line:tt)+) => {
        std::io::Write::write_all(&mut std::io::stdout(), (format!($($line)+) + "\n").as_bytes())
    };
}

mod commands;
mod fleet_access;
mod folders;
mod hosts;
mod numbers;
mod scenario;
mod standing_orders;

use clap::Parser;
use feederwide_grid::InputError;
use feederwided::{exit, output};
use std::io::ErrorKind::{AlreadyExists, NotADirectory};
use std::process::ExitCode;

/// The simulator allocates for every datagram, on many threads, and gains a tenth from huge pages.
/// `feederwided` keeps the system's leaner allocator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Distributed optimal power flow for radial networks, with one controller at each bus.
#[derive(Parser)]
#[command(name = "feederwide", version = feederwided::version(), help_template = commands::help_template(), after_help = format!("{}\n`sim` and `run` have done their work whether or not sessions committed.", exit::HELP))]
struct Cli {
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    Cli::parse().command.run().unwrap_or_else(|error| exit::report(&blame(error))).into()
}

/// An [`InputError`] is the user's without any command having to say so. So is a file where a folder was to be.
fn blame(error: anyhow::Error) -> anyhow::Error {
    let mut kinds = error.chain().filter_map(|cause| cause.downcast_ref().map(std::io::Error::kind));
    let is_file = kinds.any(|kind| matches!(kind, AlreadyExists | NotADirectory));
    if is_file || error.chain().any(|cause| cause.is::<InputError>()) {
        exit::bad_input(error)
    } else {
        error
    }
}
