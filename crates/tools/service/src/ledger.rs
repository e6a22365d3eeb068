//! What the service has issued, in one SQLite file that all its copies share.
//!
//! A session is saved before any host is sent it, and only after the one that it was made to follow. That alone keeps a session from being
//! doubled. The claim only keeps two copies from sending the same bytes, so a copy that wakes from a pause does no harm.
//!
//! SQLite's locks have no lease, so a frozen copy can hold the file for ever. The other then [moves](Ledger::move_on) to a copy of it.

use crate::claim::CLAIM_LASTS;
use anyhow::{Context, Result, ensure};
use feederwide_grid::planning::SunMemory;
use feederwide_lookahead::Experience;
use feederwide_model::{BusId, Fingerprint, Session, SessionId, UnixTime};
use feederwide_node::{Row, Submission, packing};
use feederwide_publish::{Loads, Verdict};
use rusqlite::{Connection, ErrorCode, OptionalExtension, TransactionBehavior, params};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::sync::{RwLock, RwLockReadGuard};
use std::time::Duration;

const FILE: &str = "service.db";

const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS claim (only INTEGER PRIMARY KEY CHECK (only = 0), copy INTEGER NOT NULL, unix_s REAL NOT NULL);
    CREATE TABLE IF NOT EXISTS newest (only INTEGER PRIMARY KEY CHECK (only = 0), issue BLOB NOT NULL);
    CREATE TABLE IF NOT EXISTS sessions (
        period_unix_s INTEGER NOT NULL UNIQUE,
        number INTEGER NOT NULL,
        issued_unix_s REAL NOT NULL,
        table_name TEXT NOT NULL,
        outcome TEXT,
        verdict TEXT
    );
    CREATE INDEX IF NOT EXISTS by_outcome ON sessions (outcome);";

/// It is opened anew for each use, since its file may have moved.
pub(crate) struct Ledger {
    dir: PathBuf,
    /// Closing any descriptor of a file ends all of the process's locks on it, so a move waits for every connection.
    in_use: RwLock<()>,
}

struct Open<'a> {
    connection: Connection,
    _in_use: RwLockReadGuard<'a, ()>,
}

impl Deref for Open<'_> {
    type Target = Connection;

    fn deref(&self) -> &Connection {
        &self.connection
    }
}

/// The word of a copy that it is at work.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Claim {
    pub copy: i64,
    /// By that copy's clock.
    pub unix_s: f64,
}

/// All that another copy needs to carry on with a session.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Issue {
    /// When its period begins, or for a [repair](Self::repairing) a second after the session before.
    pub period_unix_s: i64,
    pub table: String,
    /// The time from which that serves.
    pub table_from_s: Option<i64>,
    pub forecast: Submission,
    pub provisional: Option<Submission>,
    /// That of the table which the provisional forecast is from.
    pub provisional_digest: Option<String>,
    #[serde(default)]
    pub loads: Loads,
    /// The buses of the trees that it is not sent to.
    #[serde(default)]
    pub withheld: BTreeSet<BusId>,
    #[serde(default)]
    pub spared: Spared,
    pub sun: SunMemory,
    pub experience: Experience,
}

/// The trees that a session is not meant for, and the buses that are known to be theirs.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Spared {
    pub trees: BTreeSet<Fingerprint>,
    pub buses: BTreeSet<BusId>,
}

/// An issue as it is saved. A service that is rolled back refuses a row with `unattended_kw`, so those lie beside the rows.
#[derive(Serialize, Deserialize)]
struct Saved<I> {
    #[serde(flatten)]
    issue: I,
    #[serde(default)]
    unattended_kw: Vec<Option<f64>>,
}

impl Issue {
    fn rows_mut(&mut self) -> impl Iterator<Item = &mut Row> {
        let forecasts = std::iter::once(&mut self.forecast).chain(&mut self.provisional);
        forecasts.flat_map(|forecast| &mut forecast.rows)
    }

    fn to_json(&self) -> Result<Vec<u8>> {
        let mut issue = self.clone();
        let unattended_kw = issue.rows_mut().map(|row| row.unattended_kw.take()).collect();
        Ok(serde_json::to_vec(&Saved { issue, unattended_kw })?)
    }

