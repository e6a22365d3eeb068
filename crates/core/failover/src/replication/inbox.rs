//! Puts the fragments of one shard's records together, in whatever order they arrive.

use super::{Fragment, RecordKey, Version};
use std::collections::BTreeMap;

/// Versions are not saved. After a restart, a late copy can replace a newer record until the holder has sent all
/// of them again, which to a controller is no worse than an old disk.
#[derive(Clone, Debug, Default)]
pub(crate) struct Inbox {
    /// The newest version of each record that has been put together.
    complete: BTreeMap<RecordKey, Version>,
    /// The fragments so far of a still newer one, by index.
    partial: BTreeMap<RecordKey, (Version, BTreeMap<u16, Vec<u8>>)>,
}

impl Inbox {
    /// Returns the record, if this fragment completes a newer version than any before.
    pub fn take(&mut self, fragment: Fragment) -> Option<(RecordKey, Vec<u8>)> {
        let Fragment { key, version, index, count, bytes, .. } = fragment;
        let is_outdated = self.complete.get(&key).is_some_and(|&complete| version <= complete)
            || self.partial.get(&key).is_some_and(|&(partial, _)| version < partial);
        if is_outdated || index >= count {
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
        Some((key, parts.into_values().flatten().collect()))
    }
}
