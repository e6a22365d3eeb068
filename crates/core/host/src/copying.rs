//! Which of its records a holder copies to its standbys, and when.
//!
//! A commit names one vote of each bus, and reaches a shard through a vote that has left it, or that is the centre's. So a
//! takeover needs just those votes and the ones that they stand on, and they are sent before such a vote is. Any other
//! vote can never be committed once its host is gone. It also needs the commit records, and what is known of the devices.

use crate::shard::Guard;
use crate::{Host, Tap};
use feederwide_controller::{CopiedVote, InnerLinks, Records, Slot, StandbyCopy, VoteId};
use feederwide_failover::Copied;
use feederwide_model::timings::HOST_HEARTBEAT;
use feederwide_model::{Instant, SessionId};

/// The votes of one bus that its standbys have been sent.
#[derive(Default)]
pub(crate) struct CopiedVotes {
    session: SessionId,
    /// With their slots, in the order of their copies.
    votes: Vec<(VoteId, u32)>,
}

impl CopiedVotes {
    fn has(&self, session: SessionId, id: VoteId) -> bool {
        self.session == session && self.votes.iter().any(|&(copied, _)| copied == id)
    }
}

/// Nothing else knows what these hold, so they must outlast a standby's restart.
pub(crate) fn is_stored_at_once(slot: Slot) -> bool {
    matches!(slot, Slot::Devices | Slot::Orders)
}

impl<T: Tap> Host<T> {
    /// Has a record copied to the shard's other candidates, if a takeover could need it. A decision, or a record of a bus on
    /// the shard's border, leaves with the next step, and so before any other host hears of it.
    ///
    /// Returns how many records that takes, since a vote goes with those that it stands on.
    pub(crate) fn copy(&mut self, place: usize, slot: Slot, record: &[u8], now: Instant) -> usize {
        let bus = &self.buses[place];
        let Some(running) = bus.running.as_ref().filter(|_| self.shards[bus.shard].guard == Guard::Standbys)
        else {
            return 0;
        };
        let (shard, site) = (bus.shard, &bus.config.site);
        let is_border = !site.neighbours.iter().all(|&other| self.is_in_shard(other, shard));
        // One that has not caught up may be the centre without knowing it.
        let is_urgent =
            slot.is_of_agreement() && (is_border || running.controller.is_centre() || !running.is_caught_up);
        let is_vote = matches!(slot, Slot::Vote(_));
        if (is_vote && !is_urgent) || (slot == Slot::Iterate && !self.copies_iterates()) {
            return 0;
        }
        let Some(copy) = Records::of_bus(site.bus).for_standby(slot, record) else { return 0 };
        let stays = |vote: &CopiedVote| vote.inward.is_some_and(|inward| self.is_in_shard(inward, shard));
        if is_vote && copy.vote.as_ref().is_some_and(stays) {
            return 0;
        }
        let by = if is_urgent || is_stored_at_once(slot) { now } else { now + HOST_HEARTBEAT };
        self.review_due = self.review_due.min(by);
        let (mut copies, mut count) = (vec![(place, slot, copy)], 0);
        while let Some((place, slot, copy)) = copies.pop() {
            if let Some(vote) = copy.vote.as_ref().filter(|_| is_vote) {
                let used = vote.used.iter().filter(|&&(outer, _)| self.is_in_shard(outer, shard));
                copies.extend(
                    used.filter_map(|&(outer, id)| self.uncopied(self.place_of(outer)?, vote.session, id)),
                );
            }
            self.send_copy(place, slot, copy, by);
            count += 1;
        }
        count
    }

    /// Sweeps soon find an iterate again. Over slow links that could take the rest of the session.
    pub(crate) fn copies_iterates(&self) -> bool {
        self.settings.inner_links == InnerLinks::Datagrams
    }

    /// The copy of this vote of the bus at `place`, unless the standbys have it.
    fn uncopied(&self, place: usize, session: SessionId, id: VoteId) -> Option<(usize, Slot, StandbyCopy)> {
        let bus = Some(&self.buses[place]).filter(|bus| !bus.records.copied.has(session, id))?;
        let records = Records::of_bus(bus.config.site.bus);

        // Decoding a record takes as long as casting the vote, so the controller is asked first.
        if let Some(vote) =
            bus.running.as_ref().and_then(|running| running.controller.inner_vote(session, id))
        {
            let slot = Slot::numbered(vote.slot)?;
            let bytes = records.without_checksum(slot, bus.records.newest(slot)?)?;
            return Some((place, slot, StandbyCopy { bytes, vote: Some(vote) }));
        }
        let known = bus.running.as_ref().and_then(|running| running.controller.slot_of_vote(session, id));
        let slot = known.or_else(|| bus.records.slot_of_vote(&records, session, id))?;
        Some((place, slot, records.for_standby(slot, bus.records.newest(slot)?)?))
    }

    fn send_copy(&mut self, place: usize, slot: Slot, StandbyCopy { bytes, vote }: StandbyCopy, by: Instant) {
        let bus = &mut self.buses[place];
        let (home, number, copied) = (bus.config.home, bus.config.site.bus, &mut bus.records.copied);
        if matches!(slot, Slot::Vote(_)) && vote.is_none() {
            return self.failover.copy(home, (number, slot.number()), Copied::default(), by);
        }
        let (mut like, mut outdated) = (vote.as_ref().map_or(slot.number(), |vote| vote.slot), Vec::new());
        if let Some(vote) = vote.filter(|_| slot != Slot::Commit) {
            if vote.session < copied.session {
                return;
            }
            like = copied.votes.last().map_or(like, |&(_, last)| last);
            if std::mem::replace(&mut copied.session, vote.session) != vote.session {
                outdated = std::mem::take(&mut copied.votes);
            }
            copied.votes.push((vote.id, vote.slot));
        }
        self.failover.copy(
            home,
            (number, slot.number()),
            Copied { bytes, like, is_stored_at_once: is_stored_at_once(slot) },
            by,
        );
        for (_, other) in outdated.into_iter().filter(|&(_, other)| other != slot.number()) {
            self.failover.copy(home, (number, other), Copied::default(), by);
        }
    }
}