    /// The two parts are read apart, since a flattened field can have no numbers as keys.
    fn from_json(json: &[u8]) -> Result<Self> {
        let (mut issue, saved): (Self, Saved<()>) =
            (serde_json::from_slice(json)?, serde_json::from_slice(json)?);
        issue.rows_mut().zip(saved.unattended_kw).for_each(|(row, kw)| row.unattended_kw = kw);
        Ok(issue)
    }

    /// The same as one more session in the period of the `last`.
    pub fn repairing(self, last: &Self, spared: Spared) -> Self {
        Self { period_unix_s: last.period_unix_s + 1, spared, experience: last.experience.clone(), ..self }
    }
}

/// One session, as the API shows it.
#[derive(Serialize)]
pub(crate) struct Entry {
    pub session: u32,
    pub period_unix_s: i64,
    pub issued_unix_s: f64,
    pub table: String,
    /// Once it has ended.
    pub outcome: Option<String>,
    #[serde(flatten)]
    pub verdict: Option<Verdict>,
}

impl Entry {
    pub fn id(&self) -> SessionId {
        SessionId::new(UnixTime::from_secs_f64(self.issued_unix_s), Session(self.session))
    }
}

/// Opens or starts the `file` in `dir`.
pub(crate) fn open_database(dir: &Path, file: &str, schema: &str) -> Result<Connection> {
    let open = || {
        std::fs::create_dir_all(dir)?;
        let connection = Connection::open(dir.join(file))?;
        connection.busy_timeout(CLAIM_LASTS)?;
        connection.execute_batch(schema)?;
        anyhow::Ok(connection)
    };
    open().with_context(|| dir.join(file).display().to_string())
}

fn is_locked(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(rusqlite::Error::sqlite_error_code) == Some(ErrorCode::DatabaseBusy)
}

fn journal_of(file: &Path) -> PathBuf {
    let mut name = file.as_os_str().to_owned();
    name.push("-journal");
    name.into()
}

impl Ledger {
    pub fn in_folder(dir: &Path) -> Self {
        Self { dir: dir.to_owned(), in_use: RwLock::default() }
    }

