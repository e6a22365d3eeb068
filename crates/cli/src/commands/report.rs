//! `feederwide report`

use crate::exit::Exit;
use anyhow::Result;
use feederwide_grid::Case;
use feederwide_grid::progress::UNWATCHED;
use std::io::{self, Write};
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// The folder that holds the case.
    case: PathBuf,
    /// The folder that holds the record: the `--out` of `sim` or `run`. The page is written there.
    record: PathBuf,
}

pub fn run(args: &Args) -> Result<Exit> {
    write_page(&Case::read(&args.case)?, &args.record, &title_of(&args.case)?)?;
    Ok(Exit::Success)
}

/// A page is headed with the name of its case's folder.
pub fn title_of(case: &Path) -> Result<String> {
    Ok(case.canonicalize()?.file_name().unwrap_or_default().to_string_lossy().into_owned())
}

pub fn write_page(case: &Case, record: &Path, title: &str) -> Result<()> {
    let page = feederwide_record::report::write(case, record, title, UNWATCHED)?;
    Ok(writeln!(io::stdout(), "To see it, open {} in a browser.", page.display())?)
}
