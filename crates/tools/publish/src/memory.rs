//! What a publisher has issued. A session is saved before any host is sent it, so a repeat is the same bytes, whichever
//! process sends it. Publishers that share the folder issue each session once.
//!
//! No promise rests on this. Without it two tables get two editions, and their session fails. So a publisher whose memory
//! does not work carries on.

use crate::{Loads, Outcome};
use anyhow::{Context, Result};
use feederwide_grid::planning::SunMemory;
use feederwide_model::{Session, SessionId, UnixTime};
use feederwide_node::Submission;
use rusqlite::{Connection, ErrorCode, OpenFlags, OptionalExtension, TransactionBehavior, params};
use std::collections::BTreeMap;
use std::fs::{self, DirBuilder};
use std::os::unix::fs::DirBuilderExt;
use std::path::Path;
use std::time::Duration;

const FILE: &str = "memory.db";

/// A later version may add tables and columns with defaults, so that two versions can share a folder.
const SCHEMA: &str = "
    CREATE TABLE IF NOT EXISTS sessions (
        issued_ms INTEGER NOT NULL,
        number INTEGER NOT NULL,
        saved_unix_s REAL NOT NULL,
        table_digest TEXT NOT NULL,
        -- NULL while the first delivery is under way, and then whether any host has confirmed the session.
        is_confirmed INTEGER,
        forecast TEXT NOT NULL,
        PRIMARY KEY (issued_ms, number)
    );
    CREATE TABLE IF NOT EXISTS met (host TEXT PRIMARY KEY, unix_s INTEGER NOT NULL);
    CREATE TABLE IF NOT EXISTS sun (only INTEGER PRIMARY KEY CHECK (only = 0), readings TEXT NOT NULL);
    CREATE TABLE IF NOT EXISTS loads (only INTEGER PRIMARY KEY CHECK (only = 0), buses TEXT NOT NULL);";

/// How long a session is remembered.
const KEPT_S: f64 = 3600.0;

/// Of those, at most the last so many.
const KEPT_MAX: u32 = 128;

/// Another publisher holds the file only while it saves one session.
const LONGEST_WAIT: Duration = Duration::from_secs(3);

/// The sessions of the last hour, and the readings that their sun was planned from.
pub struct Memory(Connection);

/// A table as the user gave it: with its number, its prices and perhaps its time of issue, and before any planning.
pub struct Request {
    number: Session,
    issued_unix_s: Option<f64>,
    table_digest: String,
}

impl Request {
    /// The request to publish this `table`.
    pub fn of(table: &Submission) -> Self {
        Self { number: table.session, issued_unix_s: table.issued_unix_s, table_digest: digest_of(table) }
    }

    /// The forecast of a new session: the `planned` table with its edition, and its time of issue.
    pub fn issue(&self, planned: Submission, now_unix_s: f64) -> Submission {
        let issued_unix_s = Some(self.issued_unix_s.unwrap_or(now_unix_s));
        Submission { edition: Some(digest_of(&planned)), issued_unix_s, ..planned }
    }
}

/// Of the number, the prices and the rows. How the file was written makes no difference.
fn digest_of(table: &Submission) -> String {
    let undated = Submission { issued_unix_s: None, edition: None, ..table.clone() };
    blake3::hash(&serde_json::to_vec(&undated).expect("plain data always serialises")).to_hex()[..32]
        .to_owned()
}

fn session_of(number: Session, issued_unix_s: f64) -> SessionId {
    SessionId::new(UnixTime::from_secs_f64(issued_unix_s), number)
}

fn key_of(forecast: &Submission) -> (i64, u32) {
    key(session_of(forecast.session, forecast.issued_unix_s.unwrap_or_default()))
}

fn key(session: SessionId) -> (i64, u32) {
    (session.issued_ms().cast_signed(), session.number().0)
}

/// What has been issued before under the number of a [`Request`].
#[derive(Debug, PartialEq)]
pub enum Earlier {
    /// The same table, as this forecast. That is what must be sent.
    Same(Box<Submission>),
    /// Another table, with this time of issue. Nothing must be sent.
    Other(UnixTime),
}

