//! The controllers' records in one SQLite file.
//!
//! In write-ahead mode with an exclusive lock, a commit is one append and one sync, and a second node that is
//! pointed at the same folder is refused.
//!
//! Records are small and a commit holds those of many buses. Updating each in place would write a page for each,
//! so they are [packed](super::pack) and added to the end of the table. A slot's last record counts, and the others are
//! swept out whenever the table has doubled.

use super::pack::{Row, pack, unpack};
use super::renewal::{self, Reserve};
use super::upgrade::{self, OLDEST_STORE_VERSION, Owner};
use anyhow::{Context, Result};
use feederwide_controller::{RECORD_VERSION, Slot};
use feederwide_model::BusId;
use rusqlite::{Connection, ErrorCode, ffi};
use rustix::io::Errno;
use std::collections::BTreeMap;
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::Path;
use std::{fs, io};

/// The version of the store's format that this build reads and writes.
pub const STORE_VERSION: u32 = 6;
const _: () = assert!(RECORD_VERSION == 6, "raise both, or records of another version would pass for damage");
/// SQLite's header has no checksum, so the version is written a second time, inverted. Otherwise a flipped bit would
/// pass for another version, and keep the node and with it its whole tree down.
const VERSION_ECHO: i32 = !STORE_VERSION.cast_signed();
pub(super) const FILE: &str = "state.db";
const LOG_FILE: &str = "state.db-wal";

/// The log is folded into the main file after this many pages. A short log is soon written over in place, which
/// syncs faster than a file that grows.
const LOG_PAGES: u32 = 128;

/// Folding writes each page of the main file at most once. So a large store saves most second writes with a longer log, of
/// a page for so many live records. That is a few times its own size.
const RECORDS_PER_LOG_PAGE: usize = 4;

/// A table with fewer rows is never worth sweeping.
const SWEEP_ROWS_MIN: usize = 1024;

/// What each bus had saved.
pub(crate) type Saved = BTreeMap<BusId, Vec<(Slot, Vec<u8>)>>;

/// The newest content of each slot that has changed.
pub(super) type Changes = BTreeMap<(BusId, Slot), Vec<u8>>;

/// Why the store could not be opened.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    /// Another build wrote it.
    #[error(
        "the store has version {0}, and this build reads {OLDEST_STORE_VERSION} to {STORE_VERSION}. \
         The node will not start until {FILE} and {LOG_FILE} have been moved aside"
    )]
    Version(u32),
    /// Another process holds it.
    #[error("another node is using this store")]
    InUse,
    /// It is damaged. That stops a node only if the empty store that takes its place is damaged too.
    #[error("{0}")]
    Damaged(String),
    /// A node of another fleet wrote it, so its votes and commits mean nothing here.
    #[error("the store is of another fleet")]
    OtherFleet,
    /// The disk refused. One that is full or forbidden may hold a perfectly good store, which must not be set aside.
    #[error("{0}")]
    Disk(String),
}

impl From<rusqlite::Error> for StoreError {
    fn from(error: rusqlite::Error) -> Self {
        use ErrorCode::{DatabaseBusy, DatabaseCorrupt, DatabaseLocked, NotADatabase, Unknown};
        let code = error.sqlite_error().map(|error| error.extended_code.get());
        match error.sqlite_error_code() {
            // A sector that cannot be read is damage, and so is a file that ends too soon. A write that fails says nothing of what is there.
            _ if matches!(
                code,
                Some(ffi::SQLITE_IOERR_READ | ffi::SQLITE_IOERR_SHORT_READ | ffi::SQLITE_IOERR_CORRUPTFS)
            ) =>
            {
                Self::Damaged(error.to_string())
            }
            Some(DatabaseBusy | DatabaseLocked) => Self::InUse,
            Some(DatabaseCorrupt | NotADatabase | Unknown) | None => Self::Damaged(error.to_string()),
            Some(_) => Self::Disk(error.to_string()),
        }
    }
}

impl From<io::Error> for StoreError {
    fn from(error: io::Error) -> Self {
        Self::Disk(error.to_string())
    }
}

pub(super) struct Database {
    connection: Connection,
    /// How many records the table holds.
    rows: usize,
    /// How many were left by the last sweep.
    live_rows: usize,
    pub reserve: Reserve,
}

