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
    let (case, folder) = (Case::read(&args.case)?, args.case.canonicalize()?);
    write_page(&case, &args.record, &folder.file_name().unwrap_or_default().to_string_lossy())?;
    Ok(Exit::Success)
}

pub fn write_page(case: &Case, record: &Path, title: &str) -> Result<()> {
    let page = feederwide_record::report::write(case, record, title, UNWATCHED)?;
    Ok(writeln!(io::stdout(), "To see it, open {} in a browser.", page.display())?)
}
