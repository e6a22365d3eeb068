//! Durable state, committed in groups on a thread of its own.
//!
//! A sync lies on the path of every vote, so a vote waits for no timer: the thread commits whatever has queued
//! up during the last sync, at once and in one transaction. Other records wait a little for company, which spares the flash.

mod database;
mod mark;
mod pack;
#[cfg(test)]
mod power_loss;
mod renewal;
#[cfg(test)]
mod torn;
mod upgrade;

pub use database::{STORE_VERSION, StoreError, copy_store, read_store};
pub(crate) use database::{Saved, left_version_4_at, read_foreign_store};
pub(crate) use mark::Mark;
pub use upgrade::{OLDEST_STORE_VERSION, Owner as StoreOwner, upgraded as upgraded_records};

use anyhow::{Context, Result};
use database::{Changes, Database};
use feederwide_controller::Slot;
use feederwide_model::BusId;
use renewal::Renewing;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender, TrySendError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};
use tokio::sync::watch;

const RETRY_AFTER: Duration = Duration::from_millis(250);
/// A gap is slept through in such steps. A timed wait would have an absolute deadline, which never comes under a shifted clock.
const GAP_STEP: Duration = Duration::from_millis(2);
const THREAD_LIVES: &str = "the store's thread runs as long as the store";

/// How soon after the last sync a record may bring about another.
fn least_gap(slot: Slot) -> Duration {
    match slot {
        // A neighbour or a client waits for these, or nothing else knows what they hold.
        Slot::Vote(_) | Slot::Forecasts | Slot::Devices | Slot::Orders | Slot::Followed | Slot::Host => {
            Duration::ZERO
        }
        // It can be computed again.
        Slot::Iterate => Duration::from_millis(500),
        // Devices answer one by one in a changeover.
        Slot::Commit => Duration::from_millis(40),
    }
}

/// How the store has fared in this incarnation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StoreCounters {
    /// Transactions made durable.
    pub commits: u64,
    /// Records written by them.
    pub records: u64,
    /// Attempts that the disk refused. They are repeated.
    pub failures: u64,
    /// The time spent on all attempts.
    pub busy_s: f64,
}

/// Changes, and how many records had been written by the last of them.
#[derive(Default)]
struct Batch {
    changes: Changes,
    written: u64,
    /// The shortest [`least_gap`] of the changes.
    gap: Option<Duration>,
}

impl Batch {
    /// Newer changes replace older ones to the same slot, so a disk that refuses or hangs leaves a bounded backlog.
    fn take_from(&mut self, newer: &mut Self) {
        self.changes.extend(std::mem::take(&mut newer.changes));
        self.written = newer.written;
        self.gap = self.gap.into_iter().chain(newer.gap.take()).min();
    }
}

/// What the thread reports after each attempt.
#[derive(Clone, Copy, Default)]
struct Progress {
    synced: u64,
    counters: StoreCounters,
}

/// The event loop's end of the store.
pub(crate) struct Store {
    open: Batch,
    /// What the thread has not begun on.
    waiting: Arc<Mutex<Batch>>,
    wake: SyncSender<()>,
    progress: watch::Receiver<Progress>,
}

impl Store {
    /// Opens the store in `dir`, and returns what it holds for its `owner`.
    pub fn open(dir: &Path, owner: StoreOwner) -> Result<(Self, Saved)> {
        let (database, saved) = Database::open(dir, owner)?;
        let database = Renewing::new(database, dir, owner);
        let ((wake, woken), waiting) = (mpsc::sync_channel(1), Arc::<Mutex<Batch>>::default());
        let shared = Arc::clone(&waiting);
        let (report, progress) = watch::channel(Progress::default());
        thread::Builder::new()
            .name("store".to_owned())
            .spawn(move || commit_groups(database, &shared, &woken, &report))
            .context("failed to start the store's thread")?;
        Ok((Self { open: Batch::default(), waiting, wake, progress }, saved))
    }

    /// Adds one record to the next batch.
    pub fn write(&mut self, bus: BusId, slot: Slot, record: Vec<u8>) {
        self.open.changes.insert((bus, slot), record);
        self.open.written += 1;
        self.open.gap = self.open.gap.into_iter().chain([least_gap(slot)]).min();
    }

