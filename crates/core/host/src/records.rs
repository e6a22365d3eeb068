//! What a host's disk holds for one bus's controller. It is kept in memory too, so a start never has to read the disk.

use crate::Record;
use feederwide_controller::{Slot, Ticket};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Beyond this many pending writes, one that nobody waits for is forgotten as soon as a newer one replaces it.
const PENDING_MAX: usize = 512;

pub(crate) struct Records {
    durable: BTreeMap<Slot, Record>,
    /// Oldest first.
    pending: VecDeque<PendingWrite>,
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
        Self { durable, pending: VecDeque::new() }
    }

    pub fn durable(&self) -> &BTreeMap<Slot, Record> {
        &self.durable
    }

    /// Those that have been written to.
    pub fn slots(&self) -> BTreeSet<Slot> {
        self.durable.keys().copied().chain(self.pending.iter().map(|write| write.slot)).collect()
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
        self.pending.push_back(write);
    }

    /// The host's writes up to this number are durable. Tells `saved` of their tickets.
    pub fn on_synced(&mut self, writes: u64, mut saved: impl FnMut(Ticket)) {
        while let Some(write) = self.pending.pop_front_if(|write| write.number <= writes) {
            self.durable.insert(write.slot, write.record);
            if let Some(ticket) = write.ticket {
                saved(ticket);
            }
        }
    }

    /// The controller has stopped, and its tickets mean nothing to the next.
    pub fn drop_tickets(&mut self) {
        self.pending.iter_mut().for_each(|write| write.ticket = None);
    }
}
