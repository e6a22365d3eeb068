//! The history's SQLite file. It shares nothing with the store but, by default, the disk, on which it leaves room.

use super::UNSENT_STEP_S;
use super::row::Row;
use crate::HistoryConfig;
use feederwide_model::{BusId, DeviceId};
use rusqlite::types::ValueRef;
use rusqlite::{Connection, ErrorCode, params};
use serde::Deserialize;
use std::collections::BTreeSet;
use std::fmt::Write;
use std::path::{Path, PathBuf};

const COLUMNS: &str =
    "unix_s,bus,device,kind,state,session,planned_kw,planned_kvar,told_kw,p_kw,q_kvar,v_pu,i_pu";

/// Those that the files of earlier releases lack.
const LATER_COLUMNS: [&str; 4] = ["span_s", "available_kw", "curtailed_kw", "why"];

/// The header of `GET /v1/account.csv`.
pub const ACCOUNT_COLUMNS: &str =
    "unix_s,device,bus,kind,why,seconds,session,available_kw,told_kw,p_kw,curtailed_kwh,highest_v_pu";

const ACCOUNT: &str = "CAST(unix_s AS INTEGER) / ?5 * ?5, device, bus, kind, why, sum(span_s), max(session), avg(available_kw), \
                       avg(told_kw), avg(p_kw), sum(curtailed_kw * span_s) / 3600, max(v_pu)";

/// The `why` of a row that stands for samples which were not kept.
pub const UNRECORDED: &str = "unrecorded";

/// Beyond so many of those in memory, a device keeps one for each span of time, and that span doubles.
const UNRECORDED_MAX: usize = 50_000;

/// What a client wants of the history.
#[derive(Clone, Copy)]
pub(crate) enum View {
    /// Every sample of each device and meter.
    Samples,
    /// A row for each step of time, device, and thing that set its power.
    Account,
}

/// The last of a disk is left to the store.
const RESERVE_BYTES: u64 = 64 << 20;

/// An answer is held in memory.
const ANSWER_BYTES_MAX: usize = 32 << 20;

/// Each new row makes at most this many old ones go. So a wall clock that jumps far ahead does not wipe the history at once.
const DROPPED_PER_ROW: i64 = 2;

/// Which rows a client wants.
#[derive(Clone, Copy, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Span {
    since_unix_s: Option<f64>,
    until_unix_s: Option<f64>,
    bus: Option<BusId>,
    device: Option<DeviceId>,
    /// Of an account.
    step_s: Option<std::num::NonZero<u32>>,
}

impl Span {
    fn step_s(self) -> u32 {
        self.step_s.map_or(900, u32::from)
    }
}

/// Why the history could not be written or read.
#[derive(Debug, thiserror::Error)]
pub(crate) enum Unanswered {
    #[error("that is more than {} MB; ask for less with since_unix_s, until_unix_s or bus", ANSWER_BYTES_MAX >> 20)]
    TooLong,
    #[error("the history's disk is slow, or another client is reading it")]
    Busy,
    #[error("the history's disk has less than {} MB left", RESERVE_BYTES >> 20)]
    NoRoom,
    #[error("the history's file: {0}")]
    File(#[from] rusqlite::Error),
}

pub(super) struct Database {
    path: PathBuf,
    config: HistoryConfig,
    /// It is opened anew after any failure.
    connection: Option<Connection>,
    /// They go into the file with the next sample that does.
    unrecorded: Vec<Row>,
}

impl Database {
    pub fn new(path: PathBuf, config: HistoryConfig) -> Self {
        Self { path, config, connection: None, unrecorded: Vec::new() }
    }

    /// Remembers that these rows were not kept, so that an account shows the gap.
    pub fn note_lost(&mut self, rows: &[Row]) {
        let marks = rows.iter().filter(|row| row.device.is_some()).map(
            |&Row { unix_s, bus, device, kind, .. }| Row {
                unix_s,
                bus,
                device,
                kind,
                why: Some(UNRECORDED),
                ..Row::default()
            },
        );
        self.unrecorded.extend(marks);
        for span_s in (8..32).map(|power| 1_i64 << power) {
            if self.unrecorded.len() > UNRECORDED_MAX {
                let mut seen = BTreeSet::new();
                self.unrecorded.retain(|row| seen.insert((row.unix_s as i64 / span_s, row.device)));
            }
        }
    }

