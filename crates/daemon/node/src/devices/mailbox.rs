//! A queue that keeps only the newest value for each key, and so is bounded however slow its reader is.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};
use tokio::sync::Notify;

pub(super) struct Mailbox<K, V> {
    values: Mutex<BTreeMap<K, V>>,
    arrived: Notify,
}

impl<K, V> Default for Mailbox<K, V> {
    fn default() -> Self {
        Self { values: Mutex::default(), arrived: Notify::new() }
    }
}

impl<K: Ord, V> Mailbox<K, V> {
    pub fn put(&self, key: K, value: V) {
        self.values().insert(key, value);
        self.arrived.notify_one();
    }

    /// Returns a value that was taken, unless a newer one has come since.
    pub fn put_back(&self, key: K, value: V) {
        self.values().entry(key).or_insert(value);
    }

    /// Takes those that are wanted, without waiting.
    pub fn take_if(&self, is_wanted: impl FnMut(&K, &mut V) -> bool) -> BTreeMap<K, V> {
        self.values().extract_if(.., is_wanted).collect()
    }

    /// Waits until something has been put in since the last wait.
    pub async fn arrival(&self) {
        self.arrived.notified().await;
    }

    /// Waits until there is something, and takes it all.
    pub async fn take(&self) -> BTreeMap<K, V> {
        loop {
            let values = self.take_if(|_, _| true);
            if !values.is_empty() {
                return values;
            }
            self.arrival().await;
        }
    }

    fn values(&self) -> MutexGuard<'_, BTreeMap<K, V>> {
        self.values.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
