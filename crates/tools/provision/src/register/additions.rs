//! One table of new devices, whose columns go partly to the case and partly to the register.

use super::Register;
use feederwide_grid::table::{Rows, Table};
use feederwide_grid::{Case, Fields, InputError, Names};
use std::fs::File;
use std::iter::zip;
use std::path::{Path, PathBuf};

const OF_BOTH: [&str; 4] = ["device", "bus", "kind", "s_max_kva"];
const OF_REGISTER: [&str; 4] = ["serial", "address", "unit", "driver"];

/// The rows of such a table, without their empty cells.
#[derive(Debug)]
pub struct NewDevices {
    path: PathBuf,
    rows: Vec<Fields>,
    /// The line on which each begins.
    lines: Vec<u64>,
}

/// Its header, and then its rows.
fn text_of(path: &Path) -> Result<Vec<Vec<String>>, InputError> {
    let rows =
        Rows::new(path, File::open(path).map_err(|error| InputError::in_file(path, error))?).into_text()?;
    if rows.is_empty() { Err(InputError::in_file(path, "it is empty")) } else { Ok(rows) }
}

impl NewDevices {
    /// Reads one. The case and the register check the values.
    pub fn read(path: &Path) -> Result<Self, InputError> {
        // This names the usual faults of a header, such as semicolons.
        let (mut table, mut lines) = (Table::open(path, OF_BOTH)?, Vec::new());
        while let Some([device, ..]) = table.next_row()? {
            lines.push(device.row());
        }
        let mut text = text_of(path)?;
        let header = Vec::from_iter(text.remove(0).iter().map(|column| column.to_lowercase()));
        if lines.is_empty() {
            return Err(InputError::in_file(path, "it has no devices"));
        }
        let fields =
            |cells: Vec<String>| zip(header.clone(), cells).filter(|(_, cell)| !cell.is_empty()).collect();
        Ok(Self { path: path.to_owned(), rows: text.into_iter().map(fields).collect(), lines })
    }

    /// An error in the row with this `index`.
    pub fn error(&self, index: usize, problem: &str) -> InputError {
        InputError::in_row(&self.path, self.lines[index], problem)
    }

    /// The new rows of `devices.csv`.
    pub fn for_case(&self) -> impl Iterator<Item = Fields> {
        self.rows
            .iter()
            .cloned()
            .map(|row| row.into_iter().filter(|(column, _)| !OF_REGISTER.contains(&&column[..])).collect())
    }

    /// Whether it says anything that only a register can hold.
    pub fn needs_register(&self) -> bool {
        self.rows.iter().flat_map(Fields::keys).any(|column| OF_REGISTER.contains(&&column[..]))
    }

    /// The register at `path` with these after its own rows, for the `case` that has them.
    pub fn add_to(&self, path: &Path, case: &Case, names: &Names) -> Result<Register, InputError> {
        let mut lines = text_of(path)?;
        let place =
            |header: &[String], column: &str| header.iter().position(|own| own.eq_ignore_ascii_case(column));
        for row in &self.rows {
            let mut cells = vec![String::new(); lines[0].len()];
            for (column, cell) in
                row.iter().filter(|(column, _)| [OF_BOTH, OF_REGISTER].concat().contains(&&column[..]))
            {
                if let Some(at) = place(&lines[0], column) {
                    cells[at].clone_from(cell);
                } else {
                    lines[0].push(column.clone());
                    cells.push(cell.clone());
                }
            }
            lines.push(cells);
        }
        let (width, mut csv) = (lines[0].len(), csv::Writer::from_writer(Vec::new()));
        for mut cells in lines {
            cells.resize(width, String::new());
            csv.write_record(cells).expect("memory can always be written");
        }
        let name = format!("{} followed by {}", path.display(), self.path.display());
        Register::parse(name.as_ref(), csv.into_inner().expect("memory can always be written"), case, names)
    }
}
