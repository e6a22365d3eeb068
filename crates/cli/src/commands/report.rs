//! `feederwide report`

use super::verify::Circumstances;
use crate::exit::{Exit, bad_input};
use crate::scenario::read;
use anyhow::Result;
use feederwide_grid::progress::UNWATCHED;
use feederwide_model::BusId;
use feederwide_plant::replay;
use feederwide_record::report;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// The folder that holds the record: the `--out` of `sim` or `run`. The page is written there.
    record: PathBuf,
    /// Draw the trees of these sources. By default all are drawn, or of a case of over 20,000 buses the most troubled.
    #[arg(long, value_name = "SOURCES", value_delimiter = ',')]
    trees: Vec<u64>,
    #[command(flatten)]
    circumstances: Circumstances,
}

pub fn run(args: &Args) -> Result<Exit> {
    let (case, allowances) = (read(&args.case)?, args.circumstances.allowances(&args.record)?);
    let (title, sources) = (title_of(&args.case)?, Vec::from_iter(args.trees.iter().copied().map(BusId)));
    let report = match report::write(&case, &args.record, &allowances, &title, &sources, replay, UNWATCHED) {
        Err(error @ report::Error::NoSuchTree(_)) => return Err(bad_input(error)),
        other => other?,
    };
    report.verdict.breaches.iter().try_for_each(|breach| say!("BROKEN: {breach}"))?;
    say!("To see it, open {} in a browser.", report.path.display())?;
    Ok(Exit::Success)
}

/// A page is headed with the name of its case's folder.
pub fn title_of(case: &Path) -> Result<String> {
    Ok(case.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into_owned())
}
