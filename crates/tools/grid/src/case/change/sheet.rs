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
    rows: Vec<Vec<String>>,
}

impl Sheet {
    /// A file that does not exist has no rows, and is not written.
    pub fn read(folder: &Path, name: &'static str) -> Result<Self, InputError> {
        let path = folder.join(name);
        let mut rows = Vec::new();
        if !crate::case::is_absent(&path) {
            let file = File::open(&path).map_err(|error| InputError::in_file(&path, error))?;
            rows = Rows::new(&path, file).into_text()?;
        }
        let header = if rows.is_empty() { Vec::new() } else { rows.remove(0) };
        Ok(Self { name, header, rows })
    }

    pub fn write(&self, folder: &Path) -> csv::Result<()> {
        if self.header.is_empty() {
            return Ok(());
        }
        let mut writer = csv::Writer::from_path(folder.join(self.name))?;
        [&self.header].into_iter().chain(&self.rows).try_for_each(|row| writer.write_record(row))?;
        Ok(writer.flush()?)
    }

    /// How many rows begin after this line of the file that it writes. A cell may have line breaks.
    pub fn rows_after_line(&self, line: u64) -> usize {
        let height = |row: &[String]| 1 + row.iter().flat_map(|cell| cell.matches('\n')).count() as u64;
        let first = 1 + height(&self.header);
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
        self.position(column).map_or("", |at| &self.rows[row][at])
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
            self.rows.iter_mut().for_each(|row| row.push(String::new()));
            self.header.push(column.to_owned());
            self.header.len() - 1
        });
        self.rows[row][at] = value.to_string();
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
        self.rows.push(vec![String::new(); self.header.len()]);
        fields.into_iter().for_each(|(column, value)| self.set(self.rows.len() - 1, column.as_ref(), value));
    }

    /// Removes the rows that have this number in this column, and returns whether there were any.
    pub fn remove(&mut self, column: &str, id: u64) -> bool {
        let (at, before) = (self.position(column), self.rows.len());
        self.rows.retain(|row| at.and_then(|at| parse_id(&row[at])) != Some(id));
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
