//! Reading CSV files whose columns are found by name, with errors that name the file, row and value.
//!
//! Cases, records and the forecasts that are posted to a node are all read with this.

pub mod forecast;
mod header;
mod rows;

pub use rows::Rows;

use csv::ByteRecord;
use std::fmt;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

/// No quantity in a case comes near this, and squaring anything below it cannot overflow.
pub const LARGEST_NUMBER: f64 = 1e15;

/// Something wrong with an input file.
#[derive(Debug, thiserror::Error)]
pub struct InputError {
    /// The file at fault.
    pub file: PathBuf,
    /// The row at fault, if it is one row. The header is row 1, as in an editor.
    pub row: Option<u64>,
    /// What is wrong, with the column and value.
    pub problem: String,
}

impl InputError {
    /// An error in `file` as a whole.
    pub fn in_file(file: &Path, problem: impl fmt::Display) -> Self {
        Self { file: file.to_owned(), row: None, problem: problem.to_string() }
    }

    /// An error in one row of `file`.
    pub fn in_row(file: &Path, row: u64, problem: impl fmt::Display) -> Self {
        Self { row: Some(row), ..Self::in_file(file, problem) }
    }
}

impl fmt::Display for InputError {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.row {
            Some(row) => write!(f, "{}, row {row}: {}", self.file.display(), self.problem),
            None => write!(f, "{}: {}", self.file.display(), self.problem),
        }
    }
}

/// A CSV file being read for `N` of its columns. Others are ignored, unless one looks like a misspelling of a missing one.
pub struct Table<const N: usize, R = File> {
    rows: Rows<R>,
    record: ByteRecord,
    columns: [(&'static str, Option<usize>); N],
    unread_columns: Vec<String>,
}

impl<const N: usize> Table<N> {
    /// Opens a file that must have all of the columns `names`.
    pub fn open(path: &Path, names: [&'static str; N]) -> Result<Self, InputError> {
        Self::open_with_optional(path, names, &[])
    }

    /// Opens a file that may lack the `optional` ones among `names`. Their cells then read as empty.
    pub fn open_with_optional(
        path: &Path,
        names: [&'static str; N],
        optional: &[&str],
    ) -> Result<Self, InputError> {
        let file = File::open(path).map_err(|error| InputError::in_file(path, error))?;
        Self::from_reader(path, file, names, optional)
    }
}

impl<const N: usize, R: Read> Table<N, R> {
    /// Reads CSV from any source, which errors will call `path`. It may lack the `optional` columns.
    pub fn from_reader(
        path: &Path,
        source: R,
        names: [&'static str; N],
        optional: &[&str],
    ) -> Result<Self, InputError> {
        let (mut rows, mut record) = (Rows::new(path, source), ByteRecord::new());
        let row = rows.read(&mut record)?.unwrap_or(1);
        let positions = header::positions(&record, names, optional)
            .map_err(|problem| InputError::in_row(path, row, problem))?;
        let unread = (0..record.len()).filter(|&at| !positions.contains(&Some(at)));
        let titles = unread.map(|at| format!("{:.60}", String::from_utf8_lossy(record[at].trim_ascii())));
        let unread_columns = titles.filter(|title| !title.is_empty()).collect();
        Ok(Self {
            rows,
            record,
            columns: std::array::from_fn(|at| (names[at], positions[at])),
            unread_columns,
        })
    }

    /// The titles of the columns that were not asked for.
    pub fn unread_columns(&self) -> &[String] {
        &self.unread_columns
    }

    /// The next row's cells, in the order in which the columns were named.
    pub fn next_row(&mut self) -> Result<Option<[Cell<'_>; N]>, InputError> {
        let Some(row) = self.rows.read(&mut self.record)? else { return Ok(None) };
        Ok(Some(self.columns.map(|(column, position)| Cell {
            file: self.rows.path(),
            row,
            column,
            bytes: position.map_or(&[], |at| self.record[at].trim_ascii()),
        })))
    }
}

/// One value in a [`Table`], which knows where it came from.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    file: &'a Path,
    row: u64,
    column: &'static str,
    bytes: &'a [u8],
}

impl<'a> Cell<'a> {
    /// The row this is in.
    pub fn row(self) -> u64 {
        self.row
    }

    /// The name of the column this is in.
    pub fn column(self) -> &'static str {
        self.column
    }

    /// Whether nothing is written here.
    pub fn is_empty(self) -> bool {
        self.bytes.is_empty()
    }

    /// An error that reads "*column* is `value`, *complaint*".
    pub fn error(self, complaint: impl fmt::Display) -> InputError {
        let value = match self.bytes {
            [] => "empty".to_owned(),
            bytes => format!("`{}`", String::from_utf8_lossy(&bytes[..bytes.len().min(60)])),
        };
        InputError::in_row(self.file, self.row, format_args!("{} is {value}, {complaint}", self.column))
    }

    /// The value as written.
    pub fn text(self) -> Result<&'a str, InputError> {
        std::str::from_utf8(self.bytes).map_err(|_| self.error("which is not UTF-8"))
    }

    /// A finite number.
    pub fn number(self) -> Result<f64, InputError> {
        match self.text()?.parse::<f64>() {
            Ok(number) if number.abs() <= LARGEST_NUMBER => Ok(number),
            Ok(number) if number.is_finite() => Err(self.error("which is absurdly large")),
            _ => Err(self.error("but must be a finite number")),
        }
    }

    /// A finite number of at least 0.
    pub fn non_negative(self) -> Result<f64, InputError> {
        Some(self.number()?)
            .filter(|&number| number >= 0.0)
            .ok_or_else(|| self.error("but must not be negative"))
    }

    /// A finite number above 0.
    pub fn positive(self) -> Result<f64, InputError> {
        Some(self.number()?).filter(|&number| number > 0.0).ok_or_else(|| self.error("but must be above 0"))
    }

    /// A number from 0 to 1.
    pub fn share(self) -> Result<f64, InputError> {
        self.within(0.0..=1.0)
    }

    /// A number in this `range`.
    pub fn within(self, range: std::ops::RangeInclusive<f64>) -> Result<f64, InputError> {
        Some(self.number()?)
            .filter(|number| range.contains(number))
            .ok_or_else(|| self.error(format_args!("but must be from {} to {}", range.start(), range.end())))
    }

    /// A non-negative integer. `7.0` is taken as 7, since data frames write a column with gaps that way.
    pub fn integer<T: std::str::FromStr>(self) -> Result<T, InputError> {
        let text = self.text()?;
        let digits = text.strip_suffix(".0").unwrap_or(text);
        digits.parse().map_err(|_| self.error("but must be a non-negative integer of ordinary size"))
    }

    /// Nothing if the cell is empty, and otherwise what `read` makes of it.
    pub fn optional<T>(
        self,
        read: impl FnOnce(Self) -> Result<T, InputError>,
    ) -> Result<Option<T>, InputError> {
        if self.is_empty() { Ok(None) } else { read(self).map(Some) }
    }
}