    /// Marks the time between the file's last sample and the start of this process, for the devices of its `first` sample.
    /// A disk that is old, or was full, looks just like one whose host was down. A gap of under a step is passed over.
    pub fn note_gap(&mut self, first: &[Row], started_s: f64) -> Result<(), Unanswered> {
        let newest = "SELECT max(unix_s) FROM history";
        let last_s: Option<f64> =
            self.with_connection(|own| Ok(own.query_row(newest, [], |row| row.get(0))?))?;
        let Some(last_s) = last_s.filter(|last_s| started_s - last_s >= UNSENT_STEP_S as f64) else {
            return Ok(());
        };
        let from_s = last_s.max(started_s - f64::from(self.config.keep_s)) as i64 + 1;
        let steps =
            (from_s / UNSENT_STEP_S..=started_s as i64 / UNSENT_STEP_S).map(|step| step * UNSENT_STEP_S);
        for unix_s in steps.map(|unix_s| unix_s.max(from_s) as f64) {
            self.note_lost(&Vec::from_iter(first.iter().map(|&row| Row { unix_s, ..row })));
        }
        Ok(())
    }

    /// Adds rows of one time, and drops some that are too old, or else the oldest if the file has its full size.
    pub fn append(&mut self, rows: &[Row]) -> Result<(), Unanswered> {
        let written = self.write(&[rows, &self.unrecorded].concat());
        written.inspect(|()| self.unrecorded.clear()).inspect_err(|_| self.note_lost(rows))
    }

    /// The lines of an account for the marks that are only in memory.
    fn unrecorded_lines(&self, span: Span) -> BTreeSet<String> {
        let times = span.since_unix_s.unwrap_or(f64::MIN)..span.until_unix_s.unwrap_or(f64::MAX);
        let line = |row: &Row| {
            let device = row.device.filter(|&own| span.device.is_none_or(|wanted| wanted == own))?;
            let step_s = i64::from(span.step_s());
            let (start_s, kind) = (row.unix_s as i64 / step_s * step_s, row.kind.unwrap_or_default());
            (times.contains(&row.unix_s) && span.bus.is_none_or(|wanted| wanted == row.bus))
                .then(|| format!("{start_s},{},{},{kind},{UNRECORDED},0,,,,,,\n", device.0, row.bus.0))
        };
        self.unrecorded.iter().filter_map(line).collect()
    }

    fn write(&mut self, rows: &[Row]) -> Result<(), Unanswered> {
        let disk = self.path.parent().and_then(|folder| rustix::fs::statvfs(folder).ok());
        if disk.is_some_and(|disk| disk.f_bavail.saturating_mul(disk.f_frsize) < RESERVE_BYTES) {
            return Err(Unanswered::NoRoom);
        }
        let HistoryConfig { keep_s, most_mb, .. } = self.config;
        self.with_connection(|connection| {
            let transaction = connection.transaction()?;
            let used = "SELECT (page_count - freelist_count) * page_size \
                        FROM pragma_page_count, pragma_freelist_count, pragma_page_size";
            let is_full = transaction.query_row(used, [], |row| row.get::<_, i64>(0))? >= i64::from(most_mb) << 20;
            let oldest_s = if is_full { f64::MAX } else { rows[0].unix_s - f64::from(keep_s) };
            transaction.execute(
                "DELETE FROM history WHERE rowid IN (SELECT rowid FROM history WHERE unix_s < ? ORDER BY unix_s LIMIT ?)",
                params![oldest_s, DROPPED_PER_ROW * rows.len() as i64],
            )?;
            for row in rows {
                // SQLite's integers are signed, so an id is kept as its bits.
                transaction.prepare_cached("INSERT INTO history VALUES (?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?,?)")?.execute(params![
                    row.unix_s,
                    row.bus.0.cast_signed(),
                    row.device.map(|device| device.0.cast_signed()),
                    row.kind,
                    row.state,
                    row.session.map(|session| session.0),
                    row.planned_kw,
                    row.planned_kvar,
                    row.told_kw,
                    row.p_kw,
                    row.q_kvar,
                    row.v_pu,
                    row.i_pu,
                    row.span_s as u32,
                    row.available_kw,
                    row.curtailed_kw,
                    row.why,
                ])?;
            }
            Ok(transaction.commit()?)
        })
    }

