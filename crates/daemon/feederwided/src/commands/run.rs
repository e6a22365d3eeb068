//! `feederwided run`, and `feederwide node`

use super::Load;
use crate::exit::{Exit, bad_input};
use crate::log::{Log, end_soon};
use anyhow::Result;
use feederwide_node::{BundleError, StoreError};
use std::path::PathBuf;
use std::sync::Arc;
use std::{panic, process};
use tracing_subscriber::filter::{LevelFilter, Targets};
use tracing_subscriber::prelude::*;

/// Which node to run, and how it logs.
#[derive(clap::Args)]
pub struct Args {
    /// The node's bundle: a folder written by `provision`.
    bundle: PathBuf,
    /// Keep the durable state here, whatever the bundle says.
    #[arg(long, value_name = "DIR")]
    data_dir: Option<PathBuf>,
    /// How to write the log, which goes to standard error.
    #[arg(long, value_enum, default_value_t = LogFormat::Text)]
    log_format: LogFormat,
    /// The least that is logged: error, warn or info.
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    log_level: LevelFilter,
    /// End when this parent process ends, however it ends.
    // Gains that no node outlives a test run that was killed. That has no measured figure. Off since a service must
    // outlive whoever started it. Turn it on when a program starts nodes of its own, as `feederwide run` does. See
    // journal/daemon.md, "Two threads".
    #[arg(long, value_name = "PID")]
    die_with_parent: Option<i32>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum LogFormat {
    /// A line of `key=value` fields for each event.
    Text,
    /// A JSON object on a line for each event.
    Json,
}

/// Runs the node until it is told to stop.
pub fn run(args: &Args, load: Load) -> Result<Exit> {
    args.die_with_parent.map(feederwide_node::die_with_parent).transpose()?;
    let tell =
        |lines: u64| tracing::warn!(lines, "lines of this log were dropped, because it was not being read");
    let writer = Arc::new(Log::start(tell)?);
    let (last_words, report_panic) = (Arc::clone(&writer), panic::take_hook());
    panic::set_hook(Box::new(move |panic| {
        last_words.drain();
        end_soon(|| process::abort());
        report_panic(panic);
    }));
    // Complaining that the log cannot be written would itself panic, and a full disk must not stop the node.
    let log = tracing_subscriber::fmt()
        .with_writer(Arc::clone(&writer))
        .with_target(false)
        .log_internal_errors(false)
        .with_max_level(args.log_level);
    // The TURN client tells of every bad packet, so a stranger could fill the log.
    let quiet = ["turn_", "stun_"].map(|library| (library, LevelFilter::OFF));
    let filter = Targets::new().with_default(args.log_level).with_targets(quiet);
    match args.log_format {
        LogFormat::Text => log.finish().with(filter).init(),
        LogFormat::Json => log.json().flatten_event(true).finish().with(filter).init(),
    }
    let dir = args.bundle.clone();
    let outcome = feederwide_node::run(move || load(&dir), args.data_dir.as_deref(), crate::COMMIT);
    writer.drain();
    let Err(error) = outcome else { return Ok(Exit::Success) };
    let is_other_version = matches!(error.downcast_ref(), Some(StoreError::Version(_)));
    let is_input = is_other_version || error.is::<BundleError>();
    end_soon(move || process::exit(if is_input { Exit::BadInput } else { Exit::Fault } as i32));
    Err(if is_input { bad_input(error) } else { error })
}
