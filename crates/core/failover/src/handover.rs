//! Giving a shard to a better host, which must have every record first.
//!
//! Records may change more often than they can be acknowledged, so the holder does not wait for a quiet moment:
//!
//! 1. It runs the shard until a better host has all that was copied before the handover became due.
//! 2. It stops the shard, which ends the changes, and keeps its claim until the rest has arrived too.

use crate::peer::Peer;
use crate::remark::Remark;
use crate::seat::{Running, Seat};
use feederwide_model::{HostId, Instant};
use std::time::Duration;

/// A shard goes to a better host only once that has been so for this long, lest it keep coming and going. That also
/// leaves time for a new bundle to reach the holder too.
const HANDOVER_AFTER: Duration = Duration::from_secs(10);

/// The last copies get time for one repeat and the slowest round trip.
const LONGEST_LEAVING: Duration = Duration::from_millis(7500);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum Handover {
    NotDue,
    /// It became due when the stream had so many fragments.
    Due(u32),
    /// The shard was stopped at this time.
    Leaving(Instant),
}

/// How well a candidate could run a shard. The greater is the better.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Fitness {
    pub condition: Condition,
    pub revision: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Condition {
    CannotSave,
    Drained,
    Well,
}

impl Condition {
    pub fn new(can_save: bool, is_drained: bool) -> Self {
        match (can_save, is_drained) {
            (false, _) => Self::CannotSave,
            (true, true) => Self::Drained,
            (true, false) => Self::Well,
        }
    }
}

impl Peer {
    pub fn fitness(&self, shard: HostId) -> Fitness {
        let is_drained = self.remarks().any(|remark| remark == Remark::Drained);
        Fitness {
            condition: Condition::new(self.state.has_working_disk || is_drained, is_drained),
            revision: self.state.revisions.get(&shard).copied().unwrap_or_default(),
        }
    }
}

impl Running {
    /// Whether `peer` has acknowledged the records of the stream's first `fragments`.
    pub fn has_delivered(&self, shard: HostId, fragments: u32, peer: &Peer) -> bool {
        self.stream.needed_for(fragments).is_some_and(|needed| peer.outbox.has_delivered(shard, needed))
    }

    pub fn is_leaving(&self) -> bool {
        matches!(self.handover, Handover::Leaving(_))
    }
}

impl Seat {
    /// Takes the next step that is due. Returns when to come back.
    pub fn hand_over(&mut self, peers: &[Peer], own: Fitness, now: Instant) -> Option<Instant> {
        let (running, home) = (self.running.as_ref()?, self.home());
        let better = || peers.iter().filter(|peer| self.is_better(peer, own, now));
        let awaited = match running.handover {
            Handover::NotDue => running.stream.end(),
            Handover::Due(fragments) => fragments,
            Handover::Leaving(since) => {
                let have_all = better().all(|peer| running.has_delivered(home, running.stream.end(), peer));
                if !have_all && now < since + LONGEST_LEAVING {
                    return Some(since + LONGEST_LEAVING);
                }
                self.member.release(now);
                return None;
            }
        };
        // Controllers with an old bundle or a full disk may never settle.
        let can_take = |peer: &Peer| {
            (running.is_settled || peer.fitness(home) > own) && running.has_delivered(home, awaited, peer)
        };
        let next = match better().next() {
            None => Handover::NotDue,
            Some(_) if better().any(can_take) => Handover::Leaving(now),
            Some(_) => Handover::Due(awaited),
        };
        let running = self.running.as_mut()?;
        running.handover = next;
        running.is_leaving().then(|| now + Duration::from_micros(1))
    }

    /// Whether `peer` is a better host for the shard, and is up and hears a majority.
    fn is_better(&self, peer: &Peer, own: Fitness, now: Instant) -> bool {
        let Some(up_since) = peer.up_since(now).filter(|_| self.has_candidate(peer.host)) else {
            return false;
        };
        let theirs = peer.fitness(self.home());
        let is_preferred = theirs.revision > own.revision || peer.host == self.home();
        // A host counts as up for some seconds after its death.
        let has_waited = peer.heard_at >= Some(up_since.max(self.revised_at) + HANDOVER_AFTER);
        self.unable_at.get(&peer.host).is_none_or(|&at| now >= at + HANDOVER_AFTER)
            && theirs.revision >= own.revision
            && (theirs.condition > own.condition
                || (theirs.condition == Condition::Well && is_preferred && has_waited))
    }
}