    pub fn csv(&mut self, view: View, span: Span) -> Result<String, Unanswered> {
        let Span { since_unix_s, until_unix_s, bus, device, .. } = span;
        let chosen = "FROM history WHERE unix_s >= ?1 AND unix_s < ?2 AND (?3 IS NULL OR bus = ?3)";
        let (chosen, unrecorded) = match view {
            View::Samples => (format!("{chosen} AND why IS NOT '{UNRECORDED}'"), BTreeSet::new()),
            View::Account => (chosen.to_owned(), self.unrecorded_lines(span)),
        };
        let (header, query) = match (view, device) {
            (View::Samples, None) => (COLUMNS, format!("SELECT * {chosen} ORDER BY unix_s")),
            (View::Samples, Some(_)) => {
                (COLUMNS, format!("SELECT * {chosen} AND device = ?4 ORDER BY unix_s"))
            }
            (View::Account, _) => (
                ACCOUNT_COLUMNS,
                format!(
                    "SELECT {ACCOUNT} {chosen} AND device = ifnull(?4, device) GROUP BY 1, 2, 5 ORDER BY 1, 2, 5"
                ),
            ),
        };
        self.with_connection(|connection| {
            let (mut query, columns) = (connection.prepare(&query)?, header.split(',').count());
            let (bus, device) =
                (bus.map(|bus| bus.0.cast_signed()), device.map(|device| device.0.cast_signed()));
            let values = params![
                since_unix_s.unwrap_or(f64::MIN),
                until_unix_s.unwrap_or(f64::MAX),
                bus,
                device,
                span.step_s()
            ];
            let mut rows = query.query(&values[..query.parameter_count()])?;
            let mut text = format!("{header}\n");
            while let Some(row) = rows.next()? {
                for column in 0..columns {
                    let _ = match row.get_ref(column)? {
                        ValueRef::Integer(bits) => write!(text, "{}", bits.cast_unsigned()),
                        ValueRef::Real(number) => write!(text, "{}", (number * 1e6).round() / 1e6),
                        other => write!(text, "{}", other.as_str().unwrap_or_default()),
                    };
                    text.push(if column + 1 < columns { ',' } else { '\n' });
                }
                if text.len() > ANSWER_BYTES_MAX {
                    return Err(Unanswered::TooLong);
                }
            }
            text.extend(unrecorded);
            Ok(text)
        })
    }

    /// The time of its oldest sample, if it has dropped any. Rows are numbered from 1.
    pub fn dropped_until_s(&mut self) -> Result<Option<f64>, Unanswered> {
        let oldest =
            "SELECT iif((SELECT min(rowid) FROM history) > 1, (SELECT min(unix_s) FROM history), NULL)";
        self.with_connection(|connection| Ok(connection.query_row(oldest, [], |row| row.get(0))?))
    }

    /// When the file was begun, unless an earlier release did that, or it has dropped samples.
    pub fn begun_s(&mut self) -> Result<Option<f64>, Unanswered> {
        let begun = "SELECT iif(ifnull((SELECT min(rowid) FROM history), 1) = 1, min(at_s, ifnull((SELECT min(unix_s) FROM history), at_s)), NULL)
            FROM (SELECT min(unix_s) AS at_s FROM begun)";
        self.with_connection(|connection| Ok(connection.query_row(begun, [], |row| row.get(0))?))
    }

