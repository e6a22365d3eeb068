//! A standby's end of a shard's stream of copies, which puts the fragments in order.

use super::image::{AT_ONCE, IMAGE_BYTES_MAX, Image, has_flag};
use super::log::Log;
use super::{FRAGMENT_BYTES, Fragment, RecordKey};
use feederwide_model::{Epoch, HostId, Instant};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// By this age a fragment has reached every standby, if its sender had time to repeat it.
pub(crate) const RECENT: Duration = Duration::from_secs(10);

/// The most fragments that wait for an earlier one, and likewise that are kept for the other standbys.
const FRAGMENTS_MAX: usize = 8192;

/// The most bytes of records that a standby handles for one holder in a second.
pub(super) const WORK_BYTES_MAX: usize = 32 << 20;

/// The bytes that a standby keeps for one shard, whose holder may be compromised.
#[derive(Clone, Copy, Debug)]
pub struct CopyRoom {
    at_once: usize,
    log: usize,
}

impl CopyRoom {
    /// So many for the records that are stored `at_once`, and so many for all frames. Neither gets more than 64 MB.
    pub fn new(at_once: usize, log: usize) -> Self {
        Self { at_once: at_once.min(IMAGE_BYTES_MAX), log: log.min(IMAGE_BYTES_MAX) }
    }
}

impl Default for CopyRoom {
    fn default() -> Self {
        Self::new(usize::MAX, usize::MAX)
    }
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Inbox {
    pub room: CopyRoom,
    /// The epoch and the beginning of the stream that it follows.
    stream: (Epoch, u32),
    log: Log,
    /// The records that are stored at once.
    at_once: Image,
    /// The end of the present second, and the bytes that may still be handled in it.
    budget: (Instant, usize),
    /// The number of the first fragment that is missing.
    next: u32,
    /// The fragments of the frame that is not whole yet, and any later ones, each with when it came.
    waiting: BTreeMap<u32, (Instant, Fragment)>,
    /// Oldest first.
    recent: VecDeque<(Instant, Fragment)>,
}

/// How much of a stream has been relayed.
#[derive(Clone, Debug, Default)]
pub(crate) struct Bookmark {
    stream: (Epoch, u32),
    frames: usize,
    next: u32,
}

impl Inbox {
    /// Tells of each record to be stored at once, in the frames that this fragment completes.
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
        if self.budget.0 <= now {
            self.budget = (now + Duration::from_secs(1), WORK_BYTES_MAX);
        }
        // Half is left for the frame that has been begun. Later ones wait for the next fragment, or count as stuck.
        while self.budget.1 > WORK_BYTES_MAX / 2
            && let Some((_, Fragment { ends_frame, .. })) = self.waiting.get(&self.next)
            && let Some(next) = self.next.checked_add(1)
        {
            self.next = next;
            if *ends_frame {
                let later = self.waiting.split_off(&next);
                let parts = std::mem::replace(&mut self.waiting, later).into_values();
                let frame = Vec::from_iter(parts.flat_map(|(_, part)| part.bytes));
                let is_false = has_flag(&frame, AT_ONCE)
                    && self
                        .at_once
                        .read_frame(&frame, self.room.at_once, &mut self.budget.1, &mut tell)
                        .is_none();
                if !is_false {
                    self.log.push(frame, self.room.log);
                }
            }
        }
    }

    fn follow(&mut self, stream: (Epoch, u32)) {
        let Self { mut log, budget, room, .. } = std::mem::take(self);
        log.begin_stream();
        *self = Self { stream, log, budget, room, next: stream.1, ..Self::default() };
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
        std::mem::take(&mut self.log).read(self.room.log).into_records().collect()
    }

    /// About so many of the fragments after a `bookmark`, as their holder has sent them. Moves that on.
    pub fn fragments_after(&self, shard: HostId, bookmark: &mut Bookmark, count: usize) -> Vec<Fragment> {
        if bookmark.stream != self.stream {
            *bookmark = Bookmark { stream: self.stream, frames: 0, next: self.stream.1 };
        }
        let mut fragments = Vec::new();
        while fragments.len() < count
            && let Some(frame) = self.log.frame(bookmark.frames)
        {
            let parts = Fragment::cut(shard, self.stream, bookmark.next, frame);
            (bookmark.frames, bookmark.next) =
                (bookmark.frames + 1, bookmark.next.saturating_add(parts.len() as u32));
            fragments.extend(parts);
        }
        fragments
    }

    pub fn forget_old(&mut self, now: Instant) {
        let surplus = self.recent.len().saturating_sub(FRAGMENTS_MAX);
        self.recent.drain(..self.recent.partition_point(|&(came, _)| came + RECENT <= now).max(surplus));
    }

    pub fn has_recent(&self) -> bool {
        !self.recent.is_empty()
    }

    /// Takes out the fragments that have come lately.
    pub fn take_recent(&mut self) -> impl Iterator<Item = Fragment> + use<> {
        std::mem::take(&mut self.recent).into_iter().map(|(_, fragment)| fragment)
    }
}
