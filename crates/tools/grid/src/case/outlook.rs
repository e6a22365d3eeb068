//! `outlook.csv`: the loads, the sun and the price that are expected in each hour of the day.

use super::read::{complete, open, read_forecast_row};
use super::write::{number, write_if_any};
use super::{COSTS, Case, Conditions, FORECAST, PHASE_LOAD_COLUMNS};
use feederwide_model::Forecast;
use feederwide_table::{InputError, Table};
use std::io;
use std::path::Path;

pub(super) const OUTLOOK: &str = "outlook.csv";
const PRICE: &str = "energy_price";
const HOURS: usize = 24;

impl Case {
    /// The mean conditions of each hour of the day, or nothing.
    pub fn outlook(&self) -> &[Conditions] {
        &self.outlook
    }

    /// Reads a case with its outlook and without its sessions. Nothing if it has no outlook, `storage.csv` or rule of fairness.
    pub fn read_for_planning(folder: &Path) -> Result<Option<Self>, InputError> {
        if [OUTLOOK, super::storage::STORAGE.0].iter().all(|name| super::is_absent(&folder.join(name)))
            && super::fairness::read(folder)?.is_empty()
        {
            return Ok(None);
        }
        let case = Self::read_without_sessions(folder)?;
        Ok(Some(Self { outlook: case.read_outlook(&folder.join(OUTLOOK))?, ..case }))
    }

    pub(super) fn read_outlook(&self, path: &Path) -> Result<Vec<Conditions>, InputError> {
        if super::is_absent(path) {
            return Ok(Vec::new());
        }
        let mut hours =
            vec![self.unread(&Conditions { energy_price: f64::NAN, ..Conditions::default() }); HOURS];
        let required = [&[PRICE, "hour"], &FORECAST.1[1..]].concat();
        let mut table: Table<15> = open(path, &required, &[&PHASE_LOAD_COLUMNS[..], &COSTS].concat())?;
        while let Some([price, row @ ..]) = table.next_row()? {
            let [hour, bus, ..] = row;
            let own =
                hours.get_mut(hour.integer::<usize>()?).ok_or_else(|| hour.error("but must be 0 to 23"))?;
            if bus.is_empty() || !price.is_empty() {
                let given = price.within(-Forecast::LARGEST..=Forecast::LARGEST)?;
                if (std::mem::replace(&mut own.energy_price, given) - given).abs() > 0.0 {
                    return Err(price.error("but an earlier row has another for this hour"));
                }
            }
            if !bus.is_empty() && !self.unsupplied.contains(&feederwide_model::BusId(bus.integer()?)) {
                read_forecast_row(row, &self.network, own)?;
            }
        }
        for (hour, own) in hours.iter_mut().enumerate() {
            if own.energy_price.is_nan() {
                return Err(InputError::in_file(path, format!("hour {hour} has no {PRICE}")));
            }
            complete(own, &self.network, |_| false).expect("no device needs a row");
        }
        Ok(hours)
    }

    pub(super) fn write_outlook(&self, folder: &Path) -> io::Result<()> {
        let columns = [&[PRICE, "hour"], &self.columns(&FORECAST.1, &PHASE_LOAD_COLUMNS)[1..]].concat();
        let rows = (0..).zip(&self.outlook).flat_map(|(hour, own)| {
            let rows = self.forecast_rows(hour, own, own, |_| true).into_iter();
            let price = vec![number(own.energy_price), hour.to_string()];
            std::iter::once(price).chain(rows.map(|row| [vec![String::new()], row].concat()))
        });
        write_if_any(folder, (OUTLOOK, columns), rows)
    }
}
