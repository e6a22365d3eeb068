//! Durable state, committed in groups on a thread of its own.
//!
//! A sync lies on the path of every vote, so nothing waits for a timer: the thread commits whatever has queued
//! up during the last sync, at once and in one transaction.

mod database;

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
}

impl<R> Batch<R> {
    fn new() -> Self {
        Self { changes: Changes::new(), receipts: Vec::new() }
    }
}

/// The event loop's end of the store.
pub(crate) struct Store<R> {
    open: Batch<R>,
    batches: Sender<Batch<R>>,
    durable: UnboundedReceiver<(Vec<R>, StoreCounters)>,
    counters: StoreCounters,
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
        Ok((Self { open: Batch::new(), batches, durable, counters: StoreCounters::default() }, saved))
    }

    /// Adds one record to the next batch.
    pub fn write(&mut self, bus: BusId, slot: Slot, record: Vec<u8>) {
        self.open.changes.insert((bus, slot), record);
    }

    /// Asks to get `receipt` back once everything written so far is durable.
    pub fn ask_receipt(&mut self, receipt: R) {
        self.open.receipts.push(receipt);
    }

    /// Hands the batch to the disk.
    pub fn submit(&mut self) {
        if !self.open.receipts.is_empty() {
            let batch = std::mem::replace(&mut self.open, Batch::new());
            self.batches.send(batch).expect("the store's thread runs as long as the store");
        }
    }

    /// Waits for the next attempt to commit, and returns the receipts that it made good, in order.
    pub async fn receipts(&mut self) -> Vec<R> {
        let (receipts, counters) =
            self.durable.recv().await.expect("the store's thread runs as long as the store");
        self.counters = counters;
        receipts
    }

    pub fn counters(&self) -> StoreCounters {
        self.counters
    }
}

/// While the disk refuses, newer changes replace older ones to the same slot, so the backlog stays bounded.
fn commit_groups<R>(
    mut database: Database,
    queue: &Receiver<Batch<R>>,
    confirm: &UnboundedSender<(Vec<R>, StoreCounters)>,
) {
    let mut counters = StoreCounters::default();
    while let Ok(mut group) = queue.recv() {
        loop {
            for batch in queue.try_iter() {
                group.changes.extend(batch.changes);
                group.receipts.extend(batch.receipts);
            }
            if attempt(&mut database, &group.changes, &mut counters) {
                break;
            }
            if confirm.send((Vec::new(), counters)).is_err() {
                return;
            }
            thread::sleep(RETRY_AFTER);
        }
        if confirm.send((group.receipts, counters)).is_err() {
            return;
        }
        if let Err(error) = database.sweep_if_due() {
            tracing::warn!(%error, "cannot sweep the store");
        }
    }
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
