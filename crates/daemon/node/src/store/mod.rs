//! Durable state, committed in groups on a thread of its own.
//!
//! A sync lies on the path of every vote, so nothing waits for a timer: the thread commits whatever has queued
//! up during the last sync, at once and in one transaction.

mod database;
#[cfg(test)]
mod power_loss;

pub(crate) use database::Saved;
pub use database::{STORE_VERSION, StoreError};

use database::{Changes, Database};
use feederwide_controller::Slot;
use feederwide_model::BusId;
use serde::{Deserialize, Serialize};
use std::path::Path;
use std::sync::mpsc::{self, Receiver, Sender};
use std::thread;
use std::time::{Duration, Instant};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

const RETRY_AFTER: Duration = Duration::from_millis(250);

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

/// Changes, and receipts of type `R` to hand back once they are durable.
struct Batch<R> {
    changes: Changes,
    receipts: Vec<R>,
    /// Asks for all that the store holds, with the number of records that have been written so far.
    read_after: Option<u64>,
}

/// What the thread reports after each attempt.
struct Progress<R> {
    receipts: Vec<R>,
    counters: StoreCounters,
    /// The answer to `read_after`.
    contents: Option<(u64, Saved)>,
}

impl<R> Batch<R> {
    fn new() -> Self {
        Self { changes: Changes::new(), receipts: Vec::new(), read_after: None }
    }
}

/// The event loop's end of the store.
pub(crate) struct Store<R> {
    open: Batch<R>,
    batches: Sender<Batch<R>>,
    durable: UnboundedReceiver<Progress<R>>,
    counters: StoreCounters,
    written: u64,
    is_reading: bool,
    contents: Option<(u64, Saved)>,
}

impl<R: Send + 'static> Store<R> {
    /// Opens the store in `dir`, and returns what it holds.
    pub fn open(dir: &Path) -> Result<(Self, Saved), StoreError> {
        let (database, saved) = Database::open(dir)?;
        let (batches, queue) = mpsc::channel();
        let (confirm, durable) = unbounded_channel();
        thread::Builder::new()
            .name("store".to_owned())
            .spawn(move || commit_groups(database, &queue, &confirm))
            .map_err(|error| StoreError::Disk { path: dir.to_owned(), problem: error.to_string() })?;
        let (open, counters) = (Batch::new(), StoreCounters::default());
        Ok((Self { open, batches, durable, counters, written: 0, is_reading: false, contents: None }, saved))
    }

    /// Adds one record to the next batch.
    pub fn write(&mut self, bus: BusId, slot: Slot, record: Vec<u8>) {
        self.open.changes.insert((bus, slot), record);
        self.written += 1;
    }

    /// How many records have been written so far.
    pub fn written(&self) -> u64 {
        self.written
    }

    /// What the store holds, once at least the first `written` records are durable and have been read back. Until
    /// then, call this again after each return of [`receipts`](Self::receipts).
    pub fn contents(&mut self, written: u64) -> Option<Saved> {
        let current = self.contents.take().filter(|&(covered, _)| covered >= written);
        if current.is_none() && !std::mem::replace(&mut self.is_reading, true) {
            self.open.read_after = Some(self.written);
            self.submit();
        }
        current.map(|(_, saved)| saved)
    }

    /// Asks to get `receipt` back once everything written so far is durable.
    pub fn ask_receipt(&mut self, receipt: R) {
        self.open.receipts.push(receipt);
    }

    /// Hands the batch to the disk.
    pub fn submit(&mut self) {
        if !self.open.changes.is_empty() || !self.open.receipts.is_empty() || self.open.read_after.is_some() {
            let batch = std::mem::replace(&mut self.open, Batch::new());
            self.batches.send(batch).expect("the store's thread runs as long as the store");
        }
    }

    /// Waits for the next attempt to commit, and returns the receipts that it made good, in order.
    pub async fn receipts(&mut self) -> Vec<R> {
        let Progress { receipts, counters, contents } =
            self.durable.recv().await.expect("the store's thread runs as long as the store");
        self.counters = counters;
        if contents.is_some() {
            (self.contents, self.is_reading) = (contents, false);
        }
        receipts
    }

    /// Returns once the thread has finished what it was handed, and has let go of the database.
    pub async fn close(mut self) {
        drop(self.batches);
        while self.durable.recv().await.is_some() {}
    }

    pub fn counters(&self) -> StoreCounters {
        self.counters
    }
}

/// While the disk refuses, newer changes replace older ones to the same slot, so the backlog stays bounded.
fn commit_groups<R>(
    mut database: Database,
    queue: &Receiver<Batch<R>>,
    confirm: &UnboundedSender<Progress<R>>,
) {
    let mut counters = StoreCounters::default();
    while let Ok(mut group) = queue.recv() {
        loop {
            for batch in queue.try_iter() {
                group.changes.extend(batch.changes);
                group.receipts.extend(batch.receipts);
                group.read_after = group.read_after.or(batch.read_after);
            }
            if attempt(&mut database, &group.changes, &mut counters) {
                break;
            }
            if confirm.send(Progress { receipts: Vec::new(), counters, contents: None }).is_err() {
                return;
            }
            thread::sleep(RETRY_AFTER);
        }
        let contents = group.read_after.map(|written| (written, read_back(&mut database)));
        if confirm.send(Progress { receipts: group.receipts, counters, contents }).is_err() {
            return;
        }
        if let Err(error) = database.sweep_if_due() {
            tracing::warn!(%error, "cannot sweep the store");
        }
    }
}

/// A store that cannot be read counts as empty, as it would at a restart.
fn read_back(database: &mut Database) -> Saved {
    database
        .read_all()
        .inspect_err(|error| tracing::error!(%error, "cannot read the store"))
        .unwrap_or_default()
}

fn attempt(database: &mut Database, changes: &Changes, counters: &mut StoreCounters) -> bool {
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
    async fn receipts_come_in_order_and_only_once_the_writes_are_in_the_file() {
        let (dir, copy) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let (mut store, _) = Store::open(dir.path()).unwrap();
        for number in 0..100_u8 {
            store.write(BusId(1), Slot(0), vec![number]);
            store.ask_receipt(number);
            store.submit();
        }
        let mut receipts = Vec::new();
        while receipts.len() < 100 {
            receipts.extend(store.receipts().await);
        }
        assert_eq!(receipts, Vec::from_iter(0..100));

        // The files of a store that is still open are what a killed process leaves behind.
        for file in std::fs::read_dir(&dir).unwrap().map(Result::unwrap) {
            std::fs::copy(file.path(), copy.path().join(file.file_name())).unwrap();
        }
        assert_eq!(Database::open(copy.path()).unwrap().1[&BusId(1)], [(Slot(0), vec![99])]);
    }
}
