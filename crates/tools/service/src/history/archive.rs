//! The service's copy of each host's account of each hour. It may be the only one, so no clock alone closes or deletes an hour.

use super::{ARCHIVE_FILE as FILE, Account, DAY_S, HOUR_S, Hosts, Row, STEP_S, hour_of, merged, rows_of};
use crate::ledger::open_database;
use anyhow::{Context, Result, bail};
use feederwide_client::NoHistory;
use feederwide_grid::fairness::{Loss, Losses, Rule};
use feederwide_model::DeviceId;
use feederwide_node::{Submission, packing};
use feederwide_provision::Renumberings;
use rusqlite::{Connection, OpenFlags, OptionalExtension, Transaction, TransactionBehavior, params};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;

/// So long after its end, an hour's last samples are surely on their host's disk.
const SETTLING_S: i64 = 120;

/// For so long a host keeps its samples by default.
const HOSTS_KEEP_S: i64 = 7 * DAY_S;

/// `closed` has the hours that each host gave after they had ended for it, and `filled` those in which any host has a row.
/// `met` has a time by which each host had a file. Accounts keep the numbers of their time, and `losses` and `own_limits` have been
/// `renumbered`.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS hours (host TEXT NOT NULL, unix_s INTEGER NOT NULL, account BLOB NOT NULL, UNIQUE (host, unix_s));
    CREATE INDEX IF NOT EXISTS by_time ON hours (unix_s);
    CREATE TABLE IF NOT EXISTS places (device INTEGER, host TEXT, PRIMARY KEY (device, host)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS losses (device INTEGER, rule TEXT, available_kwh REAL, curtailed_kwh REAL, PRIMARY KEY (device, rule)) WITHOUT ROWID;
    CREATE TABLE IF NOT EXISTS closed (host TEXT PRIMARY KEY, since_s INTEGER NOT NULL, until_s INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS met (host TEXT PRIMARY KEY, unix_s INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS renumbered (unix_s INTEGER PRIMARY KEY);
    CREATE TABLE IF NOT EXISTS own_limits (device INTEGER PRIMARY KEY, kw REAL NOT NULL);
    -- An empty account packs to 20 bytes.
    CREATE TABLE IF NOT EXISTS filled AS SELECT DISTINCT unix_s FROM hours WHERE length(account) > 20;
    CREATE UNIQUE INDEX IF NOT EXISTS filled_by_time ON filled (unix_s);";

pub(super) struct Archive(Connection);

/// The end of the last hour that is over at this time.
fn settled_by(unix_s: i64) -> i64 {
    hour_of(unix_s - SETTLING_S)
}

impl Archive {
    pub fn open(memory: &Path) -> Result<Self> {
        open_database(memory, FILE, SCHEMA).map(Self)
    }

    /// Opens it only for reading, unless there surely is none.
    pub fn read(memory: &Path) -> Result<Option<Self>> {
        let path = memory.join(FILE);
        let open = || Connection::open_with_flags(&path, OpenFlags::SQLITE_OPEN_READ_ONLY).map(Self);
        let read = || anyhow::Ok(path.try_exists()?.then(open).transpose()?);
        read().with_context(|| path.display().to_string())
    }

    /// An hour goes once it is too old, and so many days' worth of newer hours have rows.
    pub fn drop_old(&self, now_s: i64, keep_days: u16) -> Result<()> {
        let hours = i64::from(keep_days) * DAY_S / HOUR_S;
        let oldest = "SELECT min(?, (SELECT unix_s FROM filled ORDER BY unix_s DESC LIMIT 1 OFFSET ?))";
        let values = [settled_by(now_s) - hours * HOUR_S, hours - 1];
        let oldest_s: Option<i64> = self.0.query_row(oldest, values, |row| row.get(0))?;
        self.0.execute("UPDATE closed SET since_s = min(?1, until_s) WHERE since_s < ?1", [oldest_s])?;
        self.0.execute("DELETE FROM hours WHERE unix_s < ?", [oldest_s])?;
        self.0.execute("DELETE FROM filled WHERE unix_s < ?", [oldest_s])?;
        Ok(())
    }

    /// Gives what it knows of each plant to the plant's new number.
    pub fn follow(&self, renumberings: &Renumberings) -> Result<()> {
        let transaction = Transaction::new_unchecked(&self.0, TransactionBehavior::Immediate)?;
        for renumbering in &renumberings.0 {
            if self.0.execute("INSERT OR IGNORE INTO renumbered VALUES (?)", [renumbering.unix_s])? == 0 {
                continue;
            }
            for table in ["losses", "own_limits"] {
                self.0.execute(&format!("CREATE TEMP TABLE moved AS SELECT * FROM {table} WHERE 0"), [])?;
                for (was, former) in &renumbering.devices {
                    let (was, is) = (was.0.cast_signed(), former.successor.map(|is| is.0.cast_signed()));
                    let columns = if table == "losses" { "rule, available_kwh, curtailed_kwh" } else { "kw" };
                    let copy = format!(
                        "INSERT INTO moved SELECT ?2, {columns} FROM {table} WHERE device = ?1 AND ?2 NOTNULL"
                    );
                    self.0.execute(&copy, params![was, is])?;
                    self.0.execute(&format!("DELETE FROM {table} WHERE device = ?"), [was])?;
                }
                self.0.execute_batch(&format!(
                    "INSERT OR REPLACE INTO {table} SELECT * FROM moved; DROP TABLE moved"
                ))?;
            }
        }
        Ok(transaction.commit()?)
    }

    /// Adds the next hours of each host. It is an error if any is silent, once the others' are stored.
    pub fn extend(&self, hosts: &impl Hosts) -> Result<()> {
        let (list, end_s) = (hosts.list(), settled_by(hosts.now_s()));
        let (mut by_start, mut silent) = (BTreeMap::<i64, Vec<usize>>::new(), Vec::new());
        for (place, (name, _)) in list.iter().enumerate() {
            by_start.entry(self.next_hour(name, end_s)?).or_default().push(place);
        }
        for (start_s, places) in by_start.into_iter().filter(|&(start_s, _)| start_s != end_s) {
            let span = start_s..end_s.min(start_s + hosts.window_s(places.len()));
            for (&place, answer) in places.iter().zip(hosts.fetch(&places, &span, STEP_S, None)?) {
                let name = list[place].0;
                match answer {
                    Ok(Account { now_s, .. }) if span.is_empty() => {
                        self.reopen(name, end_s.max(settled_by(now_s)))?
                    }
                    Ok(Account { mut rows, now_s, dropped_until_s, begun_s }) => {
                        self.0.execute(
                            "INSERT OR IGNORE INTO met VALUES (?, ?)",
                            params![name, now_s.max(begun_s)],
                        )?;
                        rows.extend(self.lost_rows(hosts, place, name, begun_s, &span, STEP_S)?);
                        let until_s = end_s.min(settled_by(now_s));
                        self.store(
                            name,
                            start_s.max(hour_of(dropped_until_s))..span.end.min(until_s),
                            &rows,
                            hosts.renumberings(),
                        )?;
                        self.pass_over(name, start_s..hour_of(dropped_until_s).min(until_s))?;
                    }
                    Err(error) if error.is::<NoHistory>() => {}
                    Err(error) => {
                        self.0.execute(
                            "INSERT OR IGNORE INTO closed VALUES (?1, ?2, ?2)",
                            params![name, start_s],
                        )?;
                        silent.push(format!("{name}: {}", error.root_cause()));
                    }
                }
            }
        }
        let Some(first) = silent.iter().min() else { return Ok(()) };
        bail!("{} hosts have yet to give their last hours, such as {first}", silent.len())
    }

    /// Whether it has had an answer of the `host` before this time.
    pub fn has_met(&self, host: &str, before_s: i64) -> Result<bool> {
        let met = "SELECT 1 FROM met WHERE host = ? AND unix_s < ?";
        Ok(self.0.table_exists(None, "met")?
            && self.0.prepare_cached(met)?.exists(params![host, before_s])?)
    }

    /// Rows for the steps of a `span` that went with the former file of the `host` at this `place`, if it had one.
    pub fn lost_rows(
        &self,
        hosts: &impl Hosts,
        place: usize,
        host: &str,
        begun_s: i64,
        span: &Range<i64>,
        step_s: i64,
    ) -> Result<Vec<Row>> {
        if begun_s <= span.start || !self.0.table_exists(None, "met")? {
            return Ok(Vec::new());
        }
        let last = "SELECT max(hours.unix_s) FROM hours JOIN met USING (host) WHERE host = ?1 AND met.unix_s < ?2 AND hours.unix_s <= ?3";
        let last_s: Option<i64> =
            self.0.query_row(last, params![host, begun_s, begun_s - HOUR_S], |row| row.get(0))?;
        let Some(last_s) = last_s else { return Ok(Vec::new()) };
        Ok(hosts.unrecorded(place, span.start.max(last_s + HOUR_S)..span.end.min(begun_s), step_s))
    }

    /// Hours that are stored and not closed may be incomplete, so those that the host still has are fetched again.
    fn next_hour(&self, host: &str, end_s: i64) -> Result<i64> {
        let first_s: Option<i64> =
            self.0.query_row("SELECT min(unix_s) FROM hours WHERE host = ?", [host], |row| row.get(0))?;
        let first_s =
            first_s.map_or(end_s - DAY_S, |first_s| first_s.clamp(end_s - HOSTS_KEEP_S, end_s - DAY_S));
        // Without any row, what is closed may be from a clock that was years behind.
        let has_rows = self.0.prepare_cached("SELECT 1 FROM filled WHERE unix_s < ?");
        let (mut has_rows, closed_s) = (has_rows?, self.closed(host)?.map(|closed| closed.end));
        Ok(match closed_s {
            Some(closed_s) if has_rows.exists([closed_s])? => closed_s,
            Some(closed_s) => closed_s.max(end_s - HOSTS_KEEP_S),
            None => first_s,
        })
    }

    /// The hours of which it has all that the `host` had.
    pub fn closed(&self, host: &str) -> Result<Option<Range<i64>>> {
        if !self.0.table_exists(None, "closed")? {
            return Ok(None);
        }
        let mut query = self.0.prepare_cached("SELECT since_s, until_s FROM closed WHERE host = ?")?;
        Ok(query.query_row([host], |row| Ok(row.get(0)?..row.get(1)?)).optional()?)
    }

    /// Each host that it has met, with the first hour that it lacks of that.
    pub fn open_hours(&self) -> Result<BTreeMap<String, i64>> {
        if !self.0.table_exists(None, "closed")? {
            return Ok(BTreeMap::new());
        }
        let mut query = self.0.prepare("SELECT host, until_s FROM closed")?;
        Ok(query.query_map([], |row| row.try_into())?.collect::<Result<_, _>>()?)
    }

    /// Leaves a gap for hours that the `host` has dropped, unless later ones are closed by now.
    fn pass_over(&self, host: &str, gap: Range<i64>) -> Result<()> {
        let skip = "INSERT INTO closed VALUES (?1, ?2, ?2) ON CONFLICT DO UPDATE SET since_s = ?2, until_s = ?2 WHERE until_s < ?2";
        if !gap.is_empty() {
            self.0.execute(skip, params![host, gap.end])?;
        }
        Ok(())
    }

    /// Both clocks were ahead when the hours from this time on were closed.
    fn reopen(&self, host: &str, from_s: i64) -> Result<()> {
        self.0.execute("DELETE FROM closed WHERE host = ? AND since_s > ?", params![host, from_s])?;
        let reopen = "UPDATE closed SET until_s = min(until_s, ?2) WHERE host = ?1";
        Ok(self.0.execute(reopen, params![host, from_s]).map(drop)?)
    }

    /// Closes the hours of a `span`. What is stored of them already, as by the other copy of the service, counts once.
    pub fn store(
        &self,
        host: &str,
        span: Range<i64>,
        rows: &[Row],
        renumberings: &Renumberings,
    ) -> Result<()> {
        let transaction = Transaction::new_unchecked(&self.0, TransactionBehavior::Immediate)?;
        for hour_s in span.step_by(HOUR_S as usize) {
            let old = self.hour(host, hour_s)?;
            let mut new = Vec::from_iter(rows.iter().filter(|row| hour_of(row.unix_s) == hour_s).cloned());
            self.drop_copies(host, hour_s, &mut new)?;
            let (new, mut csv) =
                (merged(old.iter().cloned().chain(new)), csv::Writer::from_writer(Vec::new()));
            new.iter().try_for_each(|row| csv.serialize(row))?;
            let put = "INSERT INTO hours VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET account = ?3";
            self.0.execute(put, params![host, hour_s, packing::pack(&csv.into_inner()?)])?;
            let close = "INSERT INTO closed VALUES (?1, ?2, ?3)
                ON CONFLICT DO UPDATE SET since_s = iif(until_s < ?2, ?2, since_s), until_s = max(until_s, ?3)";
            self.0.execute(close, params![host, hour_s, hour_s + HOUR_S])?;
            if !new.is_empty() {
                self.0.execute("INSERT OR IGNORE INTO filled VALUES (?)", [hour_s])?;
            }
            for device in BTreeSet::from_iter(new.iter().map(|row| row.device.0.cast_signed())) {
                self.0
                    .prepare_cached("INSERT OR IGNORE INTO places VALUES (?, ?)")?
                    .execute(params![device, host])?;
            }
            let [old, new] = [old, new]
                .map(|rows| Vec::from_iter(rows.iter().filter_map(|row| row.renumbered(renumberings))));
            self.count_losses(&old, &new)?;
        }
        Ok(transaction.commit()?)
    }

    pub fn has_hour(&self, host: &str, hour_s: i64) -> Result<bool> {
        Ok(self
            .0
            .prepare_cached("SELECT 1 FROM hours WHERE host = ? AND unix_s = ?")?
            .exists(params![host, hour_s])?)
    }

    pub fn hour(&self, host: &str, hour_s: i64) -> Result<Vec<Row>> {
        let mut query = self.0.prepare_cached("SELECT account FROM hours WHERE host = ? AND unix_s = ?")?;
        let packed: Option<Vec<u8>> = query.query_row(params![host, hour_s], |row| row.get(0)).optional()?;
        rows_of(&packing::unpack(&packed.unwrap_or_default(), usize::MAX)?)
    }

    /// Each device, with each host that has given a row of it.
    pub fn places(&self) -> Result<Vec<(DeviceId, String)>> {
        let read = |row: &rusqlite::Row| Ok((DeviceId(row.get::<_, i64>(0)?.cast_unsigned()), row.get(1)?));
        Ok(self
            .0
            .prepare("SELECT device, host FROM places")?
            .query_map([], read)?
            .collect::<Result<_, _>>()?)
    }

    /// Drops the `rows` of each device whose hour was stored earlier under another name.
    ///
    /// A host's samples outlast its name. Only one host drives a device at a time, so equal accounts are of the same samples.
    pub fn drop_copies(&self, host: &str, hour_s: i64, rows: &mut Vec<Row>) -> Result<()> {
        let mut earlier = self.0.prepare_cached(
            "SELECT host FROM places CROSS JOIN hours USING (host) WHERE device = ?1 AND unix_s = ?2 AND NOT EXISTS
                (SELECT 1 FROM hours AS own WHERE own.host = ?3 AND own.unix_s = ?2 AND own.rowid <= hours.rowid)",
        )?;
        let mut devices_of = BTreeMap::<String, Vec<DeviceId>>::new();
        for device in BTreeSet::from_iter(rows.iter().map(|row| row.device)) {
            for name in earlier.query_map(params![device.0.cast_signed(), hour_s, host], |row| row.get(0))? {
                devices_of.entry(name?).or_default().push(device);
            }
        }
        for (name, mut devices) in devices_of {
            let [own, theirs] = [rows.clone(), self.hour(&name, hour_s)?].map(by_device);
            devices.retain(|device| {
                own.get(device).zip(theirs.get(device)).is_some_and(|(own, theirs)| is_copy(own, theirs))
            });
            rows.retain(|row| devices.binary_search(&row.device).is_err());
        }
        Ok(())
    }

    /// Notes each plant's own limit, which shows in a `table` while its sun is above that.
    pub fn note_own_limits(&self, table: &Submission) -> Result<()> {
        let transaction = Transaction::new_unchecked(&self.0, TransactionBehavior::Immediate)?;
        for row in &table.rows {
            let Some((device, most_kw)) = row.device.zip(row.p_max_kw) else { continue };
            let note = match row.p_kw > most_kw {
                true => "INSERT OR REPLACE INTO own_limits VALUES (?, ?)",
                false => "DELETE FROM own_limits WHERE device = ? AND kw < ?",
            };
            self.0.prepare_cached(note)?.execute(params![device.0.cast_signed(), most_kw])?;
        }
        Ok(transaction.commit()?)
    }

    /// Sun beyond a plant's own limit is not its to give, and so no loss to others.
    fn losses_in(&self, rows: &[Row]) -> Result<BTreeMap<DeviceId, Loss>> {
        let mut own_limit = self.0.prepare_cached("SELECT kw FROM own_limits WHERE device = ?")?;
        let mut losses = BTreeMap::<DeviceId, Loss>::new();
        for row in rows.iter().filter(|row| matches!(&*row.kind, "solar" | "connection")) {
            let most_kw: Option<f64> =
                own_limit.query_row([row.device.0.cast_signed()], |row| row.get(0)).optional()?;
            let (sun_kw, hours) =
                (row.available_kw.unwrap_or(0.0), f64::from(row.seconds.unwrap_or(0)) / HOUR_S as f64);
            let beyond_kwh = most_kw.map_or(0.0, |most_kw| (sun_kw - most_kw).max(0.0) * hours);
            let [available_kwh, curtailed_kwh] = [sun_kw * hours, row.curtailed_kwh.unwrap_or(0.0)]
                .map(|kwh| if kwh.is_finite() { (kwh - beyond_kwh).max(0.0) } else { 0.0 });
            let own = losses.entry(row.device).or_default();
            *own = own.and(1.0, Loss { available_kwh, curtailed_kwh });
        }
        Ok(losses)
    }

    /// Adds to each solar plant's loss what the `new` rows of an hour have beyond the `old`.
    fn count_losses(&self, old: &[Row], new: &[Row]) -> Result<()> {
        let add = "INSERT INTO losses VALUES (?1, ?2, ?3, ?4) ON CONFLICT DO UPDATE SET available_kwh = ?5 * available_kwh + ?3, curtailed_kwh = ?5 * curtailed_kwh + ?4";
        let counted = self.losses_in(old)?;
        for (device, loss) in self.losses_in(new)? {
            let (before, hours) =
                counted.get(&device).map_or((Loss::default(), 1.0), |&before| (before, 0.0));
            let available_kwh = (loss.available_kwh - before.available_kwh).max(0.0);
            let curtailed_kwh = (loss.curtailed_kwh - before.curtailed_kwh).max(0.0);
            for rule in Rule::WITH_MEMORY {
                let (device, left) = (device.0.cast_signed(), rule.left_after(hours));
                self.0.prepare_cached(add)?.execute(params![
                    device,
                    rule.to_string(),
                    available_kwh,
                    curtailed_kwh,
                    left
                ])?;
            }
        }
        Ok(())
    }
}

fn by_device(rows: Vec<Row>) -> BTreeMap<DeviceId, Vec<Row>> {
    let mut all = BTreeMap::<_, Vec<_>>::new();
    rows.into_iter().for_each(|row| all.entry(row.device).or_default().push(row));
    all
}

/// Whether one device's rows of an hour repeat the `earlier` ones. The host may have dropped its oldest samples since.
fn is_copy(own: &[Row], earlier: &[Row]) -> bool {
    let whole_steps = &own[own.partition_point(|row| row.unix_s == own[0].unix_s)..];
    own == earlier || (!whole_steps.is_empty() && earlier.ends_with(whole_steps))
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