impl Database {
    /// Opens the store in `dir` and reads all of it. One that is damaged or of another fleet is set aside, and an
    /// empty one takes its place. One of an earlier release is upgraded.
    pub fn open(dir: &Path, owner: Owner) -> Result<(Self, Saved)> {
        let path = dir.join(FILE);
        fs::create_dir_all(dir).with_context(|| dir.display().to_string())?;
        renewal::finish(dir).with_context(|| dir.display().to_string())?;
        let prefix = match Self::load(&path, owner) {
            Err(StoreError::Damaged(damage)) => {
                tracing::error!(path = %path.display(), damage, "setting a damaged store aside");
                "damaged"
            }
            Err(StoreError::OtherFleet) => {
                tracing::warn!(path = %path.display(), "setting the store of another fleet aside");
                "foreign"
            }
            opened => return opened.with_context(|| path.display().to_string()),
        };
        set_aside(dir, prefix).with_context(|| dir.display().to_string())?;
        Self::load(&path, owner).with_context(|| path.display().to_string())
    }

    pub fn load(path: &Path, owner: Owner) -> Result<(Self, Saved), StoreError> {
        if has_garbled_write_version(path) {
            return Err(StoreError::Damaged("its header forbids writing".to_owned()));
        }
        let mut database = Self::connect(path)?;
        let verdict: String = database.ask("PRAGMA integrity_check(1)")?;
        if verdict != "ok" {
            return Err(StoreError::Damaged(verdict));
        }
        let version = database.version(owner.fleet)?;
        // Store 4 knew of no fleets, and nor did its bundles.
        let fleet = if version == 4 { 0 } else { database.ask::<u32>("SELECT number FROM fleet")? };
        if fleet != owner.fleet {
            return Err(StoreError::OtherFleet);
        }
        if version != STORE_VERSION {
            database.upgrade(version, owner, &path.with_file_name(name_of_copy(version)))?;
        }
        let saved = database.read_all()?;
        Ok((database, saved))
    }

    /// A version that this build reads. An empty file becomes a store of this `fleet`.
    fn version(&self, fleet: u32) -> Result<u32, StoreError> {
        let is_known = |version| (OLDEST_STORE_VERSION..=STORE_VERSION).contains(&version);
        let echoed = (!self.ask::<i32>("PRAGMA application_id")?).cast_unsigned();
        match self.ask("PRAGMA user_version")? {
            0 => Ok(self.create_tables(fleet).map(|()| STORE_VERSION)?),
            found if found != echoed && is_known(echoed) => {
                Err(StoreError::Damaged(format!("its version has become {found}")))
            }
            found if is_known(found) => Ok(found),
            found => Err(StoreError::Version(found)),
        }
    }

    /// Rewrites every record in one transaction, so an interruption leaves the store as it was. A `copy` of that stays for
    /// the release that wrote it.
    fn upgrade(&mut self, version: u32, owner: Owner, copy: &Path) -> Result<(), StoreError> {
        // SQLite fills only an empty file, and an interrupted upgrade may have left a part.
        let file = fs::File::create(copy)?;
        self.connection.execute("VACUUM INTO ?", [copy.to_string_lossy()])?;
        file.sync_all()?;
        let changes = upgrade::upgraded(version, &self.read_rows()?, owner);
        let transaction = self.connection.transaction()?;
        transaction.execute_batch("DROP TABLE records; DROP TABLE IF EXISTS fleet")?;
        transaction.execute_batch(&new_tables(owner.fleet))?;
        append(&transaction, &changes)?;
        Ok(transaction.commit()?)
    }

    fn connect(path: &Path) -> rusqlite::Result<Self> {
        let connection = Connection::open(path)?;
        connection.execute_batch(&format!(
            "PRAGMA locking_mode = EXCLUSIVE;
             PRAGMA journal_mode = WAL;
             PRAGMA synchronous = FULL;
             PRAGMA temp_store = MEMORY;
             PRAGMA cache_size = {LOG_PAGES};
             PRAGMA wal_autocheckpoint = {LOG_PAGES};"
        ))?;
        Ok(Self { connection, rows: 0, live_rows: 0, reserve: Reserve::default() })
    }

    fn ask<T: rusqlite::types::FromSql>(&self, query: &str) -> rusqlite::Result<T> {
        self.connection.query_row(query, [], |row| row.get(0))
    }

    fn create_tables(&self, fleet: u32) -> rusqlite::Result<()> {
        self.connection.execute_batch(&format!("BEGIN; {} COMMIT;", new_tables(fleet)))
    }

