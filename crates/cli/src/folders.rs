//! What the commands that write a case, bundles or keys have in common.

use crate::exit::bad_input;
use anyhow::Result;
use feederwide_grid::transaction::Transaction;
use std::io::{self, ErrorKind};
use std::path::Path;

/// See [`Transaction::begin`].
pub fn begin(command: &str, request: &str, folders: &[&Path]) -> Result<Option<Transaction>> {
    let tell = |report: &str| {
        if !report.is_empty() {
            eprintln!("note: an interrupted `{command}` has now been finished.");
        }
        tell(report)
    };
    Transaction::begin(command, request, folders, &tell).map_err(blame)
}

/// The lines of the `report` are printed once the files are on the disk.
pub fn commit(transaction: Transaction, report: &[String]) -> Result<()> {
    Ok(transaction.commit(&report.join("\n"), &tell)?)
}

/// Tells a folder that is missing or refused from a disk that fails.
pub fn blame(error: io::Error) -> anyhow::Error {
    let is_input = matches!(error.kind(), ErrorKind::InvalidInput | ErrorKind::NotFound);
    if is_input { bad_input(error) } else { error.into() }
}

/// Prints a report, with its warnings and notes on standard error. They are part of it so that they outlast an interruption.
pub fn tell(report: &str) -> io::Result<()> {
    let (remarks, lines): (Vec<_>, Vec<_>) =
        report.lines().partition(|line| line.starts_with("warning: ") || line.starts_with("note: "));
    if !lines.is_empty() {
        say!("{}", lines.join("\n"))?;
    }
    remarks.iter().for_each(|remark| eprintln!("{remark}"));
    Ok(())
}
