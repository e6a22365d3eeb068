//! From the text of a table to a session that the hosts take. A post, a file and a provisional table all go this way.

use crate::ledger::Issue;
use crate::shares::Shares;
use crate::tables::{Stored, Tables};
use crate::{Settings, history};
use anyhow::{Context, Result, anyhow, ensure};
use feederwide_grid::Case;
use feederwide_lookahead::{Experience, plan_table, pose_unplanned_car};
use feederwide_model::{BusId, DeviceId, DeviceKind, Session};
use feederwide_node::{Heading, Submission};
use feederwide_publish::{Fleet, Loads};
use feederwide_table::{Cell, InputError, Table};
use jiff::{Timestamp, civil::Time, tz::TimeZone};
use std::collections::BTreeSet;
use std::path::Path;

/// All that a table is judged by.
#[derive(Clone, Copy)]
pub(crate) struct Preparer<'a> {
    pub settings: &'a Settings,
    pub fleet: &'a Fleet,
    /// As the sessions so far have left them.
    pub loads: &'a Loads,
    /// The time of the last table that they have used.
    pub since_s: i64,
}

impl<'a> Preparer<'a> {
    /// For the session that follows the `last`.
    pub fn after(last: &'a Issue, settings: &'a Settings, fleet: &'a Fleet) -> Self {
        Self { settings, fleet, loads: &last.loads, since_s: last.table_from_s.unwrap_or(last.period_unix_s) }
    }

    /// [Reads](Self::read) the `csv` that this file has held.
    pub fn read_stored(&self, csv: &[u8], stored: &Stored) -> Result<Submission> {
        self.read(csv, &stored.path, stored.from_s)
    }

    /// Reads a table for the time `from_s`, and refuses it unless a session can be made of it, whatever the batteries'
    /// charges will be.
    pub fn read(&self, csv: &[u8], path: &Path, from_s: i64) -> Result<Submission> {
        let table = self.with_its_loads(csv, from_s).with_context(|| path.display().to_string())?;
        let mut trial = table.clone();
        for row in trial.rows.iter_mut().filter(|row| row.capacity_kwh.is_some()) {
            row.soc =
                row.soc.or(row.device.filter(|device| self.fleet.batteries.contains(device)).map(|_| 0.5));
        }
        self.finish(&mut trial, path).map(|_| table)
    }

    fn by_bus(&self, csv: &[u8]) -> Result<Submission> {
        let mut table =
            Submission { session: Session(1), issued_unix_s: Some(0.0), ..parse(csv, self.settings.prices)? };
        if let Some(path) = &self.settings.shares {
            Shares::read(path)?.spread(&mut table);
        }
        Ok(table)
    }

    /// The buses that lack a row.
    pub fn gaps(&self, stored: &Stored) -> Result<BTreeSet<BusId>> {
        let table = self.by_bus(&stored.read()?)?;
        Ok(self.loads_for(&table, stored.from_s).gaps(self.fleet, &table))
    }

    /// Refuses a table that would have lost a load if it came right after the one `before`.
    pub fn check_after(&self, before: &Submission, csv: &[u8]) -> Result<()> {
        let mut loads = Loads::default();
        loads.note(before);
        loads.refuse_lost(self.fleet, &self.by_bus(csv)?)
    }

    /// Of several tables in one period only the last gets a session, but each can end a load.
    fn loads_for(&self, table: &Submission, from_s: i64) -> Loads {
        let list = || Tables::of(self.settings).within(self.since_s..from_s).tables;
        let before =
            std::iter::once_with(list).flatten().filter_map(|other| self.by_bus(&other.read().ok()?).ok());
        let mut loads = self.loads.clone();
        loads.end_as(before.filter(|other| self.fleet.has_load(other)), self.fleet, table);
        loads
    }

    fn with_its_loads(&self, csv: &[u8], from_s: i64) -> Result<Submission> {
        let mut table = self.by_bus(csv)?;
        ensure!(self.fleet.has_load(&table), "it has lost its loads: no bus consumes anything");
        self.loads_for(&table, from_s).complete(self.fleet, &mut table).map(|()| table)
    }

