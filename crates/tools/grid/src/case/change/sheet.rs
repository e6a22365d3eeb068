//! A CSV file held as text, so that whatever a change does not touch keeps its exact value.

use crate::InputError;
use crate::table::Rows;
use std::collections::BTreeMap;
use std::fs::File;
use std::path::Path;

/// A row's cells by column. A column that it lacks is empty.
pub type Fields = BTreeMap<String, String>;

#[derive(Clone)]
pub(super) struct Sheet {
    pub name: &'static str,
    header: Vec<String>,
    rows: Vec<Row>,
}

/// Its cells in one allocation, since a forecast has millions. It may lack empty ones at its end.
#[derive(Clone, Default)]
struct Row(Box<[u8]>);

impl Row {
    /// No text has this byte.
    const BETWEEN_CELLS: u8 = 0xff;

    fn of<'a>(cells: impl Iterator<Item = &'a str>) -> Self {
        Self(Vec::from_iter(cells.map(str::as_bytes)).join(&Self::BETWEEN_CELLS).into())
    }

    /// Without end.
    fn cells(&self) -> impl Iterator<Item = &str> {
        let cells = self.0.split(|&byte| byte == Self::BETWEEN_CELLS);
        cells.map(|cell| str::from_utf8(cell).expect("it was text")).chain(std::iter::repeat(""))
    }

    fn get(&self, at: usize) -> &str {
        self.cells().nth(at).unwrap_or_default()
    }
}

impl Sheet {
    /// A file that does not exist has no rows, and is not written.
    pub fn read(folder: &Path, name: &'static str) -> Result<Self, InputError> {
        let path = folder.join(name);
        let (mut header, mut rows) = (Vec::new(), Vec::new());
        if !crate::case::is_absent(&path) {
            let file = File::open(&path).map_err(|error| InputError::in_file(&path, error))?;
            Rows::new(&path, file).for_each_as_text(|cells| {
                if header.is_empty() {
                    header.extend(cells.iter().map(|&cell| cell.to_owned()));
                } else {
                    rows.push(Row::of(cells.iter().copied()));
                }
            })?;
        }
        Ok(Self { name, header, rows })
    }

    pub fn write(&self, folder: &Path) -> csv::Result<()> {
        if self.header.is_empty() {
            return Ok(());
        }
        let mut writer = csv::Writer::from_path(folder.join(self.name))?;
        writer.write_record(&self.header)?;
        self.rows.iter().try_for_each(|row| writer.write_record(row.cells().take(self.header.len())))?;
        Ok(writer.flush()?)
    }

    /// How many rows begin after this line of the file that it writes. A cell may have line breaks.
    pub fn rows_after_line(&self, line: u64) -> usize {
        let height = |row: &Row| 1 + row.0.iter().filter(|&&byte| byte == b'\n').count() as u64;
        let first = 1 + height(&Row::of(self.header.iter().map(String::as_str)));
        let starts =
            self.rows.iter().scan(first, |next, row| Some(std::mem::replace(next, *next + height(row))));
        starts.filter(|&start| start > line).count()
    }

    pub fn has_column(&self, column: &str) -> bool {
        self.position(column).is_some()
    }

    /// The rows that have this number in this column.
    pub fn rows_with(&self, column: &str, id: u64) -> Vec<usize> {
        (0..self.rows.len()).filter(|&row| parse_id(self.get(row, column)) == Some(id)).collect()
    }

    /// The rows that have anything in this column.
    pub fn rows_that_have(&self, column: &str) -> impl Iterator<Item = usize> {
        (0..self.rows.len()).filter(|&row| !self.get(row, column).is_empty())
    }

    pub fn get(&self, row: usize, column: &str) -> &str {
        self.position(column).map_or("", |at| self.rows[row].get(at))
    }

    pub fn number(&self, row: usize, column: &str) -> Option<f64> {
        finite(self.get(row, column))
    }

    pub fn fields<const N: usize>(&self, row: usize, columns: [&str; N]) -> Fields {
        columns.map(|column| (column.to_owned(), self.get(row, column).to_owned())).into()
    }

    /// Adds the column if need be.
    pub fn set(&mut self, row: usize, column: &str, value: impl ToString) {
        let at = self.position(column).unwrap_or_else(|| {
            self.header.push(column.to_owned());
            self.header.len() - 1
        });
        let (value, cells) = (value.to_string(), self.rows[row].cells().take(self.header.len()));
        self.rows[row] = Row::of(cells.enumerate().map(|(own, cell)| if own == at { &value } else { cell }));
    }

    /// Adds no column for an empty cell.
    pub fn set_all(&mut self, row: usize, fields: &Fields) {
        for (column, value) in fields {
            if self.get(row, column) != value {
                self.set(row, column, value);
            }
        }
    }

    pub fn add(&mut self, fields: impl IntoIterator<Item = (impl AsRef<str>, impl ToString)>) {
        self.rows.push(Row::default());
        fields.into_iter().for_each(|(column, value)| self.set(self.rows.len() - 1, column.as_ref(), value));
    }

    /// Removes the rows that have this number in this column, and returns whether there were any.
    pub fn remove(&mut self, column: &str, id: u64) -> bool {
        let (at, before) = (self.position(column), self.rows.len());
        self.rows.retain(|row| at.and_then(|at| parse_id(row.get(at))) != Some(id));
        self.rows.len() < before
    }

    fn position(&self, column: &str) -> Option<usize> {
        self.header.iter().position(|own| own == column)
    }
}

pub(super) fn finite(text: &str) -> Option<f64> {
    text.parse().ok().filter(|number: &f64| number.is_finite())
}

/// As everywhere in a case, `7.0` counts as 7.
pub(super) fn parse_id(cell: &str) -> Option<u64> {
    cell.strip_suffix(".0").unwrap_or(cell).parse().ok()
}
