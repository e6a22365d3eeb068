//! The fragments that one other host has yet to acknowledge.

use super::Fragment;
use crate::wire::encode;
use feederwide_model::{HostId, Instant};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// A batch that has not been acknowledged for this long is sent again.
const RETRY_AFTER: Duration = Duration::from_secs(3);

/// Its acknowledgement counts for this long all the same, because a round trip can take longer than [`RETRY_AFTER`].
const FORGET_AFTER: Duration = Duration::from_secs(6);

/// No more batches than this are under way to a host that has let one become overdue, and acknowledged none since.
const WINDOW: usize = 4;

/// Fragments are known by the numbers under which they were queued.
#[derive(Clone, Debug, Default)]
pub(crate) struct Outbox {
    fragments: BTreeMap<u64, Fragment>,
    unsent: BTreeSet<u64>,
    /// Oldest first.
    in_flight: VecDeque<Batch>,
    /// Those that have been queued again, oldest first.
    overdue: VecDeque<Batch>,
    batches_sent: u32,
    queued: u64,
    /// When the newest batch left that has been acknowledged.
    delivered_at: Option<Instant>,
}

#[derive(Clone, Debug)]
struct Batch {
    number: u32,
    sent_at: Instant,
    fragments: Vec<u64>,
}

impl Outbox {
    pub fn push(&mut self, fragment: Fragment) {
        self.queued += 1;
        self.unsent.insert(self.queued);
        self.fragments.insert(self.queued, fragment);
    }

    /// Drops the fragments of a shard that this host no longer runs, or whose stream begins anew.
    pub fn forget(&mut self, shard: HostId) {
        self.fragments.retain(|_, fragment| fragment.shard != shard);
    }

    /// Drops everything. Acknowledgements of the batches so far no longer count.
    pub fn clear(&mut self) {
        *self = Self { batches_sent: self.batches_sent, ..Self::default() };
    }

    /// Whether it has fragments to send, and the window has room for them.
    pub fn is_ready(&self) -> bool {
        !self.unsent.is_empty() && !self.is_window_full()
    }

    pub fn is_empty(&self) -> bool {
        self.fragments.is_empty()
    }

    fn is_window_full(&self) -> bool {
        self.in_flight.len() >= WINDOW && self.overdue.back().map(|it| it.sent_at) > self.delivered_at
    }

    pub fn backlog(&self, shard: HostId) -> usize {
        self.fragments.values().filter(|fragment| fragment.shard == shard).count()
    }

    pub fn has_notes(&self, shard: HostId) -> bool {
        self.fragments.values().any(|fragment| (fragment.shard, fragment.epoch) == (shard, Fragment::OF_NOTE))
    }

    /// Whether none of the first `fragments` of a shard's stream is left.
    pub fn has_delivered(&self, shard: HostId, fragments: u32) -> bool {
        self.fragments.values().all(|fragment| fragment.shard != shard || fragment.number >= fragments)
    }

    /// The fragments to send now in at most `room` bytes, with the number that will acknowledge them.
    pub fn next_batch(&mut self, mut room: usize, version: u8, now: Instant) -> (u32, Vec<Fragment>) {
        while let Some(overdue) = self.in_flight.pop_front_if(|batch| batch.sent_at + RETRY_AFTER <= now) {
            self.unsent.extend(&overdue.fragments);
            self.overdue.push_back(overdue);
        }
        while self.overdue.pop_front_if(|batch| batch.sent_at + FORGET_AFTER <= now).is_some() {}
        let (mut numbers, mut fragments) = (Vec::new(), Vec::new());
        while let Some(&number) = self.unsent.first().filter(|_| !self.is_window_full()) {
            if let Some(fragment) = self.fragments.get(&number) {
                let Some(left) = room.checked_sub(encode(fragment, version).len()) else { break };
                room = left;
                numbers.push(number);
                fragments.push(fragment.clone());
            }
            self.unsent.pop_first();
        }
        if numbers.is_empty() {
            return (0, fragments);
        }
        self.batches_sent = self.batches_sent.wrapping_add(1);
        self.in_flight.push_back(Batch { number: self.batches_sent, sent_at: now, fragments: numbers });
        (self.batches_sent, fragments)
    }

    pub fn acknowledge(&mut self, number: u32) {
        let take = |batches: &mut VecDeque<Batch>| {
            batches.iter().position(|batch| batch.number == number).and_then(|place| batches.remove(place))
        };
        if let Some(batch) = take(&mut self.in_flight).or_else(|| take(&mut self.overdue)) {
            self.delivered_at = self.delivered_at.max(Some(batch.sent_at));
            batch.fragments.iter().for_each(|number| _ = self.fragments.remove(number));
        }
    }
}
