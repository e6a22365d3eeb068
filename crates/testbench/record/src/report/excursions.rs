//! The time that the simulated network spent out of tolerance, from the record's `excursions.csv`.

use feederwide_grid::table::{InputError, Table};
use feederwide_model::{BusId, Session};
use std::collections::BTreeMap;
use std::path::Path;

/// Seconds by a tree's source and session. A record without the file does not say.
pub struct Excursions(Option<BTreeMap<(BusId, Session), f64>>);

impl Excursions {
    pub fn read(folder: &Path) -> Result<Self, InputError> {
        let path = folder.join("excursions.csv");
        if !path.exists() {
            return Ok(Self(None));
        }
        let mut seconds = BTreeMap::new();
        let mut table = Table::open(&path, ["source", "session", "duration_s"])?;
        while let Some([source, session, duration_s]) = table.next_row()? {
            let key = (BusId(source.integer()?), Session(session.integer()?));
            *seconds.entry(key).or_default() += duration_s.number()?;
        }
        Ok(Self(Some(seconds)))
    }

    pub fn seconds(&self, source: BusId, session: Session) -> Option<f64> {
        Some(self.0.as_ref()?.get(&(source, session)).copied().unwrap_or_default())
    }
}
