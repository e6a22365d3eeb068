//! What a host leaves with each other member of its groups, so that it outlasts the loss of its disk.
//!
//! A *deposit* is a set of pieces that only their owner can read or make. The keeper saves them, returns them to each new
//! process of the owner, and grants that process no lease before it has them. So a host that holds a lease has its deposit back.
//!
//! The owner adds the pieces that are new, and only then has those dropped that it knows and no longer needs. The keeper
//! thus has a whole deposit at every moment, and an owner that has forgotten everything cannot erase it.

use crate::replication::{Fragment, Outbox};
use feederwide_link::TAG_BYTES;
use feederwide_model::{HostId, Instant};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// A deposit has at most so many pieces. Its keeper has room for an old and a new one.
const DEPOSIT_PIECES_MAX: usize = 1024;

// A fragment names one of these in place of a shard. A release without deposits passes over it.
const KEEP: HostId = HostId(u32::MAX);
const DROP: HostId = HostId(u32::MAX - 1);
const RETURNED: HostId = HostId(u32::MAX - 2);

/// A piece is known by the tag that ends it.
type Tag = [u8; TAG_BYTES];

pub(crate) type Pieces = BTreeMap<Tag, Vec<u8>>;

pub(crate) fn by_tag(pieces: impl IntoIterator<Item = Vec<u8>>) -> Pieces {
    pieces.into_iter().filter_map(|piece| Some((*piece.last_chunk()?, piece))).collect()
}

/// The last few processes of a host for which something holds. Two copies of a host take turns.
#[derive(Clone, Debug, Default)]
pub(crate) struct Processes(VecDeque<u64>);

impl Processes {
    pub fn has(&self, nonce: u64) -> bool {
        self.0.contains(&nonce)
    }

    pub fn add(&mut self, nonce: u64) {
        if !self.has(nonce) {
            self.0.truncate(3);
            self.0.push_front(nonce);
        }
    }
}

/// The deposits between this host and one other, both ways.
#[derive(Clone, Debug, Default)]
pub(crate) struct Deposits {
    /// The other host's.
    pub kept: Pieces,
    pub is_unsaved: bool,
    is_return_queued: bool,
    returned_to: Processes,
    /// The own pieces that the other host has, or is being sent.
    left: BTreeSet<Tag>,
    /// Whether those are just this host's deposit.
    pub is_up_to_date: bool,
    /// Those that have come back, and that this host has yet to read.
    pub returned: Vec<Vec<u8>>,
}

impl Deposits {
    /// The other host has restarted or has been out of touch, and all that was queued for it is gone.
    pub fn begin_anew(&mut self) {
        self.left.clear();
        (self.is_return_queued, self.is_up_to_date) = (false, false);
    }

    /// Whether this process of the other host has had its deposit back.
    pub fn is_returned_to(&self, nonce: u64) -> bool {
        self.returned_to.has(nonce)
    }

    /// After the acknowledgements of a process. One that `takes_none` is of a release without deposits.
    pub fn note_return(&mut self, nonce: u64, outbox: &Outbox, takes_none: bool) {
        if self.kept.is_empty() || takes_none || (self.is_return_queued && outbox.backlog(RETURNED) == 0) {
            self.returned_to.add(nonce);
        }
    }

    /// Takes a fragment, or hands it back if it is of a shard.
    pub fn take(&mut self, fragment: Fragment) -> Option<Fragment> {
        let tag = fragment.bytes.last_chunk().copied();
        match fragment.shard {
            KEEP if self.kept.len() < 2 * DEPOSIT_PIECES_MAX => {
                self.is_unsaved |= self.kept.insert(tag?, fragment.bytes).is_none()
            }
            DROP => self.is_unsaved |= self.kept.remove(&tag?).is_some(),
            RETURNED if self.left.len() < 3 * DEPOSIT_PIECES_MAX => {
                self.is_up_to_date &= !self.left.insert(tag?);
                self.returned.push(fragment.bytes);
            }
            _ => return Some(fragment),
        }
        None
    }

    /// What is to be queued now, given this host's `own` deposit. Each step waits for the last, which bounds the queue.
    pub fn next_fragments(&mut self, own: &Pieces, outbox: &Outbox) -> Vec<Fragment> {
        let mut due = Vec::new();
        if !std::mem::replace(&mut self.is_return_queued, true) {
            due.extend(self.kept.values().map(|piece| (RETURNED, piece.clone())));
        }
        if !self.is_up_to_date && self.returned.is_empty() && outbox.backlog(KEEP) + outbox.backlog(DROP) == 0
        {
            let new = Vec::from_iter(own.iter().filter(|&(&tag, _)| self.left.insert(tag)));
            self.is_up_to_date = new.is_empty();
            due.extend(new.into_iter().map(|(_, piece)| (KEEP, piece.clone())));
            if self.is_up_to_date {
                due.extend(
                    self.left.extract_if(.., |tag| !own.contains_key(tag)).map(|tag| (DROP, tag.into())),
                );
            }
        }
        due.into_iter().filter_map(|(kind, bytes)| Fragment::note(kind, bytes)).collect()
    }
}

