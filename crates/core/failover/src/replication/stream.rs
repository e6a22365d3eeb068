//! The holder's end of a shard's stream of copies.

use super::image::{Copied, Image};
use super::{FRAGMENT_BYTES, Fragment, RecordKey};
use feederwide_model::{Epoch, HostId, Instant};
use std::time::Duration;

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
}

impl Stream {
    pub fn new(shard: HostId, epoch: Epoch) -> Self {
        let (image, pending) = Default::default();
        Self { shard, epoch, image, pending, due: Instant::NEVER, beginning: None, fragments: 0 }
    }

    /// Takes a record, which is to leave `by` then.
    pub fn push(&mut self, key: RecordKey, copied: Copied, by: Instant) {
        self.pending.push((key, copied));
        self.due = self.due.min(by);
    }

    /// Has every record sent again, for a host that may have none of them, unless that was done `within` this time.
    pub fn begin_anew(&mut self, within: Duration, now: Instant) {
        if self.beginning.take_if(|(_, at)| *at + within <= now).is_some() {
            self.due = now;
        }
    }

    /// When the next fragments are to be taken, which is never if there are none.
    pub fn due(&self) -> Instant {
        self.due
    }

    pub fn is_beginning(&self) -> bool {
        self.beginning.is_none()
    }

    /// A host that has yet to acknowledge more fragments than this is better served by beginning anew.
    pub fn backlog_max(&self) -> usize {
        1024 + 2 * self.image.bytes() / FRAGMENT_BYTES
    }

    pub fn take_fragments(&mut self, now: Instant) -> Vec<Fragment> {
        let mut changes = Vec::new();
        if self.is_beginning() {
            let whole = |(key, bytes): (RecordKey, _)| (key, Copied { bytes, like: 0 });
            changes.extend(std::mem::take(&mut self.image).into_records().map(whole));
        }
        changes.extend(std::mem::take(&mut self.pending));
        // The sort is stable, so each bus's records keep their order.
        changes.sort_by_key(|&((bus, _), _)| bus);
        let is_newest = Vec::from_iter(changes.iter().enumerate().map(|(at, (key, _))| {
            changes[at + 1..].iter().take_while(|(later, _)| later.0 == key.0).all(|(later, _)| later != key)
        }));
        let mut changes = changes.into_iter().zip(is_newest).filter_map(|(change, is)| is.then_some(change));
        let (beginning, _) = *self.beginning.get_or_insert((self.fragments, now));
        let (shard, epoch, mut fragments) = (self.shard, self.epoch, Vec::new());
        while let Some(frame) = self.image.write_frame(&mut changes) {
            let mut parts = frame.chunks(FRAGMENT_BYTES).peekable();
            while let Some(part) = parts.next() {
                let (number, ends_frame) = (self.fragments, parts.peek().is_none());
                fragments.push(Fragment { shard, epoch, beginning, number, ends_frame, bytes: part.into() });
                self.fragments += 1;
            }
        }
        self.due = Instant::NEVER;
        fragments
    }
}