    fn open(&self) -> Result<Open<'_>> {
        let _in_use = self.in_use.read().expect("nothing panics while it is held");
        Ok(Open { connection: open_database(&self.dir, FILE, SCHEMA)?, _in_use })
    }

    fn file(&self) -> std::io::Result<PathBuf> {
        self.dir.join(FILE).canonicalize()
    }

    /// Does `work`, if need be after leaving the file to whoever has held it for as long as a claim lasts.
    fn despite_locks<T>(&self, work: impl Fn(Open) -> Result<T>) -> Result<T> {
        let held = self.file();
        match self.open().and_then(&work) {
            Err(error) if is_locked(&error) => self.move_on(&held?).and_then(|()| work(self.open()?)),
            done => done,
        }
    }

    /// Makes [`FILE`] a link to a copy of the file that is `held`. With its journal, that is what a crash would have left.
    /// The copy has a name of its own, since SQLite finds a journal by name, and a holder that wakes will delete its own.
    fn move_on(&self, held: &Path) -> Result<()> {
        let _alone = self.in_use.write().expect("nothing panics while it is held");
        let try_lock = || {
            let connection = Connection::open(held)?;
            connection.busy_timeout(Duration::ZERO)?;
            anyhow::Ok(connection.execute_batch("BEGIN EXCLUSIVE")?)
        };
        if self.file()? != held || !try_lock().is_err_and(|error| is_locked(&error)) {
            return Ok(());
        }
        let content = || anyhow::Ok([fs::read(held)?, fs::read(journal_of(held)).unwrap_or_default()]);
        let (before, copy) =
            (content()?, tempfile::Builder::new().prefix("service-").suffix(".db").tempfile_in(&self.dir)?);
        let [pages, journal] = &before;
        fs::write(&copy, pages)?;
        copy.as_file().set_permissions(held.metadata()?.permissions())?;
        if !journal.is_empty() {
            fs::write(journal_of(copy.path()), journal)?;
        }
        Connection::open(&copy)?.execute_batch(SCHEMA)?;
        copy.as_file().sync_all()?;
        let (copy, dir) = (copy.into_temp_path(), File::open(&self.dir)?);
        dir.sync_all()?;
        let name = copy.file_name().context("a file has a name")?;
        let link =
            tempfile::Builder::new().make_in(&self.dir, |link| std::os::unix::fs::symlink(name, link))?;
        ensure!(content()? == before && self.file()? == held, "another copy is slow to write {FILE}");
        copy.keep()?;
        link.persist(self.dir.join(FILE))?;
        dir.sync_all()?;
        _ = fs::remove_file(journal_of(held));
        if !held.ends_with(FILE) {
            _ = fs::remove_file(held);
        }
        log!("warning: a copy that hangs has locked {FILE}, so that now links to a new file");
        Ok(())
    }

    pub fn claim(&self) -> Result<Option<Claim>> {
        let read = |row: &rusqlite::Row| Ok(Claim { copy: row.get(0)?, unix_s: row.get(1)? });
        self.despite_locks(|file| {
            Ok(file.query_row("SELECT copy, unix_s FROM claim", [], read).optional()?)
        })
    }

    /// Returns whether the claim was still the `old` one.
    pub fn replace_claim(&self, old: Option<Claim>, new: Claim) -> Result<bool> {
        let replace = "INSERT INTO claim VALUES (0, ?1, ?2) ON CONFLICT DO UPDATE SET copy = ?1, unix_s = ?2 WHERE copy = ?3 AND unix_s = ?4";
        let (copy, unix_s) = old.map(|old| (old.copy, old.unix_s)).unzip();
        self.despite_locks(|file| Ok(file.execute(replace, params![new.copy, new.unix_s, copy, unix_s])? > 0))
    }

    pub fn has_period(&self, period_unix_s: i64) -> Result<bool> {
        Ok(self.open()?.prepare("SELECT 1 FROM sessions WHERE period_unix_s = ?")?.exists([period_unix_s])?)
    }

    /// Saves a session, unless the newest is no longer that of the period `after` which it was made. Returns whether it surely has.
    pub fn save(&self, issue: &Issue, after: Option<i64>) -> Result<bool> {
        let packed = packing::pack(&issue.to_json()?);
        let Open { connection, .. } = &mut self.open()?;
        let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let newest = "SELECT period_unix_s FROM sessions ORDER BY rowid DESC LIMIT 1";
        if transaction.query_row(newest, [], |row| row.get(0)).optional()? != after {
            return Ok(false);
        }
        transaction.execute(
            "INSERT INTO sessions (period_unix_s, number, issued_unix_s, table_name) VALUES (?, ?, ?, ?)",
            params![issue.period_unix_s, issue.forecast.session.0, issue.forecast.issued_unix_s, issue.table],
        )?;
        transaction.execute("INSERT OR REPLACE INTO newest VALUES (0, ?)", [packed])?;
        transaction.commit()?;
        let file = self.file()?;
        Ok(connection.path().is_none_or(|written| Path::new(written).file_name() == file.file_name()))
    }

    /// The session that was saved last, or an empty one.
    pub fn newest(&self) -> Result<Issue> {
        let packed = self
            .open()?
            .query_row("SELECT issue FROM newest", [], |row| row.get::<_, Vec<u8>>(0))
            .optional()?;
        let Some(packed) = packed else { return Ok(Issue::default()) };
        let mut issue = Issue::from_json(&packing::unpack(&packed, usize::MAX)?)?;
        issue.loads.note(&issue.forecast);
        Ok(issue)
    }

    /// The first verdict stands, since a copy that was paused may ask when the buses have moved on.
    pub fn close(&self, period_unix_s: i64, verdict: &Verdict) -> Result<()> {
        let close =
            "UPDATE sessions SET outcome = ?, verdict = ? WHERE period_unix_s = ? AND outcome IS NULL";
        self.open()?.execute(
            close,
            params![verdict.outcome().to_string(), serde_json::to_string(verdict)?, period_unix_s],
        )?;
        Ok(())
    }

    /// The last so many sessions, newest first.
    pub fn entries(&self, count: u32) -> Result<Vec<Entry>> {
        let connection = self.open()?;
        let mut query = connection.prepare("SELECT number, period_unix_s, issued_unix_s, table_name, outcome, verdict FROM sessions ORDER BY rowid DESC LIMIT ?")?;
        let entries = query.query_map([count], |row| {
            let verdict = row.get::<_, Option<String>>(5)?.and_then(|json| serde_json::from_str(&json).ok());
            Ok(Entry {
                session: row.get(0)?,
                period_unix_s: row.get(1)?,
                issued_unix_s: row.get(2)?,
                table: row.get(3)?,
                outcome: row.get(4)?,
                verdict,
            })
        })?;
        Ok(entries.collect::<Result<_, _>>()?)
    }

    /// That of the last session which has ended, and is no repair.
    pub fn last_whole_verdict(&self, period_s: u32) -> Result<Option<Verdict>> {
        let last = "SELECT verdict FROM sessions WHERE verdict IS NOT NULL
            AND (period_unix_s % ? = 0 OR period_unix_s - 1 NOT IN (SELECT period_unix_s FROM sessions))
            ORDER BY rowid DESC LIMIT 1";
        let json: Option<String> = self.open()?.query_row(last, [period_s], |row| row.get(0)).optional()?;
        Ok(json.and_then(|json| serde_json::from_str(&json).ok()))
    }

    pub fn count(&self, outcome: &str) -> Result<u32> {
        Ok(self
            .open()?
            .query_row("SELECT count(*) FROM sessions WHERE outcome = ?", [outcome], |row| row.get(0))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::claim::Claimant;
    use std::time::Instant;

    fn issue(period_unix_s: i64) -> Issue {
        let forecast = Submission { issued_unix_s: Some(0.0), ..Default::default() };
        Issue { period_unix_s, forecast, ..Default::default() }
    }

    #[test]
    fn a_saved_session_keeps_its_rows_whole_and_in_the_last_release_s_columns() {
        let (folder, mut issue) = (tempfile::tempdir().unwrap(), issue(600));
        let rows =
            |kws: [Option<f64>; 2]| kws.map(|unattended_kw| Row { unattended_kw, ..Row::default() }).into();
        issue.forecast.rows = rows([None, Some(8.0)]);
        issue.provisional = Some(Submission { rows: rows([Some(7.0), None]), ..issue.forecast.clone() });
        let ledger = Ledger::in_folder(folder.path());
        assert!(ledger.save(&issue, None).unwrap());
        let read = ledger.newest().unwrap();
        assert_eq!(
            (read.forecast.rows, read.provisional.unwrap().rows),
            (rows([None, Some(8.0)]), rows([Some(7.0), None]))
        );

        let packed: Vec<u8> =
            ledger.open().unwrap().query_row("SELECT issue FROM newest", [], |row| row.get(0)).unwrap();
        let mut plain: Issue =
            serde_json::from_slice(&packing::unpack(&packed, usize::MAX).unwrap()).unwrap();
        assert!(plain.rows_mut().all(|row| row.unattended_kw.is_none()), "0.3.0 would refuse it");
    }

    #[test]
    fn a_copy_that_wakes_from_a_pause_has_lost_its_claim_and_saves_nothing() {
        let (folder, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let (ledger, mut paused, mut other) =
            (Ledger::in_folder(folder.path()), Claimant::new(), Claimant::new());
        let claims = |copy: &mut Claimant, time_s| {
            copy.claim(&ledger, true, start + std::time::Duration::from_secs_f64(time_s), time_s).unwrap()
        };
        assert!(claims(&mut paused, 0.0) && !claims(&mut other, 1.0) && claims(&mut other, 10.0));
        assert!(ledger.save(&issue(600), None).unwrap());
        assert!(!ledger.save(&issue(600), None).unwrap() && !ledger.save(&issue(300), None).unwrap());
        assert!(!claims(&mut paused, 11.0) && ledger.entries(9).unwrap().len() == 1);
    }

    #[test]
    fn a_copy_that_is_frozen_while_it_writes_holds_up_no_other_and_its_write_is_undone() {
        let folder = tempfile::tempdir().unwrap();
        let ledger = Ledger::in_folder(folder.path());
        assert!(ledger.save(&issue(300), None).unwrap());
        let frozen = open_database(folder.path(), FILE, SCHEMA).unwrap();
        frozen.execute_batch("BEGIN EXCLUSIVE; DELETE FROM sessions").unwrap();
        frozen.cache_flush().unwrap();

        assert!(Claimant::new().claim(&ledger, true, Instant::now(), 0.0).unwrap());
        assert!(ledger.save(&issue(600), Some(300)).unwrap());
        _ = frozen.execute_batch("COMMIT");
        assert_eq!(
            Vec::from_iter(ledger.entries(9).unwrap().iter().map(|entry| entry.period_unix_s)),
            [600, 300]
        );
    }
}
