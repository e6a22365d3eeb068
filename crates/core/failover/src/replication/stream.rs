//! The holder's end of a shard's stream of copies.

use super::image::{AT_ONCE, Copied, Image, KEY_BYTES, SUPERSEDES};
use super::{FRAGMENT_BYTES, Fragment, RecordKey};
use feederwide_model::{Epoch, HostId, Instant};
use std::collections::BTreeMap;
use std::time::Duration;

/// A stream with so many bytes of records rests for a second between two beginnings, and a longer one for up to two.
const REPEATED_BYTES_PER_S: usize = 1 << 16;

#[derive(Clone, Debug)]
pub(crate) struct Stream {
    shard: HostId,
    epoch: Epoch,
    image: Image,
    /// Oldest first, since a record may be like the one before.
    pending: Vec<(RecordKey, Copied)>,
    due: Instant,
    /// The number of the fragment with which it last began anew, and when; `None` if it is about to.
    beginning: Option<(u32, Instant)>,
    fragments: u32,
    /// How many there were when it had last brought every record.
    whole_after: u32,
    /// Each with how many there were after its last record, unless that is pending.
    slots_at_once: BTreeMap<u32, Option<u32>>,
    /// The bytes of the records that a standby would have to read in a takeover.
    logged_bytes: usize,
}

impl Stream {
    pub fn new(shard: HostId, epoch: Epoch) -> Self {
        let (image, pending, slots_at_once) = Default::default();
        Self {
            shard,
            epoch,
            image,
            pending,
            due: Instant::NEVER,
            beginning: None,
            fragments: 0,
            whole_after: 0,
            slots_at_once,
            logged_bytes: 0,
        }
    }

    /// Takes a record, which is to leave `by` then.
    pub fn push(&mut self, key: RecordKey, copied: Copied, by: Instant) {
        self.slots_at_once.extend(copied.is_stored_at_once.then_some((key.1, None)));
        self.pending.push((key, copied));
        self.due = self.due.min(by);
    }

    /// Has every record sent again, for a host that may have none of them, unless that was done `within` this time.
    pub fn begin_anew(&mut self, within: Duration, now: Instant) {
        if let Some((_, at)) = self.beginning.take_if(|(_, at)| *at + within <= now) {
            // A faulty host can ask with each message, and the work grows with the shard.
            let rest = Duration::from_secs((self.image.bytes() / REPEATED_BYTES_PER_S).min(2) as u64);
            self.due = self.due.min(now.max(at + rest));
        }
    }

    /// When the next fragments are to be taken, which is never if there are none.
    pub fn due(&self) -> Instant {
        self.due
    }

    /// How many fragments hold all the records so far. Any that are pending count as one.
    pub fn end(&self) -> u32 {
        self.fragments + u32::from(!self.pending.is_empty())
    }

    /// How many hold those of a `slot` that is stored at once.
    pub fn end_of(&self, slot: u32) -> u32 {
        self.slots_at_once.get(&slot).map_or(0, |end| end.unwrap_or(self.end()))
    }

    /// How many a host needs in order to have the records of the first `fragments`, unless some have yet to be taken.
    pub fn needed_for(&self, fragments: u32) -> Option<u32> {
        let is_about_to_begin = self.is_beginning() && self.due < Instant::NEVER;
        let are_taken = fragments <= self.fragments || self.pending.is_empty();
        (are_taken && !is_about_to_begin).then(|| fragments.max(self.whole_after))
    }

    pub fn is_beginning(&self) -> bool {
        self.beginning.is_none()
    }

    /// A host that has yet to acknowledge more fragments than this is better served by beginning anew.
    pub fn backlog_max(&self) -> usize {
        1024 + 2 * self.image.bytes() / FRAGMENT_BYTES
    }

    /// Beginning anew costs about a session's copies, so it is done seldom, unless a takeover would have too much to read.
    fn is_long(&self) -> bool {
        let bytes = self.image.bytes();
        self.logged_bytes > (48 * bytes).min(8 * bytes + (16 << 20))
    }

    pub fn take_fragments(&mut self, now: Instant) -> Vec<Fragment> {
        let (mut changes, is_long) = (Vec::new(), self.is_long());
        if is_long {
            (self.beginning, self.logged_bytes) = (None, 0);
        }
        if self.is_beginning() {
            let whole = |(key, bytes): (RecordKey, _)| {
                (
                    key,
                    Copied {
                        bytes,
                        like: if self.slots_at_once.contains_key(&key.1) { key.1 } else { 0 },
                        ..Copied::default()
                    },
                )
            };
            changes.extend(std::mem::take(&mut self.image).into_records().map(whole));
        }
        changes.extend(std::mem::take(&mut self.pending));
        // The sort is stable, so each bus's records keep their order.
        changes.sort_by_key(|&((bus, _), _)| bus);
        let is_newest = Vec::from_iter(changes.iter().enumerate().map(|(at, (key, _))| {
            changes[at + 1..].iter().take_while(|(later, _)| later.0 == key.0).all(|(later, _)| later != key)
        }));
        let changes = changes.into_iter().zip(is_newest).filter_map(|(change, is)| is.then_some(change));
        let (at_once, others): (Vec<_>, Vec<_>) =
            changes.partition(|((_, slot), _)| self.slots_at_once.contains_key(slot));
        let mut frames = Vec::new();
        for (changes, flags) in [(others, 0), (at_once, AT_ONCE)] {
            self.logged_bytes +=
                changes.iter().map(|(_, copied)| copied.bytes.len() + KEY_BYTES).sum::<usize>();
            let mut changes = changes.into_iter();
            frames.extend(std::iter::from_fn(|| Some((self.image.write_frame(&mut changes)?, flags))));
        }
        if let Some((_, flags)) = frames.last_mut().filter(|_| is_long) {
            *flags |= SUPERSEDES;
        }
        let is_beginning = self.is_beginning();
        let (beginning, _) = *self.beginning.get_or_insert((self.fragments, now));
        let (shard, epoch, mut fragments) = (self.shard, self.epoch, Vec::new());
        for (mut frame, flags) in frames {
            *frame.last_mut().expect("a frame ends with its flags") |= flags;
            let parts = Fragment::cut(shard, (epoch, beginning), self.fragments, &frame);
            self.fragments += parts.len() as u32;
            fragments.extend(parts);
        }
        if is_beginning {
            self.whole_after = self.fragments;
        }
        self.slots_at_once.values_mut().for_each(|end| _ = end.get_or_insert(self.fragments));
        self.due = Instant::NEVER;
        fragments
    }
}