    /// How many records have been written so far.
    pub fn written(&self) -> u64 {
        self.open.written
    }

    /// Waits until all of those are durable.
    pub fn all_synced(&self) -> impl Future<Output = ()> + use<> {
        let (mut progress, written) = (self.progress.clone(), self.written());
        async move { _ = progress.wait_for(|progress| progress.synced >= written).await.expect(THREAD_LIVES) }
    }

    /// How many of them are durable.
    pub fn synced(&self) -> u64 {
        self.progress.borrow().synced
    }

    /// Hands the batch to the disk.
    pub fn submit(&mut self) {
        if !self.open.changes.is_empty() {
            self.waiting.lock().expect(THREAD_LIVES).take_from(&mut self.open);
            assert_ne!(self.wake.try_send(()), Err(TrySendError::Disconnected(())), "{THREAD_LIVES}");
        }
    }

    /// Waits for the next attempt to commit.
    pub async fn attempted(&mut self) {
        self.progress.changed().await.expect(THREAD_LIVES);
    }

    pub fn counters(&self) -> StoreCounters {
        self.progress.borrow().counters
    }
}

fn commit_groups(
    mut database: Renewing,
    waiting: &Mutex<Batch>,
    woken: &Receiver<()>,
    report: &watch::Sender<Progress>,
) {
    let (mut progress, mut began) = (Progress::default(), Instant::now());
    let gather = |group: &mut Batch| group.take_from(&mut waiting.lock().expect("merging does not panic"));
    while woken.recv().is_ok() {
        let mut group = Batch::default();
        gather(&mut group);
        while let Some(left) = group.gap.and_then(|gap| gap.checked_sub(began.elapsed())) {
            thread::sleep(left.min(GAP_STEP));
            gather(&mut group);
        }
        while progress.synced < group.written {
            gather(&mut group);
            began = Instant::now();
            if attempt(&mut database, &group.changes, &mut progress.counters) {
                progress.synced = group.written;
            } else {
                thread::sleep(RETRY_AFTER);
            }
            if report.send(progress).is_err() {
                return;
            }
        }
        if let Err(error) = database.sweep_if_due() {
            tracing::warn!(%error, "cannot sweep the store");
            progress.counters.failures += 1;
            report.send_replace(progress);
        }
    }
}

fn attempt(database: &mut Renewing, changes: &Changes, counters: &mut StoreCounters) -> bool {
    let began = Instant::now();
    let outcome = database.commit(changes);
    counters.busy_s += began.elapsed().as_secs_f64();
    if let Err(error) = &outcome {
        counters.failures += 1;
        if counters.failures.is_power_of_two() {
            tracing::error!(%error, failures = counters.failures, "cannot save; trying again");
        }
    } else {
        counters.commits += 1;
        counters.records += changes.len() as u64;
    }
    outcome.is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn writes_count_as_synced_only_once_they_are_in_the_file() {
        let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (mut store, _) = Store::open(dir.path(), Default::default()).unwrap();
        for number in 0..100_u8 {
            store.write(BusId(1), Slot::Commit, vec![number]);
            store.submit();
        }
        store.all_synced().await;

        // The files of a store that is still open are what a killed process leaves behind.
        for file in std::fs::read_dir(&dir).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        assert_eq!(
            Database::open(copy.path(), Default::default()).unwrap().1[&BusId(1)],
            [(Slot::Commit, vec![99])]
        );
    }

    #[test]
    fn a_disk_that_hangs_leaves_only_the_newest_record_of_each_slot_waiting() {
        let ((wake, _hung), (_report, progress)) =
            (mpsc::sync_channel(1), watch::channel(Progress::default()));
        let mut store = Store { open: Batch::default(), waiting: Arc::default(), wake, progress };
        for number in 0..1000_u32 {
            store.write(BusId(1), Slot::numbered(number % 2).unwrap(), number.to_le_bytes().into());
            store.submit();
        }
        let waiting = store.waiting.lock().unwrap();
        assert_eq!((waiting.changes.len(), waiting.written), (2, 1000));
        assert_eq!(waiting.changes[&(BusId(1), Slot::Vote(1))], 999_u32.to_le_bytes());
    }
}
