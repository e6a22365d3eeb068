//! What a host's disk holds for one bus's controller. It is kept in memory too, so a start never has to read the disk.

use crate::Record;
use crate::copying::CopiedVotes;
use feederwide_controller::{Slot, Ticket, VoteId};
use feederwide_model::SessionId;
use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Beyond this many pending writes, one that nobody waits for is forgotten as soon as a newer one replaces it.
const PENDING_MAX: usize = 512;

pub(crate) struct Records {
    durable: BTreeMap<Slot, Record>,
    /// Oldest first.
    pending: VecDeque<PendingWrite>,
    /// The slot of each vote, once a copy has had to be looked for without the controller's help.
    votes: OnceCell<BTreeMap<(SessionId, VoteId), Slot>>,
    /// The highest slot that the disk may have a vote in.
    highest_vote: u8,
    pub copied: CopiedVotes,
}

pub(crate) struct PendingWrite {
    /// Among all of the host's writes.
    pub number: u64,
    pub slot: Slot,
    pub record: Record,
    /// To be handed back to the running controller, if that asked for it.
    pub ticket: Option<Ticket>,
}

impl Records {
    pub fn new(durable: BTreeMap<Slot, Record>) -> Self {
        let highest_vote =
            durable.keys().filter_map(|slot| u8::try_from(slot.number()).ok()).max().unwrap_or(0);
        Self {
            durable,
            pending: VecDeque::new(),
            votes: OnceCell::new(),
            highest_vote,
            copied: CopiedVotes::default(),
        }
    }

    /// What a slot will hold once all writes are durable.
    pub fn newest(&self, slot: Slot) -> Option<&Record> {
        self.pending
            .iter()
            .rfind(|write| write.slot == slot)
            .map(|write| &write.record)
            .or(self.durable.get(&slot))
    }

    pub fn slot_of_vote(
        &self,
        reader: &feederwide_controller::Records,
        session: SessionId,
        id: VoteId,
    ) -> Option<Slot> {
        let read = |slot| {
            let vote = reader.for_standby(slot, self.newest(slot)?)?.vote?;
            Some(((vote.session, vote.id), slot))
        };
        let votes =
            self.votes.get_or_init(|| (1..=self.highest_vote).map(Slot::Vote).filter_map(read).collect());
        votes.get(&(session, id)).copied()
    }

    /// Takes a record that another host has saved.
    pub fn adopt(&mut self, slot: Slot, record: Record) {
        self.durable.insert(slot, record);
    }

    pub fn durable(&self) -> &BTreeMap<Slot, Record> {
        &self.durable
    }

    /// Those that have been written to.
    pub fn slots(&self) -> BTreeSet<Slot> {
        self.durable
            .keys()
            .copied()
            .chain((1..=self.highest_vote).map(Slot::Vote))
            .chain(self.pending.iter().map(|write| write.slot))
            .collect()
    }

    pub fn has_pending(&self) -> bool {
        !self.pending.is_empty()
    }

    /// Whether a vote or an outcome is among them. An iterate can be computed again.
    pub fn has_pending_agreement(&self) -> bool {
        self.pending.iter().any(|write| write.slot.is_of_agreement())
    }

    pub fn push(&mut self, write: PendingWrite) {
        if self.pending.len() >= PENDING_MAX {
            self.pending.retain(|older| older.slot != write.slot || older.ticket.is_some());
        }
        if let Slot::Vote(number) = write.slot {
            (self.votes, self.highest_vote) = (OnceCell::new(), self.highest_vote.max(number));
        }
        self.pending.push_back(write);
    }

    /// The host's writes up to this number are durable. Tells `saved` of their tickets.
    pub fn on_synced(&mut self, writes: u64, mut saved: impl FnMut(Ticket)) {
        while let Some(write) = self.pending.pop_front_if(|write| write.number <= writes) {
            // A session's first vote outdates all others, which a controller would not read.
            if write.slot == Slot::Vote(1) && write.ticket.is_some() {
                self.durable.retain(|slot, _| !matches!(slot, Slot::Vote(_)));
            }
            self.durable.insert(write.slot, write.record);
            if let Some(ticket) = write.ticket {
                saved(ticket);
            }
        }
        if self.pending.is_empty() {
            self.pending = VecDeque::new();
        }
    }

    /// The controller has stopped, and its tickets mean nothing to the next.
    pub fn drop_tickets(&mut self) {
        self.copied = CopiedVotes::default();
        self.pending.iter_mut().for_each(|write| write.ticket = None);
    }
}