    /// The newest content of each bus's slots, by their numbers.
    fn read_rows(&mut self) -> rusqlite::Result<BTreeMap<(BusId, u32), Vec<u8>>> {
        let (mut newest, mut count) = (BTreeMap::new(), 0);
        each_row(&self.connection, |_, records| {
            count += records.len();
            newest.extend(records.into_iter().map(|(bus, slot, content)| ((bus, slot), content)));
        })?;
        (self.rows, self.live_rows) = (count, newest.len());
        Ok(newest)
    }

    /// A slot that only another release has stays in the file for that.
    fn read_all(&mut self) -> rusqlite::Result<Saved> {
        let mut saved = Saved::new();
        for ((bus, number), content) in self.read_rows()? {
            self.reserve.note(bus, number, &content);
            saved.entry(bus).or_default().extend(Slot::numbered(number).map(|slot| (slot, content)));
        }
        Ok(saved)
    }

    /// Makes all the changes durable, or none.
    pub fn commit(&mut self, changes: &Changes) -> rusqlite::Result<()> {
        let transaction = self.connection.transaction()?;
        append(&transaction, changes)?;
        transaction.commit()?;
        self.rows += changes.len();
        changes.iter().for_each(|(&(bus, slot), content)| self.reserve.note(bus, slot.number(), content));
        Ok(())
    }

    /// Fills an empty store, and closes it with all its records in the main file.
    pub fn fill(mut self, records: Vec<Row<&[u8]>>) -> rusqlite::Result<()> {
        let transaction = self.connection.transaction()?;
        insert(&transaction, records)?;
        transaction.commit()?;
        self.ask::<i32>("PRAGMA wal_checkpoint(TRUNCATE)").map(drop)
    }

    /// Deletes the rows that no longer count, if there are enough of them.
    pub fn sweep_if_due(&mut self) -> rusqlite::Result<()> {
        if self.rows >= SWEEP_ROWS_MIN.max(2 * self.live_rows) {
            // If the disk refuses, the next try waits until the table has doubled again.
            self.live_rows = self.rows;
            let transaction = self.connection.transaction()?;
            let left = sweep(&transaction)?;
            transaction.commit()?;
            self.rows = left;
            self.live_rows = self.rows;
            let pages = (self.live_rows / RECORDS_PER_LOG_PAGE) as u32;
            self.connection.pragma_update(None, "wal_autocheckpoint", pages.max(LOG_PAGES))?;
        }
        Ok(())
    }
}

/// What the store in `dir` holds, if it can be read and is not of this `fleet`.
pub(crate) fn read_foreign_store(dir: &Path, fleet: u32) -> Option<Saved> {
    let path = Some(dir.join(FILE)).filter(|path| path.exists() && !has_garbled_write_version(path))?;
    let mut database = Database::connect(&path).ok()?;
    database.ask::<u32>("SELECT number FROM fleet").ok().filter(|&own| own != fleet)?;
    database.read_all().ok()
}

/// What an upgrade leaves of a store of this `version`.
fn name_of_copy(version: u32) -> String {
    format!("state-{version}.db")
}

/// When the store in `dir` was upgraded from version 4, in seconds since 1970, if it was.
pub(crate) fn left_version_4_at(dir: &Path) -> Option<f64> {
    let copied_at = fs::metadata(dir.join(name_of_copy(4))).ok()?.modified().ok()?;
    Some(copied_at.duration_since(std::time::UNIX_EPOCH).ok()?.as_secs_f64())
}

/// Gives `take` each row's number and records, oldest first. Without those of a damaged pack, the disk is merely older.
fn each_row(connection: &Connection, mut take: impl FnMut(i64, Vec<Row>)) -> rusqlite::Result<()> {
    let mut query = connection.prepare("SELECT bus, slot, content, rowid FROM records ORDER BY rowid")?;
    let mut rows = query.query([])?;
    while let Some(row) = rows.next()? {
        take(row.get(3)?, records_in(row)?);
    }
    Ok(())
}

fn records_in(row: &rusqlite::Row) -> rusqlite::Result<Vec<Row>> {
    let records = unpack((BusId(row.get::<_, i64>(0)?.cast_unsigned()), row.get(1)?, row.get(2)?));
    if records.is_none() {
        tracing::warn!("saved records are damaged; catching up");
    }
    Ok(records.unwrap_or_default())
}

