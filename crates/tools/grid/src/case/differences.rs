//! The column `differs_in` of `buses.csv`: where an importer was told to accept that a case is not its network.

use super::BUSES;
use crate::table::{InputError, Table};
use std::path::Path;

/// What the first bus that has anything in that column says.
pub(super) fn read(folder: &Path) -> Result<Option<String>, InputError> {
    let mut table = Table::open_with_optional(&folder.join(BUSES.0), ["differs_in"], &["differs_in"])?;
    while let Some([cell]) = table.next_row()? {
        if !cell.is_empty() {
            return Ok(Some(cell.text()?.to_owned()));
        }
    }
    Ok(None)
}