    /// A damaged file is set aside, so that the next sample begins a new one.
    fn with_connection<T>(
        &mut self,
        act: impl FnOnce(&mut Connection) -> Result<T, Unanswered>,
    ) -> Result<T, Unanswered> {
        let connection = self.connection.take().map_or_else(|| open(&self.path), Ok);
        let outcome = connection
            .map_err(Into::into)
            .and_then(|mut connection| act(&mut connection).inspect(|_| self.connection = Some(connection)));
        if let Err(Unanswered::File(error)) = &outcome
            && let Some(ErrorCode::DatabaseCorrupt | ErrorCode::NotADatabase) = error.sqlite_error_code()
        {
            let _ = std::fs::rename(&self.path, self.path.with_extension("damaged"));
        }
        outcome
    }
}

/// It is synced only when its log is folded in. A loss of power costs the samples since then, and no more.
fn open(path: &Path) -> rusqlite::Result<Connection> {
    let connection = Connection::open(path)?;
    connection.execute_batch(&format!(
        "PRAGMA journal_mode = WAL; PRAGMA synchronous = NORMAL;
         CREATE TABLE IF NOT EXISTS begun AS SELECT unixepoch() AS unix_s WHERE NOT EXISTS (SELECT 1 FROM pragma_table_info('history'));
         CREATE TABLE IF NOT EXISTS history ({COLUMNS}); CREATE INDEX IF NOT EXISTS by_time ON history (unix_s);"
    ))?;
    for column in LATER_COLUMNS {
        if !connection
            .prepare("SELECT 1 FROM pragma_table_info('history') WHERE name = ?")?
            .exists([column])?
        {
            connection.execute_batch(&format!("ALTER TABLE history ADD COLUMN {column}"))?;
        }
    }
    Ok(connection)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn database(folder: &Path, keep_s: u32) -> Database {
        let config = HistoryConfig { keep_s, most_mb: 1, ..HistoryConfig::default() };
        Database::new(folder.join("history.db"), config)
    }

    fn sample(unix_s: u32, buses: u64) -> Vec<Row> {
        let row = |bus| Row { unix_s: unix_s.into(), bus: BusId(bus), p_kw: Some(0.1), ..Row::default() };
        (0..buses).map(row).collect()
    }

    fn times(database: &mut Database) -> Vec<u32> {
        let text = database.csv(View::Samples, Span { bus: Some(BusId(0)), ..Span::default() }).unwrap();
        text.lines().skip(1).map(|line| line.split(',').next().unwrap().parse().unwrap()).collect()
    }

    #[test]
    fn old_rows_go_but_not_all_at_once() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = database(folder.path(), 4);
        for unix_s in 0..10 {
            database.append(&sample(unix_s, 3)).unwrap();
            assert_eq!(database.dropped_until_s().unwrap(), (unix_s > 4).then(|| f64::from(unix_s - 4)));
        }
        assert_eq!(times(&mut database), [5, 6, 7, 8, 9]);
        database.append(&sample(1_000_000, 3)).unwrap();
        assert_eq!(times(&mut database), [7, 8, 9, 1_000_000]);
    }

    #[test]
    fn a_file_tells_when_it_was_begun_unless_an_earlier_release_did_that() {
        let folder = tempfile::tempdir().unwrap();
        let mut new = database(folder.path(), 4);
        assert!(new.begun_s().unwrap().is_some_and(|unix_s| unix_s > 1e9));
        new.append(&sample(7, 1)).unwrap();
        assert_eq!(new.begun_s().unwrap(), Some(7.0));
        new.connection.take().unwrap().execute_batch("DROP TABLE begun").unwrap();
        assert_eq!((new.begun_s().unwrap(), times(&mut new)), (None, vec![7]));
    }

