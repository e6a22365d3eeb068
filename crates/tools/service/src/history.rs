//! The devices' history across hosts and takeovers. A host keeps a week of its own, and the service's archive keeps each
//! host's account of each hour for longer.

use crate::Settings;
use crate::ledger::open_database;
use anyhow::{Result, ensure};
use feederwide_client::ask_all;
use feederwide_grid::fairness::{Loss, Losses, Rule};
use feederwide_model::DeviceId;
use feederwide_node::{ACCOUNT_COLUMNS, packing};
use feederwide_publish::{Fleet, Route, now_unix_s};
use rusqlite::{Connection, OpenFlags, params};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::ops::Range;
use std::path::Path;

/// The step of the archive, which is that of most revenue meters.
pub const STEP_S: i64 = 900;

const HOUR_S: i64 = 3600;
const DAY_S: i64 = 24 * HOUR_S;

/// An hour is archived once it has surely ended by every host's clock.
const SETTLING_S: i64 = 120;

/// So much is fetched at once, which bounds the memory.
const HOST_HOURS_MAX: usize = 2000;

/// And so much from one host, which must answer within seconds.
const DEVICE_HOURS_MAX: usize = 1500;

const FILE: &str = "archive.db";

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS hours (host TEXT NOT NULL, unix_s INTEGER NOT NULL, account BLOB NOT NULL, UNIQUE (host, unix_s));
    CREATE INDEX IF NOT EXISTS by_time ON hours (unix_s);
    CREATE TABLE IF NOT EXISTS places (device INTEGER, host TEXT, PRIMARY KEY (device, host)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS losses (device INTEGER, rule TEXT, available_kwh REAL, curtailed_kwh REAL, PRIMARY KEY (device, rule)) WITHOUT ROWID;";

/// A row with the [`ACCOUNT_COLUMNS`].
#[derive(Clone, Debug, Serialize, Deserialize)]
struct Row {
    unix_s: i64,
    device: DeviceId,
    bus: u64,
    kind: String,
    why: String,
    seconds: Option<u32>,
    session: Option<u32>,
    available_kw: Option<f64>,
    told_kw: Option<f64>,
    p_kw: Option<f64>,
    curtailed_kwh: Option<f64>,
    highest_v_pu: Option<f64>,
}

/// Its words end up in spreadsheets, so a host gets no formula in.
fn rows_of(csv: &[u8]) -> Result<Vec<Row>> {
    let rows: Vec<Row> = csv::Reader::from_reader(csv).deserialize().collect::<Result<_, _>>()?;
    let mut letters = rows.iter().flat_map(|row| row.kind.bytes().chain(row.why.bytes()));
    ensure!(
        letters.all(|letter| letter.is_ascii_lowercase() || letter == b'_'),
        "its account has strange words"
    );
    drop(letters);
    Ok(rows)
}

/// The accounts of these `hosts`.
fn fetch(route: &Route, hosts: &[usize], span: &Range<i64>, step_s: i64) -> Result<Vec<Result<Vec<Row>>>> {
    let texts = ask_all(hosts.iter().map(|&host| route.clients[host].clone()), |client| {
        client.account(span.clone(), step_s)
    })?;
    let within = |rows: Vec<Row>| rows.into_iter().filter(|row| span.contains(&row.unix_s)).collect();
    Ok(texts.into_iter().map(|text| rows_of(text?.as_bytes()).map(within)).collect())
}

/// Adds the next hours that each host has not given yet, and drops those that are too old. A silent host is asked the next time.
pub(crate) fn archive(settings: &Settings) -> Result<()> {
    if settings.keep_days == 0 {
        return Ok(());
    }
    let ((fleet, route), mut archive) = ((settings.fleet)()?, open_database(&settings.memory, FILE, SCHEMA)?);
    let (names, end_s) =
        (Vec::from_iter(fleet.names()), (now_unix_s() as i64 - SETTLING_S) / HOUR_S * HOUR_S);
    let oldest_s = end_s - DAY_S * i64::from(settings.keep_days);
    archive.execute("DELETE FROM hours WHERE unix_s < ?", [oldest_s])?;
    let mut by_start = BTreeMap::<i64, Vec<usize>>::new();
    for (host, name) in names.iter().enumerate() {
        let last_s: Option<i64> = archive.query_row(
            "SELECT max(unix_s) FROM hours WHERE host = ? AND unix_s < ?",
            params![name, end_s],
            |row| row.get(0),
        )?;
        by_start.entry(last_s.map_or(end_s - DAY_S, |last_s| last_s + HOUR_S)).or_default().push(host);
    }
    for (&start_s, hosts) in by_start.range(..end_s) {
        let span = start_s..end_s.min(start_s + window_s(&fleet, hosts.len()));
        for (&host, rows) in hosts.iter().zip(fetch(&route, hosts, &span, STEP_S)?) {
            rows.iter().try_for_each(|rows| store(&mut archive, names[host], &span, rows))?;
        }
    }
    Ok(())
}

fn window_s(fleet: &Fleet, hosts: usize) -> i64 {
    let devices_each = fleet.placed_devices().count() / fleet.names().count().max(1);
    let hours = (HOST_HOURS_MAX / hosts.max(1)).min(DEVICE_HOURS_MAX / devices_each.max(1));
    HOUR_S * hours.clamp(1, 24) as i64
}

fn store(archive: &mut Connection, host: &str, span: &Range<i64>, rows: &[Row]) -> Result<()> {
    let transaction = archive.transaction()?;
    for hour_s in span.clone().step_by(HOUR_S as usize) {
        let mut csv = csv::Writer::from_writer(Vec::new());
        let own = rows.iter().filter(|row| row.unix_s / HOUR_S * HOUR_S == hour_s);
        own.clone().try_for_each(|row| csv.serialize(row))?;
        let packed = packing::pack(&csv.into_inner()?);
        // The other copy of the service may have been first.
        if transaction
            .execute("INSERT OR IGNORE INTO hours VALUES (?, ?, ?)", params![host, hour_s, packed])?
            > 0
        {
            count_losses(&transaction, own)?;
        }
    }
    for device in BTreeSet::from_iter(rows.iter().map(|row| row.device)) {
        transaction
            .execute("INSERT OR IGNORE INTO places VALUES (?, ?)", params![device.0.cast_signed(), host])?;
    }
    Ok(transaction.commit()?)
}

/// Adds the `rows` of one hour to what each solar plant has lost.
fn count_losses<'a>(archive: &Connection, rows: impl Iterator<Item = &'a Row>) -> Result<()> {
    let mut losses = BTreeMap::<DeviceId, Loss>::new();
    for row in rows.filter(|row| row.kind == "solar") {
        let available_kwh =
            row.available_kw.unwrap_or(0.0) * f64::from(row.seconds.unwrap_or(0)) / HOUR_S as f64;
        let [available_kwh, curtailed_kwh] = [available_kwh, row.curtailed_kwh.unwrap_or(0.0)]
            .map(|kwh| if kwh.is_finite() { kwh.max(0.0) } else { 0.0 });
        let own = losses.entry(row.device).or_default();
        *own = own.and(1.0, Loss { available_kwh, curtailed_kwh });
    }
    let add = "INSERT INTO losses VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET available_kwh = ?5 * available_kwh + ?3, curtailed_kwh = ?5 * curtailed_kwh + ?4";
    for (device, Loss { available_kwh, curtailed_kwh }) in losses {
        for rule in Rule::WITH_MEMORY {
            let values = params![
                device.0.cast_signed(),
                rule.to_string(),
                available_kwh,
                curtailed_kwh,
                rule.left_after(1.0)
            ];
            archive.prepare_cached(add)?.execute(values)?;
        }
    }
    Ok(())
}

