//! Printing rows as an aligned table, as CSV or as JSON.

use anyhow::Result;
use serde::Serialize;
use std::io::{self, Write};

/// How to print rows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, clap::ValueEnum)]
pub enum Format {
    /// Aligned columns, with numbers rounded for reading.
    #[default]
    Table,
    /// The same as a Markdown table.
    Markdown,
    /// Comma-separated values with a header row.
    Csv,
    /// An array of objects.
    Json,
}

/// Prints flat structs to standard output, with their field names as the header.
pub fn print<Row: Serialize>(rows: &[Row], format: Format) -> Result<()> {
    let text = match format {
        Format::Table => align(&to_csv(rows)?)?,
        Format::Markdown => markdown(&to_csv(rows)?)?,
        Format::Csv => to_csv(rows)?,
        Format::Json => serde_json::to_string_pretty(rows)? + "\n",
    };
    Ok(io::stdout().write_all(text.as_bytes())?)
}

/// Shows a line of progress on standard error. The work goes on if nobody is reading.
pub fn progress(line: &str) {
    let _ = writeln!(io::stderr(), "{line}");
}

/// Flat structs as CSV, with their field names as the header.
pub fn to_csv<Row: Serialize>(rows: &[Row]) -> Result<String> {
    let mut writer = csv::Writer::from_writer(Vec::new());
    rows.iter().try_for_each(|row| writer.serialize(row))?;
    Ok(String::from_utf8(writer.into_inner()?)?)
}

fn align(csv: &str) -> Result<String> {
    let rows = cells(csv)?;
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).fold(0, usize::max);
    let widths: Vec<usize> = (0..rows.first().map_or(0, Vec::len)).map(width).collect();
    let line = |row: &Vec<String>| {
        let cells: Vec<String> =
            row.iter().zip(&widths).map(|(cell, width)| format!("{cell:>width$}")).collect();
        cells.join("  ") + "\n"
    };
    Ok(rows.iter().map(line).collect())
}

fn markdown(csv: &str) -> Result<String> {
    let mut rows = cells(csv)?;
    if let Some(header) = rows.first() {
        rows.insert(1, vec!["---".to_owned(); header.len()]);
    }
    Ok(rows.iter().map(|row| format!("| {} |\n", row.join(" | "))).collect())
}

fn cells(csv: &str) -> Result<Vec<Vec<String>>> {
    let mut reader = csv::ReaderBuilder::new().has_headers(false).from_reader(csv.as_bytes());
    reader.records().map(|row| Ok(row?.iter().map(for_reading).collect())).collect()
}

fn for_reading(cell: &str) -> String {
    match cell {
        "" => "-".to_owned(),
        "true" => "yes".to_owned(),
        "false" => "no".to_owned(),
        _ => match cell.parse::<f64>() {
            Ok(number) if cell.contains(['.', 'e']) => format!("{number:.3}"),
            _ => cell.to_owned(),
        },
    }
}
