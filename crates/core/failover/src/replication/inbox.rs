//! A standby's end of a shard's stream of copies, which puts the fragments in order.

use super::image::{IMAGE_BYTES_MAX, Image, WORK_BYTES_MAX};
use super::{FRAGMENT_BYTES, Fragment, RecordKey};
use feederwide_model::{Epoch, Instant};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// By this age a fragment has reached every standby, if its sender had time to repeat it.
pub(crate) const RECENT: Duration = Duration::from_secs(10);

/// The most fragments that wait for an earlier one, and likewise that are kept for the other standbys.
const FRAGMENTS_MAX: usize = 8192;

#[derive(Clone, Debug, Default)]
pub(crate) struct Inbox {
    /// The epoch and the beginning of the stream that it follows.
    stream: (Epoch, u32),
    image: Image,
    /// What earlier streams left, of the buses that this one has not come to yet.
    earlier: Image,
    /// The end of the present second, and the bytes that have been handled in it.
    work: (Instant, usize),
    /// The number of the first fragment that is missing.
    next: u32,
    /// The fragments of the frame that is not whole yet, and any later ones, each with when it came.
    waiting: BTreeMap<u32, (Instant, Fragment)>,
    /// Oldest first.
    recent: VecDeque<(Instant, Fragment)>,
}

impl Inbox {
    /// Tells of each record in the frames that this fragment completes.
    pub fn take(&mut self, fragment: Fragment, now: Instant, mut tell: impl FnMut(RecordKey, &[u8])) {
        let stream = (fragment.epoch, fragment.beginning);
        if stream > self.stream {
            self.follow(stream);
        }
        let is_new = fragment.number >= self.next && !self.waiting.contains_key(&fragment.number);
        let fits = self.waiting.len() < FRAGMENTS_MAX && fragment.bytes.len() <= FRAGMENT_BYTES;
        if stream < self.stream || !is_new || !fits {
            return;
        }
        self.recent.push_back((now, fragment.clone()));
        self.forget_old(now);
        self.waiting.insert(fragment.number, (now, fragment));
        if self.work.0 <= now {
            self.work = (now + Duration::from_secs(1), 0);
        }
        // Half is left for the frame that has been begun. Later ones wait for the next fragment, or count as stuck.
        while self.work.1 < WORK_BYTES_MAX / 2
            && let Some((_, Fragment { ends_frame, .. })) = self.waiting.get(&self.next)
            && let Some(next) = self.next.checked_add(1)
        {
            self.next = next;
            if *ends_frame {
                let later = self.waiting.split_off(&next);
                let parts = std::mem::replace(&mut self.waiting, later).into_values();
                let frame = Vec::from_iter(parts.flat_map(|(_, part)| part.bytes));
                self.image.read_frame(&frame, &mut self.work.1, |key, record| {
                    self.earlier.drop_bus(key.0);
                    tell(key, record);
                });
            }
        }
        if self.bytes() > IMAGE_BYTES_MAX {
            self.earlier = Image::default();
        }
    }

    pub fn bytes(&self) -> usize {
        self.image.bytes() + self.earlier.bytes()
    }

    /// Keeps the records of one stream more, since the next may end before it has brought them all.
    fn follow(&mut self, stream: (Epoch, u32)) {
        let Self { image, mut earlier, work, .. } = std::mem::take(self);
        earlier.extend(image);
        *self = Self { stream, earlier, work, next: stream.1, ..Self::default() };
    }

    /// Whether a fragment is missing that will not come, as when this host acknowledged it under an older bundle.
    pub fn is_stuck(&self, now: Instant) -> bool {
        self.waiting.range(self.next..).next().is_some_and(|(_, &(came, _))| came + RECENT <= now)
    }

    /// A lease with this epoch has begun. A higher one in a fragment is false, and would keep all true copies out.
    pub fn forget_above(&mut self, epoch: Epoch) {
        if self.stream.0 > epoch {
            self.follow(Default::default());
        }
    }

    /// Takes out all the records, for this host's own lease with this epoch.
    pub fn take_records(&mut self, epoch: Epoch) -> BTreeMap<RecordKey, Vec<u8>> {
        self.follow((epoch, 0));
        std::mem::take(&mut self.earlier).into_records().collect()
    }

    pub fn forget_old(&mut self, now: Instant) {
        let surplus = self.recent.len().saturating_sub(FRAGMENTS_MAX);
        self.recent.drain(..self.recent.partition_point(|&(came, _)| came + RECENT <= now).max(surplus));
    }

    /// Takes out the fragments that have come lately.
    pub fn take_recent(&mut self) -> impl Iterator<Item = Fragment> + use<> {
        std::mem::take(&mut self.recent).into_iter().map(|(_, fragment)| fragment)
    }
}