struct Entry {
    session: SessionId,
    table_digest: String,
    is_confirmed: Option<bool>,
}

impl Memory {
    /// Opens or starts the memory in `dir`. A damaged file is set aside.
    pub fn open(dir: &Path) -> Result<Self> {
        let path = dir.join(FILE);
        let open = || {
            DirBuilder::new().recursive(true).mode(0o770).create(dir)?;
            match Self::prepare(Connection::open(&path)?) {
                Err(error) if is_damage(&error) => {
                    fs::rename(&path, dir.join(format!("damaged-{FILE}")))?;
                    Ok(Self::prepare(Connection::open(&path)?)?)
                }
                memory => anyhow::Ok(memory?),
            }
        };
        open().with_context(|| path.display().to_string())
    }

    /// One that ends with this process.
    pub fn transient() -> Result<Self> {
        Ok(Self::prepare(Connection::open_in_memory()?)?)
    }

    fn prepare(connection: Connection) -> rusqlite::Result<Self> {
        connection.busy_timeout(LONGEST_WAIT)?;
        connection.execute_batch(SCHEMA)?;
        // This fails now, and not when a session is to be saved, if the file is read-only or its tables are damaged.
        connection.execute_batch(
            "DELETE FROM sessions WHERE table_digest = ''; DELETE FROM sun WHERE readings = ''",
        )?;
        Ok(Self(connection))
    }

    /// What stands in the way of issuing `request` as a new session now.
    pub fn recall(&self, request: &Request, now_unix_s: f64) -> Result<Option<Earlier>> {
        let session = session_of(request.number, request.issued_unix_s.unwrap_or(now_unix_s));
        earlier(&self.0, session, &request.table_digest)
    }

    /// Saves the `forecast` that was [issued](Request::issue) for `request`, and any new memory of the `sun`. If another
    /// publisher has come first, it saves nothing, and returns what that one has issued.
    pub fn save(
        &mut self,
        request: &Request,
        forecast: &Submission,
        sun: Option<&SunMemory>,
        now_unix_s: f64,
    ) -> Result<Option<Earlier>> {
        let (issued_ms, number) = key_of(forecast);
        let (forecast, sun) = (serde_json::to_string(forecast)?, sun.map(serde_json::to_string).transpose()?);
        let transaction = self.0.transaction_with_behavior(TransactionBehavior::Immediate)?;
        let session = SessionId::from((issued_ms.cast_unsigned(), Session(number)));
        if let Some(earlier) = earlier(&transaction, session, &request.table_digest)? {
            return Ok(Some(earlier));
        }
        transaction.execute(
            "INSERT INTO sessions (issued_ms, number, saved_unix_s, table_digest, forecast) VALUES (?, ?, ?, ?, ?)",
            params![issued_ms, number, now_unix_s, request.table_digest, forecast],
        )?;
        transaction.execute(
            "DELETE FROM sessions WHERE saved_unix_s < ? OR rowid <= last_insert_rowid() - ?",
            params![now_unix_s - KEPT_S, KEPT_MAX],
        )?;
        if let Some(sun) = sun {
            transaction.execute("INSERT OR REPLACE INTO sun (only, readings) VALUES (0, ?)", [sun])?;
        }
        transaction.commit()?;
        Ok(None)
    }

    /// Notes how a delivery of `forecast` has ended. If no host is known to have it, its number is free for a new time of
    /// issue: the first may have been wrong, or from before the hosts had started.
    pub fn note(&self, forecast: &Submission, outcomes: &[Outcome]) -> Result<()> {
        let (issued_ms, number) = key_of(forecast);
        self.0.execute(
            "UPDATE sessions SET is_confirmed = ifnull(is_confirmed, 0) OR ? WHERE issued_ms = ? AND number = ?",
            params![outcomes.iter().any(Outcome::shows_arrival), issued_ms, number],
        )?;
        if outcomes.iter().any(|outcome| matches!(outcome, Outcome::Saved(_) | Outcome::Undecided(_))) {
            let mut loads = self.loads()?;
            loads.note(forecast);
            self.0.execute(
                "INSERT OR REPLACE INTO loads (only, buses) VALUES (0, ?)",
                [serde_json::to_string(&loads)?],
            )?;
        }
        Ok(())
    }