/// What each solar plant has lost, by the archive in `memory`.
pub(crate) fn losses(memory: &Path) -> Result<Losses> {
    let (archive, mut losses) = (open_database(memory, FILE, SCHEMA)?, Losses::default());
    for row in archive
        .prepare("SELECT * FROM losses")?
        .query_map([], |row| <(i64, String, f64, f64)>::try_from(row))?
    {
        let (device, rule, available_kwh, curtailed_kwh) = row?;
        losses
            .0
            .insert((DeviceId(device.cast_unsigned()), rule.parse()?), Loss { available_kwh, curtailed_kwh });
    }
    Ok(losses)
}

/// What is wanted of the history.
pub struct Question {
    /// In seconds since 1970. It is widened to whole steps.
    pub span: Range<i64>,
    /// The archive serves only [`STEP_S`]. Any other must divide an hour.
    pub step_s: i64,
    /// If there are none, all.
    pub devices: BTreeSet<DeviceId>,
}

/// What has been written.
#[derive(Default)]
pub struct Totals {
    /// How many rows.
    pub rows: usize,
    /// The energy that was curtailed, by what set the power.
    pub curtailed_kwh: BTreeMap<String, f64>,
    /// The hosts whose rows are missing, each with the reason.
    pub missing: BTreeMap<String, String>,
}