    /// Makes a session of a table that has been [read](Self::read), with the `charge` that each battery's node has told.
    pub fn prepare(
        &self,
        mut table: Submission,
        path: &Path,
        charge: impl Fn(DeviceId) -> Option<f64>,
        experience: &mut Experience,
    ) -> Result<Submission> {
        for row in table.rows.iter_mut().filter(|row| row.capacity_kwh.is_some()) {
            row.soc = row.device.and_then(&charge).or(row.soc);
        }
        let finished = |mut table| {
            self.finish(&mut table, path)?.iter().for_each(|note| log!("{note}"));
            anyhow::Ok(table)
        };
        // A session is worth more than its plan.
        let planned = self.planned(&table, experience).and_then(|planned| planned.map(finished).transpose());
        let planned =
            planned.inspect_err(|error| log!("warning: the devices keep their fixed costs: {error:#}"));
        planned.ok().flatten().map_or_else(|| finished(table), Ok)
    }

    /// Nothing if the case asks for no plan.
    fn planned(&self, table: &Submission, experience: &mut Experience) -> Result<Option<Submission>> {
        let case = self.settings.case.as_deref().map(Case::read_for_planning).transpose()?;
        let Some(case) = case.flatten() else { return Ok(None) };
        let losses = history::losses(&self.settings.memory).unwrap_or_else(|error| {
            log!("warning: what solar plants have lost so far is not counted: {error:#}");
            Default::default()
        });
        let since_midnight =
            Timestamp::now().to_zoned(TimeZone::system()).time().duration_since(Time::midnight());
        let mut table = table.clone();
        plan_table(&case, since_midnight.as_secs_f64() / 3600.0, &losses, experience, &mut table);
        Ok(Some(table))
    }

    /// The steps that can refuse a table. Returns what the user should be told.
    fn finish(&self, table: &mut Submission, path: &Path) -> Result<Vec<String>> {
        let is_flex = |device| self.fleet.kind_of(device) == DeviceKind::Flex;
        let notes = self.fleet.complete(table, path, self.settings.case.as_deref())?;
        table.rows.iter_mut().filter(|row| row.device.is_some_and(is_flex)).for_each(pose_unplanned_car);
        self.fleet.cut(table).with_context(|| path.display().to_string()).map(|_| notes)
    }
}

/// Says by which clock the hours of a case are read.
pub(crate) fn log_time_zone() {
    match TimeZone::try_system() {
        Ok(zone) => {
            log!("The case's hours are local time, which is UTC{}.", zone.to_offset(Timestamp::now()))
        }
        Err(error) => log!("warning: the case's hours are taken as UTC: {error}"),
    }
}

/// Its `prices` come from its own columns, or else are these. It has no number yet.
pub(crate) fn parse(csv: &[u8], prices: [Option<f64>; 2]) -> Result<Submission> {
    const PRICES: [&str; 2] = ["energy_price", "loss_price"];
    let mut table = Submission::from_csv(&Heading::default(), csv)?;
    table.unread_columns.retain(|title| !PRICES.contains(&title.as_str()));
    let own = || {
        let (mut columns, mut own) = (Table::from_reader(Path::new(""), csv, PRICES, &PRICES)?, [None; 2]);
        while let Some(cells) = columns.next_row()? {
            for (own, cell) in own.iter_mut().zip(cells) {
                if cell.optional(Cell::number)?.is_some_and(|price| *own.get_or_insert(price) != price) {
                    return Err(cell.error("but an earlier row has another"));
                }
            }
        }
        Ok(own)
    };
    let own = own().map_err(|bad: InputError| anyhow!("row {}: {}", bad.row.unwrap_or(1), bad.problem))?;
    let price = |nth: usize| {
        own[nth]
            .or(prices[nth])
            .with_context(|| format!("it has no {}, and the service was given none", PRICES[nth]))
    };
    (table.energy_price, table.loss_price) = (Some(price(0)?), Some(price(1)?));
    Ok(table)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tables_own_price_comes_first_and_its_session_is_ignored() {
        let prices = |csv: &str| {
            parse(csv.as_bytes(), [Some(1.0), None]).ok().map(|table| (table.energy_price, table.loss_price))
        };
        assert_eq!(
            prices("session,bus,p_kw,energy_price,loss_price\n9,1,5,,\n9,2,5,-3,4"),
            Some((Some(-3.0), Some(4.0)))
        );
        assert_eq!(
            [
                "bus,p_kw\n1,5",
                "bus,p_kw,loss_price\n1,5,2\n2,5,3",
                "session,bus,p_kw,loss_price\n1,1,5,2\n2,1,5,2"
            ]
            .map(prices),
            [None; 3]
        );
    }
}