/// Deletes each row in which under half the records count, and adds those anew. Returns how many records are left.
fn sweep(connection: &Connection) -> rusqlite::Result<usize> {
    let (mut row_of, mut counts) = (BTreeMap::new(), BTreeMap::new());
    each_row(connection, |row, records| {
        counts.insert(row, (records.len(), 0));
        row_of.extend(records.into_iter().map(|(bus, slot, _)| ((bus, slot), row)));
    })?;
    if counts.values().any(|&(all, _)| all == 0) {
        let problem = Some("a pack of records is malformed".to_owned());
        return Err(rusqlite::Error::SqliteFailure(ffi::Error::new(ffi::SQLITE_CORRUPT), problem));
    }
    row_of.values().for_each(|row| counts.entry(*row).or_default().1 += 1);
    let mut left = 0;
    for (row, (all, live)) in counts {
        if 2 * live > all {
            left += all;
            continue;
        }
        if live > 0 {
            let query = "SELECT bus, slot, content FROM records WHERE rowid = ?";
            let records = connection.query_row(query, [row], records_in)?;
            let kept = records.iter().filter(|&&(bus, slot, _)| row_of.get(&(bus, slot)) == Some(&row));
            insert(connection, kept.map(|(bus, slot, content)| (*bus, *slot, &content[..])).collect())?;
            left += live;
        }
        connection.prepare_cached("DELETE FROM records WHERE rowid = ?")?.execute([row])?;
    }
    Ok(left)
}

fn new_tables(fleet: u32) -> String {
    format!(
        "CREATE TABLE records (bus INTEGER, slot INTEGER, content BLOB);
         CREATE TABLE fleet AS SELECT {fleet} AS number;
         PRAGMA user_version = {STORE_VERSION};
         PRAGMA application_id = {VERSION_ECHO};"
    )
}

fn append(connection: &Connection, changes: &Changes) -> rusqlite::Result<()> {
    insert(
        connection,
        changes.iter().map(|((bus, slot), content)| (*bus, slot.number(), &content[..])).collect(),
    )
}

fn insert(connection: &Connection, records: Vec<Row<&[u8]>>) -> rusqlite::Result<()> {
    let mut insert = connection.prepare_cached("INSERT INTO records VALUES (?, ?, ?)")?;
    for (bus, slot, content) in pack(records) {
        insert.execute((bus.0.cast_signed(), slot, content))?;
    }
    Ok(())
}

/// SQLite takes a garbled "write version" for a format of the future, and opens the file but never saves to it.
fn has_garbled_write_version(path: &Path) -> bool {
    const OFFSET: u64 = 18;
    const NEWEST: u8 = 2;
    let mut version = [0];
    fs::File::open(path).and_then(|file| file.read_exact_at(&mut version, OFFSET)).is_ok()
        && version[0] > NEWEST
}

/// Keeps the newest damaged store for inspection. The log goes first: it must never meet another main file.
pub(super) fn set_aside(dir: &Path, prefix: &str) -> io::Result<()> {
    files_in(dir).try_for_each(|name| fs::rename(dir.join(name), dir.join(format!("{prefix}-{name}"))))
}

fn files_in(dir: &Path) -> impl Iterator<Item = &'static str> {
    [LOG_FILE, FILE].into_iter().filter(|name| dir.join(name).exists())
}

/// What its `owner` would find in the store in `dir`, if there is one, or why it could not read it.
pub fn read_store(dir: &Path, owner: Owner) -> Result<Option<Saved>, StoreError> {
    copy_store(dir)?.map(|copy| Ok(Database::load(&copy.path().join(FILE), owner)?.1)).transpose()
}

