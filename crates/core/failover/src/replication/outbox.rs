//! The records that one other host has yet to acknowledge.

use super::{FRAGMENT_BYTES, Fragment, RecordKey, Version};
use crate::wire::encode;
use feederwide_model::{HostId, Instant};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// A batch that has not been acknowledged for this long is sent again.
const RETRY_AFTER: Duration = Duration::from_secs(3);

/// Its acknowledgement counts for this long all the same, because a round trip can take longer than [`RETRY_AFTER`].
const FORGET_AFTER: Duration = Duration::from_secs(6);

/// Names one fragment: the number under which its record was queued, and its index.
type FragmentId = (u64, u16);

/// It holds at most one version of each record, so its size is bounded.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    records: BTreeMap<RecordKey, Unacknowledged>,
    /// The newest go first, so that a fresh vote never waits behind a full copy for a host that has restarted.
    unsent: BTreeMap<FragmentId, RecordKey>,
    /// Oldest first.
    in_flight: VecDeque<Batch>,
    /// Those that have been queued again, oldest first.
    overdue: VecDeque<Batch>,
    batches_sent: u32,
    records_queued: u64,
}

#[derive(Clone, Debug)]
struct Unacknowledged {
    number: u64,
    shard: HostId,
    version: Version,
    bytes: Arc<[u8]>,
    /// The indices of the fragments that have not been acknowledged.
    missing: Vec<u16>,
}

#[derive(Clone, Debug)]
struct Batch {
    number: u32,
    sent_at: Instant,
    fragments: Vec<(FragmentId, RecordKey)>,
}

impl Outbox {
    /// Queues a record in place of any older version. One of over 50 MB is no true record, and is left out.
    pub fn push(&mut self, shard: HostId, key: RecordKey, version: Version, bytes: Arc<[u8]>) {
        let Some(count) = fragment_count(&bytes) else { return };
        let missing: Vec<u16> = (0..count).collect();
        self.records_queued += 1;
        let number = self.records_queued;
        self.unsent.extend(missing.iter().map(|&index| ((number, index), key)));
        self.records.insert(key, Unacknowledged { number, shard, version, bytes, missing });
    }

    /// Drops the records of a shard that this host no longer runs.
    pub fn forget(&mut self, shard: HostId) {
        self.records.retain(|_, record| record.shard != shard);
    }

    /// Drops everything. Acknowledgements of the batches so far no longer count.
    pub fn clear(&mut self) {
        *self = Self { batches_sent: self.batches_sent, ..Self::default() };
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// Whether the other host has every record of `shard`.
    pub fn is_done_with(&self, shard: HostId) -> bool {
        self.records.values().all(|record| record.shard != shard)
    }

    /// The fragments to send now in at most `room` bytes, with the number that will acknowledge them.
    pub fn next_batch(&mut self, mut room: usize, version: u8, now: Instant) -> (u32, Vec<Fragment>) {
        while let Some(overdue) = self.in_flight.pop_front_if(|batch| batch.sent_at + RETRY_AFTER <= now) {
            self.unsent.extend(overdue.fragments.iter().copied());
            self.overdue.push_back(overdue);
        }
        while self.overdue.pop_front_if(|batch| batch.sent_at + FORGET_AFTER <= now).is_some() {}
        let (mut ids, mut fragments) = (Vec::new(), Vec::new());
        while let Some((&id, &key)) = self.unsent.last_key_value() {
            if let Some(fragment) = self.fragment(id, key) {
                let Some(left) = room.checked_sub(encode(&fragment, version).len()) else { break };
                room = left;
                ids.push((id, key));
                fragments.push(fragment);
            }
            self.unsent.pop_last();
        }
        if ids.is_empty() {
            return (0, fragments);
        }
        self.batches_sent = self.batches_sent.wrapping_add(1);
        self.in_flight.push_back(Batch { number: self.batches_sent, sent_at: now, fragments: ids });
        (self.batches_sent, fragments)
    }

    pub fn acknowledge(&mut self, number: u32) {
        let take = |batches: &mut VecDeque<Batch>| {
            batches.iter().position(|batch| batch.number == number).and_then(|place| batches.remove(place))
        };
        let Some(batch) = take(&mut self.in_flight).or_else(|| take(&mut self.overdue)) else { return };
        for ((queued, index), key) in batch.fragments {
            if let Some(record) = self.records.get_mut(&key).filter(|record| record.number == queued) {
                record.missing.retain(|&missing| missing != index);
                if record.missing.is_empty() {
                    self.records.remove(&key);
                }
            }
        }
    }

    /// `None` if a newer version has replaced it.
    fn fragment(&self, (queued, index): FragmentId, key: RecordKey) -> Option<Fragment> {
        let &Unacknowledged { shard, version, ref bytes, .. } =
            self.records.get(&key).filter(|record| record.number == queued)?;
        let part = bytes.chunks(FRAGMENT_BYTES).nth(index.into()).unwrap_or_default();
        Some(Fragment { shard, key, version, index, count: fragment_count(bytes)?, bytes: part.to_vec() })
    }
}

fn fragment_count(record: &[u8]) -> Option<u16> {
    record.len().div_ceil(FRAGMENT_BYTES).max(1).try_into().ok()
}
