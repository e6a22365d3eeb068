//! What the service has issued, in one SQLite file that all its copies share.
//!
//! A session is saved before any host is sent it, and a period has room for only one. That alone keeps a session from being
//! doubled. The claim only keeps two copies from sending the same bytes, so a copy that wakes from a pause does no harm.

use anyhow::{Context, Result};
use feederwide_grid::planning::SunMemory;
use feederwide_lookahead::Experience;
use feederwide_node::{Submission, packing};
use feederwide_publish::Verdict;
use rusqlite::{Connection, OptionalExtension, TransactionBehavior, params};
use serde::{Deserialize, Serialize};
use std::path::Path;

/// A copy that has not renewed its claim for this long is replaced.
const CLAIM_LASTS_S: f64 = 4.0;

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

pub(crate) struct Ledger(Connection);

/// All that another copy needs to carry on with a session.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Issue {
    /// When its period begins.
    pub period_unix_s: i64,
    pub table: String,
    pub forecast: Submission,
    pub provisional: Option<Submission>,
    pub sun: SunMemory,
    pub experience: Experience,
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

/// Opens or starts the `file` in `dir`.
pub(crate) fn open_database(dir: &Path, file: &str, schema: &str) -> Result<Connection> {
    let open = || {
        std::fs::create_dir_all(dir)?;
        let connection = Connection::open(dir.join(file))?;
        connection.execute_batch(schema)?;
        anyhow::Ok(connection)
    };
    open().with_context(|| dir.join(file).display().to_string())
}

impl Ledger {
    pub fn open(dir: &Path) -> Result<Self> {
        open_database(dir, "service.db", SCHEMA).map(Self)
    }

    /// Whether this `copy` is the one at work. A claim from the future is as void as an old one.
    pub fn claim(&self, copy: i64, now_unix_s: f64) -> Result<bool> {
        let claim = "INSERT INTO claim VALUES (0, ?1, ?2) ON CONFLICT DO UPDATE SET copy = ?1, unix_s = ?2 WHERE copy = ?1 OR abs(?2 - unix_s) > ?3";
        Ok(self.0.execute(claim, params![copy, now_unix_s, CLAIM_LASTS_S])? > 0)
    }

    pub fn has_period(&self, period_unix_s: i64) -> Result<bool> {
        Ok(self.0.prepare("SELECT 1 FROM sessions WHERE period_unix_s = ?")?.exists([period_unix_s])?)
    }

    /// Saves a session, unless the newest is no longer that of the period `after` which it was made. Returns whether it has.
    pub fn save(&mut self, issue: &Issue, after: Option<i64>) -> Result<bool> {
        let packed = packing::pack(&serde_json::to_vec(issue)?);
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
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
        Ok(true)
    }

    /// The session that was saved last.
    pub fn newest(&self) -> Result<Option<Issue>> {
        let packed =
            self.0.query_row("SELECT issue FROM newest", [], |row| row.get::<_, Vec<u8>>(0)).optional()?;
        packed.map(|packed| Ok(serde_json::from_slice(&packing::unpack(&packed, usize::MAX)?)?)).transpose()
    }

    /// The first verdict stands, since a copy that was paused may ask when the buses have moved on.
    pub fn close(&self, period_unix_s: i64, verdict: &Verdict) -> Result<()> {
        let close =
            "UPDATE sessions SET outcome = ?, verdict = ? WHERE period_unix_s = ? AND outcome IS NULL";
        self.0.execute(
            close,
            params![verdict.outcome().to_string(), serde_json::to_string(verdict)?, period_unix_s],
        )?;
        Ok(())
    }

    /// The last so many sessions, newest first.
    pub fn entries(&self, count: u32) -> Result<Vec<Entry>> {
        let mut query = self.0.prepare("SELECT number, period_unix_s, issued_unix_s, table_name, outcome, verdict FROM sessions ORDER BY rowid DESC LIMIT ?")?;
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

    pub fn count(&self, outcome: &str) -> Result<u32> {
        Ok(self
            .0
            .query_row("SELECT count(*) FROM sessions WHERE outcome = ?", [outcome], |row| row.get(0))?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_that_wakes_from_a_pause_has_lost_its_claim_and_saves_nothing() {
        let folder = tempfile::tempdir().unwrap();
        let [mut paused, mut other] = [(); 2].map(|()| Ledger::open(folder.path()).unwrap());
        let issue = |period_unix_s| Issue {
            period_unix_s,
            forecast: Submission { issued_unix_s: Some(0.0), ..Default::default() },
            ..Default::default()
        };
        assert!(
            paused.claim(1, 0.0).unwrap() && !other.claim(2, 1.0).unwrap() && other.claim(2, 10.0).unwrap()
        );
        assert!(other.save(&issue(600), None).unwrap());
        assert!(!paused.save(&issue(600), None).unwrap() && !paused.save(&issue(300), None).unwrap());
        assert!(!paused.claim(1, 11.0).unwrap() && paused.entries(9).unwrap().len() == 1);
    }
}