    #[test]
    fn an_account_shows_the_samples_that_were_not_kept() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = database(&folder.path().join("later"), 100_000);
        let row = |unix_s| Row { device: Some(DeviceId(7)), why: Some("order"), ..sample(unix_s, 1)[0] };
        database.append(&[row(1000)]).unwrap_err();
        std::fs::create_dir(folder.path().join("later")).unwrap();
        for unix_s in [2000, 3000] {
            let text = database.csv(View::Account, Span::default()).unwrap();
            assert_eq!(text.lines().nth(1), Some("900,7,0,,unrecorded,0,,,,,,"));
            database.append(&[row(unix_s)]).unwrap();
        }
        assert_eq!(times(&mut database), [2000, 3000]);
    }

    #[test]
    fn an_account_shows_the_time_that_an_old_file_lacks_and_no_brief_restart() {
        let row = |unix_s| Row { device: Some(DeviceId(7)), why: Some("order"), ..sample(unix_s, 1)[0] };
        for (started_s, unrecorded) in [(1500, &[][..]), (3700, &["900", "1800", "2700", "3600"])] {
            let folder = tempfile::tempdir().unwrap();
            database(folder.path(), 100_000).append(&[row(1000)]).unwrap();
            let mut restarted = database(folder.path(), 100_000);
            restarted.note_gap(&[row(started_s + 10)], started_s.into()).unwrap();
            restarted.append(&[row(started_s + 10)]).unwrap();
            let text = database(folder.path(), 100_000).csv(View::Account, Span::default()).unwrap();
            let marks = text.lines().filter(|line| line.contains(UNRECORDED));
            assert_eq!(Vec::from_iter(marks.filter_map(|line| line.split(',').next())), unrecorded);
        }
    }

    #[test]
    fn an_account_sums_the_energy_of_each_step_and_cause() {
        let folder = tempfile::tempdir().unwrap();
        let mut database = database(folder.path(), 100_000);
        for (unix_s, why) in [(0, "setpoint"), (300, "order"), (600, "order"), (900, "order")] {
            let (device, why, curtailed_kw) = (Some(DeviceId(7)), Some(why), Some(12.0));
            database
                .append(&[Row { device, why, curtailed_kw, span_s: 300.0, ..sample(unix_s, 1)[0] }])
                .unwrap();
        }
        let text = database.csv(View::Account, Span::default()).unwrap();
        let expected =
            ["0,7,0,,order,600,,,,0.1,2,", "0,7,0,,setpoint,300,,,,0.1,1,", "900,7,0,,order,300,,,,0.1,1,"];
        assert_eq!(Vec::from_iter(text.lines().skip(1)), expected);
    }

    /// A region has 420 devices for each 1,000 buses. The bytes are the kernel's count for this thread.
    #[test]
    fn by_default_a_thousand_buses_write_under_200_mb_a_day() {
        let written = || {
            let counts = std::fs::read_to_string("/proc/thread-self/io").unwrap();
            counts.lines().find_map(|line| line.strip_prefix("wchar: ")?.parse::<f64>().ok()).unwrap()
        };
        let config = crate::Bundle::for_test(Default::default()).config.history().unwrap();
        let (folder, span_s) = (tempfile::tempdir().unwrap(), f64::from(config.every_s.get()));
        let mut database =
            Database::new(folder.path().join("history.db"), HistoryConfig { keep_s: 7200, ..config });
        let (any, mut bytes) = (Some(1.234_567), Vec::new());
        for nth in 0..300 {
            let row = |device: u64| Row {
                unix_s: 1.8e9 + 0.123 + f64::from(nth) * span_s,
                bus: BusId(100_000 + device),
                device: Some(DeviceId(40_000 + device)),
                kind: Some("battery"),
                state: Some("following"),
                session: Some(feederwide_model::Session(100_000)),
                planned_kw: any,
                planned_kvar: any,
                told_kw: any,
                p_kw: any,
                q_kvar: any,
                v_pu: any,
                i_pu: None,
                span_s,
                available_kw: any,
                curtailed_kw: any,
                why: Some("setpoint"),
            };
            database.append(&Vec::from_iter((0..420).map(row))).unwrap();
            bytes.push(written());
        }
        let day_mb = (bytes[299] - bytes[99]) / 200.0 * 86_400.0 / span_s / 1e6;
        println!("{day_mb:.0} MB a day");
        assert!((1.0..200.0).contains(&day_mb), "{day_mb} MB");
    }

    #[test]
    fn a_full_file_drops_its_oldest_rows_and_a_damaged_one_is_set_aside() {
        let folder = tempfile::tempdir().unwrap();
        let mut full = database(folder.path(), 1000);
        (0..100).for_each(|unix_s| full.append(&sample(unix_s, 1000)).unwrap());
        let kept = times(&mut full);
        assert!((10..40).contains(&kept.len()) && kept.last() == Some(&99), "{kept:?}");

        drop(full);
        std::fs::write(folder.path().join("history.db"), [7; 4096]).unwrap();
        let mut damaged = database(folder.path(), 1000);
        assert!(damaged.append(&sample(100, 1)).is_err() && folder.path().join("history.damaged").exists());
        damaged.append(&sample(101, 1)).unwrap();
        assert_eq!(times(&mut damaged), [101]);
    }
}
