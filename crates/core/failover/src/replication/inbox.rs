//! Puts the fragments of one shard's records together, in whatever order they arrive.

use super::{Fragment, RecordKey, Version};
use feederwide_model::{Epoch, Instant};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

/// By this age a copy has reached the other standbys too, if its sender had time to repeat it.
const RECENT: Duration = Duration::from_secs(10);

/// Versions are not saved. After a restart, a late copy can replace a newer record until the holder has sent all
/// of them again, which to a controller is no worse than an old disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inbox {
    /// The newest version of each record that has been put together.
    complete: BTreeMap<RecordKey, Version>,
    /// The fragments so far of a still newer one, by index.
    partial: BTreeMap<RecordKey, (Version, BTreeMap<u16, Vec<u8>>)>,
    /// The complete ones that the other standbys may lack, with when they came.
    recent: BTreeMap<RecordKey, (Instant, Arc<[u8]>)>,
}

impl Inbox {
    /// Returns the record, if this fragment completes a newer version than any before.
    pub fn take(&mut self, fragment: Fragment, now: Instant) -> Option<(RecordKey, Vec<u8>)> {
        let Fragment { key, version, index, count, bytes, .. } = fragment;
        let is_outdated = self.complete.get(&key).is_some_and(|&complete| version <= complete)
            || self.partial.get(&key).is_some_and(|&(partial, _)| version < partial);
        if is_outdated {
            return None;
        }
        let same_version = self.partial.remove(&key).filter(|&(partial, _)| partial == version);
        let mut parts = same_version.map(|(_, parts)| parts).unwrap_or_default();
        parts.insert(index, bytes);
        if parts.len() < count.into() {
            self.partial.insert(key, (version, parts));
            return None;
        }
        self.complete.insert(key, version);
        let record: Vec<u8> = parts.into_values().flatten().collect();
        self.recent.insert(key, (now, record.as_slice().into()));
        Some((key, record))
    }

    /// A lease with this epoch has begun. A higher one in a version is false, and would keep all true copies out.
    pub fn forget_above(&mut self, epoch: Epoch) {
        self.complete.retain(|_, version| version.0 <= epoch);
        self.partial.retain(|_, (version, _)| version.0 <= epoch);
        self.recent.retain(|key, _| self.complete.contains_key(key));
    }

    /// Takes out the records that have come lately.
    pub fn take_recent(&mut self, now: Instant) -> Vec<(RecordKey, Version, Arc<[u8]>)> {
        let recent = std::mem::take(&mut self.recent).into_iter().filter(|(_, (at, _))| now < *at + RECENT);
        recent.map(|(key, (_, record))| (key, self.complete[&key], record)).collect()
    }
}
