//! `coordinates.csv`, the optional file that says where the buses are. Only maps use it.

use super::write::{row, write_if_any};
use super::{Case, Layout};
use crate::table::{InputError, Table};
use feederwide_model::BusId;
use std::collections::BTreeMap;
use std::io;
use std::path::Path;

pub(super) const COORDINATES: Layout<3> = ("coordinates.csv", ["bus", "x", "y"]);

/// How far east and north some buses are, in any one unit of length.
pub type Coordinates = BTreeMap<BusId, [f64; 2]>;

impl Case {
    /// The coordinates of those buses that have them.
    pub fn coordinates(&self) -> &Coordinates {
        &self.coordinates
    }

    /// The same case with these coordinates. Those of buses that it lacks are dropped.
    pub fn with_coordinates(self, mut coordinates: Coordinates) -> Self {
        coordinates.retain(|&bus, _| self.network.bus_index(bus).is_some());
        Self { coordinates, ..self }
    }

    pub(super) fn write_coordinates(&self, folder: &Path) -> io::Result<()> {
        write_if_any(folder, COORDINATES, self.coordinates.iter().map(|(bus, [x, y])| row![bus, x, y]))
    }
}

pub(super) fn read(folder: &Path) -> Result<Coordinates, InputError> {
    let (path, mut coordinates) = (folder.join(COORDINATES.0), Coordinates::new());
    if !super::is_absent(&path) {
        let mut table = Table::open(&path, COORDINATES.1)?;
        while let Some([bus, x, y]) = table.next_row()? {
            if coordinates.insert(BusId(bus.integer()?), [x.number()?, y.number()?]).is_some() {
                return Err(bus.error("which an earlier row has too"));
            }
        }
    }
    Ok(coordinates)
}