/// A private copy of the store in `dir`, if there is one.
///
/// SQLite writes to the files that it opens, and a running node has locked them. If they keep changing, every copy may
/// be torn, and the answer is [`StoreError::InUse`].
pub fn copy_store(dir: &Path) -> Result<Option<tempfile::TempDir>, StoreError> {
    const TRIES: usize = 10;
    if !dir.join(FILE).try_exists()? {
        return Ok(None);
    }
    let blame = |error: io::Error| match Errno::from_io_error(&error) {
        Some(Errno::IO) => StoreError::Damaged(error.to_string()),
        _ => error.into(),
    };
    let read = || -> Result<Vec<_>, StoreError> {
        files_in(dir).map(|name| Ok((name, fs::read(dir.join(name)).map_err(blame)?))).collect()
    };
    for _ in 0..TRIES {
        let files = read()?;
        if files == read()? {
            let private = fs::Permissions::from_mode(0o700);
            let copy = tempfile::Builder::new().permissions(private).tempdir()?;
            files.iter().try_for_each(|(name, bytes)| fs::write(copy.path().join(name), bytes))?;
            return Ok(Some(copy));
        }
    }
    Err(StoreError::InUse)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(bus: u64, slot: u32, content: &[u8]) -> Changes {
        Changes::from([((BusId(bus), Slot::numbered(slot).unwrap()), content.to_vec())])
    }

    fn refusal(dir: &Path) -> StoreError {
        Database::open(dir, Default::default()).map(drop).unwrap_err().downcast().unwrap()
    }

    #[test]
    fn what_was_committed_is_read_back() {
        let dir = tempfile::tempdir().unwrap();
        let (mut database, _) = Database::open(dir.path(), Default::default()).unwrap();
        for changes in [put(u64::MAX, 1, b"old"), put(u64::MAX, 1, b"new"), put(3, 2, b"other")] {
            database.commit(&changes).unwrap();
        }
        drop(database);
        let expected = Saved::from([
            (BusId(3), vec![(Slot::Vote(2), b"other".to_vec())]),
            (BusId(u64::MAX), vec![(Slot::Vote(1), b"new".to_vec())]),
        ]);
        assert_eq!(Database::open(dir.path(), Default::default()).unwrap().1, expected);
    }

    #[test]
    fn a_sweep_keeps_what_counts_and_revives_nothing() {
        let dir = tempfile::tempdir().unwrap();
        let (mut database, _) = Database::open(dir.path(), Default::default()).unwrap();
        let all = |content: &[u8]| -> Changes {
            (1..=600).map(|bus| ((BusId(bus), Slot::Iterate), content.to_vec())).collect()
        };
        for changes in [put(0, 0, b"untouched"), all(b"old"), all(b"new")] {
            database.commit(&changes).unwrap();
        }
        database.sweep_if_due().unwrap();
        assert_eq!(database.ask::<u32>("SELECT count(*) FROM records").unwrap(), 601);
        let mut expected = Saved::from([(BusId(0), vec![(Slot::Commit, b"untouched".to_vec())])]);
        expected.extend((1..=600).map(|bus| (BusId(bus), vec![(Slot::Iterate, b"new".to_vec())])));
        assert_eq!(database.read_all().unwrap(), expected);
    }

    #[test]
    fn so_does_a_sweep_of_packs_that_are_partly_outdated() {
        let dir = tempfile::tempdir().unwrap();
        let (mut database, _) = Database::open(dir.path(), Default::default()).unwrap();
        let mut expected = Saved::new();
        for (batch, buses) in (0..).zip([0..600, 100..600, 500..600, 0..50, 120..500]) {
            let records = buses.map(|bus| ((BusId(bus), Slot::Iterate), vec![batch; 90]));
            database.commit(&records.clone().collect()).unwrap();
            expected.extend(records.map(|((bus, slot), content)| (bus, vec![(slot, content)])));
        }
        database.sweep_if_due().unwrap();
        assert_eq!((database.read_all().unwrap(), database.rows), (expected, 600));
    }

    #[test]
    fn a_damaged_store_is_set_aside() {
        for damaged in [0..100, 4096..4200] {
            let dir = tempfile::tempdir().unwrap();
            Database::open(dir.path(), Default::default()).unwrap().0.commit(&put(1, 1, b"vote")).unwrap();
            let mut bytes = fs::read(dir.path().join(FILE)).unwrap();
            bytes[damaged].fill(0xa5);
            fs::write(dir.path().join(FILE), &bytes).unwrap();

            let (mut database, saved) = Database::open(dir.path(), Default::default()).unwrap();
            assert!(saved.is_empty());
            assert_eq!(fs::read(dir.path().join("damaged-state.db")).unwrap(), bytes);
            database.commit(&put(1, 1, b"vote")).unwrap();
        }
    }

    #[test]
    fn the_store_of_another_fleet_is_set_aside() {
        let dir = tempfile::tempdir().unwrap();
        Database::open(dir.path(), Owner { fleet: 7, ..Owner::default() })
            .unwrap()
            .0
            .commit(&put(1, 1, b"vote"))
            .unwrap();
        assert_eq!(Database::open(dir.path(), Owner { fleet: 7, ..Owner::default() }).unwrap().1.len(), 1);
        assert!(matches!(
            read_store(dir.path(), Owner { fleet: 8, ..Owner::default() }),
            Err(StoreError::OtherFleet)
        ));
        assert!(Database::open(dir.path(), Owner { fleet: 8, ..Owner::default() }).unwrap().1.is_empty());
        assert_eq!(
            Database::load(&dir.path().join("foreign-state.db"), Owner { fleet: 7, ..Owner::default() })
                .unwrap()
                .1
                .len(),
            1
        );
    }

    #[test]
    fn no_flipped_bit_in_the_header_keeps_a_node_from_starting_and_saving() {
        let dir = tempfile::tempdir().unwrap();
        Database::open(dir.path(), Default::default()).unwrap().0.commit(&put(1, 1, b"vote")).unwrap();
        let sound = fs::read(dir.path().join(FILE)).unwrap();
        let is_fatal = |bit: &usize| {
            let mut bytes = sound.clone();
            bytes[bit / 8] ^= 1 << (bit % 8);
            fs::write(dir.path().join(FILE), bytes).unwrap();
            !Database::open(dir.path(), Default::default())
                .is_ok_and(|(mut database, _)| database.commit(&put(1, 2, b"")).is_ok())
        };
        assert_eq!((0..8 * 100).filter(is_fatal).collect::<Vec<_>>(), [0; 0]);
    }

    #[test]
    fn another_version_is_refused_and_left_alone() {
        let dir = tempfile::tempdir().unwrap();
        let relabel = "PRAGMA user_version = 9; PRAGMA application_id = -10";
        Database::open(dir.path(), Default::default()).unwrap().0.connection.execute_batch(relabel).unwrap();
        for _ in 0..2 {
            assert!(matches!(refusal(dir.path()), StoreError::Version(9)));
        }
    }

    #[test]
    fn a_second_node_is_refused() {
        let dir = tempfile::tempdir().unwrap();
        let _first = Database::open(dir.path(), Default::default()).unwrap();
        assert!(matches!(refusal(dir.path()), StoreError::InUse));
    }

    #[test]
    fn ten_thousand_sessions_take_no_more_room_than_two_thousand() {
        let dir = tempfile::tempdir().unwrap();
        let size = |name: &str| fs::metadata(dir.path().join(name)).unwrap().len();
        let (mut database, _) = Database::open(dir.path(), Default::default()).unwrap();
        database.connection.execute_batch("PRAGMA synchronous = OFF").unwrap();
        let mut early = 0;
        for session in 1..=10_000_u32 {
            let content = session.to_le_bytes().repeat(20 + session as usize % 50);
            database.commit(&put(1, session % 64, &content)).unwrap();
            database.sweep_if_due().unwrap();
            if session == 2_000 {
                early = size(FILE);
            }
        }
        assert!(size(FILE) <= early + early / 10, "{} bytes after {early}", size(FILE));
        // At worst a sweep rewrites the whole table when the log is all but full. A page has a 24-byte header.
        assert!(size(LOG_FILE) <= (u64::from(LOG_PAGES) + size(FILE) / 4096 + 1) * (4096 + 24));
    }

    #[test]
    fn a_sector_that_cannot_be_read_is_damage_and_a_write_that_fails_is_not() {
        let is_damage = |code| {
            matches!(
                rusqlite::Error::SqliteFailure(ffi::Error::new(code), None).into(),
                StoreError::Damaged(_)
            )
        };
        assert_eq!([ffi::SQLITE_IOERR_READ, ffi::SQLITE_IOERR_CORRUPTFS].map(is_damage), [true; 2]);
        assert_eq!(
            [ffi::SQLITE_IOERR_WRITE, ffi::SQLITE_IOERR_FSYNC, ffi::SQLITE_FULL].map(is_damage),
            [false; 3]
        );

        // Reading a process's memory at address 0 gives the error of a bad sector.
        let dir = tempfile::tempdir().unwrap();
        drop(Database::open(dir.path(), Default::default()).unwrap());
        std::os::unix::fs::symlink("/proc/self/mem", dir.path().join(LOG_FILE)).unwrap();
        assert!(matches!(read_store(dir.path(), Default::default()), Err(StoreError::Damaged(_))));
    }
}