impl Question {
    /// Writes the answer as CSV, from any archive in `memory`, and from the hosts for the hours which that lacks.
    pub fn answer(&self, fleet: &Fleet, route: &Route, memory: &Path, out: impl Write) -> Result<Totals> {
        let file = Some(memory.join(FILE)).filter(|file| self.step_s == STEP_S && file.exists());
        let archive = file
            .map(|file| Connection::open_with_flags(file, OpenFlags::SQLITE_OPEN_READ_ONLY))
            .transpose()?;
        let sources = self.sources(fleet, archive.as_ref())?;
        let (mut table, mut totals) =
            (csv::WriterBuilder::new().has_headers(false).from_writer(out), Totals::default());
        table.write_record(["time"].into_iter().chain(ACCOUNT_COLUMNS.split(',')).chain(["host"]))?;
        let whole = self.span.start / self.step_s * self.step_s
            ..(self.span.end + self.step_s - 1) / self.step_s * self.step_s;
        let length_s = window_s(fleet, sources.len());
        for start_s in (whole.start / HOUR_S * HOUR_S..whole.end).step_by(length_s as usize) {
            let span = start_s.max(whole.start)..(start_s + length_s).min(whole.end);
            let mut rows = self.gather(&span, &sources, route, archive.as_ref(), &mut totals.missing)?;
            rows.retain(|(row, _)| span.contains(&row.unix_s) && self.wants(row.device));
            rows.sort_by_key(|(row, _)| (row.unix_s, row.device, row.session));
            for (row, host) in rows {
                table.serialize((jiff::Timestamp::from_second(row.unix_s)?.to_string(), &row, host))?;
                *totals.curtailed_kwh.entry(row.why).or_default() += row.curtailed_kwh.unwrap_or_default();
                totals.rows += 1;
            }
        }
        table.flush()?;
        Ok(totals)
    }

    fn wants(&self, device: DeviceId) -> bool {
        self.devices.is_empty() || self.devices.contains(&device)
    }

    /// The hosts that can drive the devices or have done so, each with its place unless it has left the fleet.
    fn sources(
        &self,
        fleet: &Fleet,
        archive: Option<&Connection>,
    ) -> Result<BTreeMap<String, Option<usize>>> {
        let able = fleet
            .names()
            .zip(fleet.devices())
            .filter(|(_, own)| own.iter().any(|&device| self.wants(device)));
        let mut names = BTreeSet::from_iter(able.map(|(name, _)| name.to_owned()));
        if let Some(archive) = archive {
            for place in archive
                .prepare("SELECT device, host FROM places")?
                .query_map([], |row| <(i64, String)>::try_from(row))?
            {
                let (device, name) = place?;
                names.extend(self.wants(DeviceId(device.cast_unsigned())).then_some(name));
            }
        }
        ensure!(!names.is_empty(), "neither the roster nor the archive has such a device");
        let places = BTreeMap::from_iter(fleet.names().zip(0..));
        Ok(names.into_iter().map(|name| (name.clone(), places.get(&name[..]).copied())).collect())
    }

    /// The rows of a `span`, each with its host. One that is `missing` is not asked again.
    fn gather<'a>(
        &self,
        span: &Range<i64>,
        sources: &'a BTreeMap<String, Option<usize>>,
        route: &Route,
        archive: Option<&Connection>,
        missing: &mut BTreeMap<String, String>,
    ) -> Result<Vec<(Row, &'a str)>> {
        let (first_s, mut rows, mut asked) = (span.start / HOUR_S * HOUR_S, Vec::new(), Vec::new());
        for (name, place) in sources {
            let mut lacking = BTreeSet::from_iter((first_s..span.end).step_by(HOUR_S as usize));
            if let Some(archive) = archive {
                let mut query = archive.prepare_cached(
                    "SELECT unix_s, account FROM hours WHERE host = ? AND unix_s >= ? AND unix_s < ?",
                )?;
                for hour in query
                    .query_map(params![name, first_s, span.end], |row| <(i64, Vec<u8>)>::try_from(row))?
                {
                    let (hour_s, packed) = hour?;
                    lacking.remove(&hour_s);
                    rows.extend(
                        rows_of(&packing::unpack(&packed, usize::MAX)?)?
                            .into_iter()
                            .map(|row| (row, &name[..])),
                    );
                }
            }
            asked.extend(
                place
                    .filter(|_| !lacking.is_empty() && !missing.contains_key(name))
                    .map(|place| (place, name, lacking)),
            );
        }
        let places = Vec::from_iter(asked.iter().map(|&(place, ..)| place));
        for ((_, name, lacking), answer) in asked.into_iter().zip(fetch(route, &places, span, self.step_s)?) {
            match answer {
                Ok(own) => rows.extend(
                    own.into_iter()
                        .filter(|row| lacking.contains(&(row.unix_s / HOUR_S * HOUR_S)))
                        .map(|row| (row, &name[..])),
                ),
                Err(error) => _ = missing.insert(name.clone(), error.root_cause().to_string()),
            }
        }
        Ok(rows)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_hour_that_both_copies_archive_counts_once_towards_a_plant_s_loss() {
        let folder = tempfile::tempdir().unwrap();
        let mut archive = open_database(folder.path(), FILE, SCHEMA).unwrap();
        for (hour_s, curtailed_kwh) in [(0, 0), (HOUR_S, 1), (HOUR_S, 1)] {
            let csv = format!("{ACCOUNT_COLUMNS}\n{hour_s},7,1,solar,session,900,1,4,0,0,{curtailed_kwh},1");
            store(&mut archive, "a", &(hour_s..hour_s + HOUR_S), &rows_of(csv.as_bytes()).unwrap()).unwrap();
        }
        let share = losses(folder.path()).unwrap().0[&(DeviceId(7), Rule::Evened)].share();
        assert!((0.5..0.501).contains(&share), "{share}");
    }
}