impl crate::Failover {
    /// Replaces this host's deposit. Each piece is [sealed](feederwide_link::Key::seal), and has up to 768 bytes.
    pub fn set_deposit(&mut self, pieces: impl IntoIterator<Item = Vec<u8>>) {
        self.deposit = by_tag(pieces.into_iter().take(DEPOSIT_PIECES_MAX));
        self.peers.iter_mut().for_each(|peer| peer.deposits.is_up_to_date = false);
    }

    /// Whether another host has acknowledged all of it. `None` while none has, and one that is heard may yet.
    pub fn is_deposit_kept(&self, now: Instant) -> Option<bool> {
        let is_kept = self.peers.iter().any(|peer| peer.deposits.is_up_to_date);
        (is_kept || !self.peers.iter().any(|peer| peer.is_heard(now))).then_some(is_kept)
    }

    /// The pieces that have come back since the last call. Those that the deposit lacks at the next poll are dropped.
    pub fn take_returned(&mut self) -> Vec<Vec<u8>> {
        self.peers.iter_mut().flat_map(|peer| std::mem::take(&mut peer.deposits.returned)).collect()
    }

    /// The pieces that it keeps for each other host, if those have changed since the last call.
    pub fn take_unsaved_deposits(&mut self) -> Option<BTreeMap<HostId, Vec<Vec<u8>>>> {
        self.peers.iter().any(|peer| peer.deposits.is_unsaved).then(|| {
            self.peers.iter_mut().for_each(|peer| peer.deposits.is_unsaved = false);
            self.peers
                .iter()
                .map(|peer| (peer.host, peer.deposits.kept.values().cloned().collect()))
                .collect()
        })
    }

    /// Takes what a former process has kept for a `host`.
    pub fn recall_deposit(&mut self, host: HostId, pieces: Vec<Vec<u8>>) {
        if let Some(peer) = self.peers.iter_mut().find(|peer| peer.host == host) {
            peer.deposits.kept = by_tag(pieces);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pieces(range: std::ops::Range<u32>) -> Pieces {
        by_tag(range.map(|number| number.to_le_bytes().repeat(8)))
    }

    fn pass(from: &mut Deposits, own: &Pieces, to: &mut Deposits) {
        from.next_fragments(own, &Outbox::default()).into_iter().for_each(|fragment| _ = to.take(fragment));
    }

    #[test]
    fn a_piece_is_dropped_only_after_it_has_been_read_and_its_successor_is_kept() {
        let (mut owner, mut keeper) =
            (Deposits::default(), Deposits { kept: pieces(0..2), ..Default::default() });
        pass(&mut owner, &Pieces::new(), &mut keeper);
        pass(&mut keeper, &Pieces::new(), &mut owner);
        pass(&mut owner, &Pieces::new(), &mut keeper);
        assert_eq!((&keeper.kept, by_tag(owner.returned.drain(..))), (&pieces(0..2), pieces(0..2)));
        for expected in [0..3, 1..3] {
            pass(&mut owner, &pieces(1..3), &mut keeper);
            assert_eq!(keeper.kept, pieces(expected));
        }
    }

    #[test]
    fn a_process_has_its_deposit_back_only_once_it_has_acknowledged_it() {
        let (mut keeper, mut outbox) =
            (Deposits { kept: pieces(0..2), ..Default::default() }, Outbox::default());
        keeper.note_return(7, &outbox, false);
        keeper.next_fragments(&Pieces::new(), &outbox).into_iter().for_each(|fragment| outbox.push(fragment));
        keeper.note_return(7, &outbox, false);
        assert!(!keeper.is_returned_to(7));
        keeper.note_return(7, &Outbox::default(), false);
        assert!(keeper.is_returned_to(7) && !keeper.is_returned_to(8));
    }

    #[test]
    fn a_host_cannot_fill_its_keeper() {
        let mut keeper = Deposits::default();
        pass(&mut Deposits::default(), &pieces(0..5000), &mut keeper);
        assert_eq!(keeper.kept.len(), 2 * DEPOSIT_PIECES_MAX);
    }
}
