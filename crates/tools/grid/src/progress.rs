//! Long work says how far it has come, and can be cancelled.

use std::sync::atomic::{AtomicUsize, Ordering};

/// Is told the share of some work that is done, from 0 to 1. If it returns an error, the work stops.
pub type Progress<'a> = &'a (dyn Fn(f64) -> Result<(), Cancelled> + Sync);

/// For work that nobody watches or cancels.
pub const UNWATCHED: Progress = &|_| Ok(());

/// The work was stopped by its [`Progress`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cancelled")]
pub struct Cancelled;

/// Reports the progress of a known number of jobs, which may run on several threads.
pub struct JobCounter<'a> {
    progress: Progress<'a>,
    done: AtomicUsize,
    total: usize,
}

impl<'a> JobCounter<'a> {
    /// Counts from none of `total` jobs.
    pub fn new(progress: Progress<'a>, total: usize) -> Self {
        Self { progress, done: AtomicUsize::new(0), total }
    }

    /// Counts one more job as done. An error means that no further job should be started.
    pub fn count(&self) -> Result<(), Cancelled> {
        (self.progress)((self.done.fetch_add(1, Ordering::Relaxed) + 1) as f64 / self.total as f64)
    }
}