    /// Notes that these `hosts` have a disk by this time, unless that is known of an earlier one.
    pub fn note_met<'a>(&mut self, hosts: impl Iterator<Item = &'a str>, unix_s: f64) -> Result<()> {
        let transaction = self.0.transaction()?;
        for host in hosts {
            let mut note = transaction.prepare_cached("INSERT OR IGNORE INTO met VALUES (?, ?)")?;
            note.execute(params![host, unix_s.ceil() as i64])?;
        }
        Ok(transaction.commit()?)
    }

    /// What the memory in `dir` has [noted](Self::note_met) so, if there is one that can be read.
    pub fn read_met(dir: &Path) -> BTreeMap<String, i64> {
        let read = || {
            let connection = Connection::open_with_flags(dir.join(FILE), OpenFlags::SQLITE_OPEN_READ_ONLY)?;
            let mut query = connection.prepare("SELECT host, unix_s FROM met")?;
            query.query_map([], |row| row.try_into())?.collect::<rusqlite::Result<_>>()
        };
        read().unwrap_or_default()
    }

    /// The loads of the sessions that hosts have taken.
    pub fn loads(&self) -> Result<Loads> {
        self.recalled("SELECT buses FROM loads")
    }

    /// What the last session that was planned from the hosts' histories has left.
    pub fn sun(&self) -> Result<SunMemory> {
        self.recalled("SELECT readings FROM sun")
    }

    fn recalled<T: Default + serde::de::DeserializeOwned>(&self, query: &str) -> Result<T> {
        let saved = self.0.query_row(query, [], |row| row.get::<_, String>(0)).optional()?;
        Ok(saved.and_then(|json| serde_json::from_str(&json).ok()).unwrap_or_default())
    }
}

fn is_damage(error: &rusqlite::Error) -> bool {
    matches!(error.sqlite_error_code(), Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase))
}

/// A number is held for as long as the hosts would refuse it with another time. After that it starts a new session.
fn earlier(connection: &Connection, session: SessionId, table_digest: &str) -> Result<Option<Earlier>> {
    let mut entries = entries(connection)?;
    entries.retain(|entry| entry.session == session || entry.is_confirmed != Some(false));
    let known = Vec::from_iter(entries.iter().map(|entry| entry.session));
    let itself = entries.iter().find(|entry| entry.session == session);
    let Some(first) = itself.or(entries.iter().rfind(|entry| entry.session.is_namesake_of(session))) else {
        return Ok(None);
    };
    if first.table_digest == table_digest {
        let query = "SELECT forecast FROM sessions WHERE issued_ms = ? AND number = ?";
        let json: String = connection.query_row(query, key(first.session), |row| row.get(0))?;
        return Ok(Some(Earlier::Same(serde_json::from_str(&json)?)));
    }
    let is_held = itself.is_some() || session.is_number_held(&known, known[known.len() - 1]);
    Ok(is_held.then(|| Earlier::Other(first.session.issued())))
}

/// From the oldest to the newest.
fn entries(connection: &Connection) -> rusqlite::Result<Vec<Entry>> {
    let mut query = connection.prepare(
        "SELECT issued_ms, number, table_digest, is_confirmed FROM sessions ORDER BY issued_ms, number",
    )?;
    let entries = query.query_map([], |row| {
        let session = SessionId::from((row.get::<_, i64>(0)?.cast_unsigned(), Session(row.get(1)?)));
        Ok(Entry { session, table_digest: row.get(2)?, is_confirmed: row.get(3)? })
    })?;
    entries.collect()
}

#[cfg(test)]
mod tests;
