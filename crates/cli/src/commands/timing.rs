//! `feederwide timing`

use super::verify::Circumstances;
use crate::exit::{Exit, bad_input};
use crate::numbers::non_negative;
use crate::output::{self, Format};
use crate::scenario::read;
use anyhow::Result;
use feederwide_model::BusId;
use feederwide_record::report;
use feederwide_record::timing::{tables, timing_in};
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// The folder that holds the record: the `--out` of `sim`, `run` or `merge`.
    record: PathBuf,
    /// Count only the trees of these sources.
    #[arg(long, value_name = "SOURCES", value_delimiter = ',')]
    trees: Vec<u64>,
    /// Leave this many leading sessions out.
    #[arg(long, default_value_t = 0)]
    cold: u32,
    /// Only links between machines had a delay, and this was their least. A record of this release says so itself.
    #[arg(long, value_parser = non_negative)]
    machine_delay_ms: Option<f64>,
    /// `markdown` sums the sessions up. The others have a row for each tree and session.
    #[arg(long, value_enum, default_value = "markdown")]
    format: Format,
    #[command(flatten)]
    circumstances: Circumstances,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (case, mut allowances) = (read(&args.case)?, args.circumstances.allowances(&args.record)?);
    let is_source = |bus: &&u64| case.network().trees().iter().any(|tree| tree.source.0 == **bus);
    if let Some(&bus) = args.trees.iter().find(|bus| !is_source(bus)) {
        return Err(bad_input(report::Error::NoSuchTree(BusId(bus))));
    }
    allowances.machine_delay_s = args.machine_delay_ms.map(|ms| ms / 1000.0).or(allowances.machine_delay_s);
    let mut rows = timing_in(&case, &args.record, &allowances)?;
    rows.retain(|row| {
        row.session.0 > args.cold && (args.trees.is_empty() || args.trees.contains(&row.source.0))
    });
    match args.format {
        Format::Markdown => tables(&rows).iter().try_for_each(|table| say!("{table}"))?,
        other => output::print(&rows, other)?,
    }
    Ok(Exit::Success)
}
