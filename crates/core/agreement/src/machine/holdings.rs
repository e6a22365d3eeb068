//! Which orders a bus's devices can still be following.
//!
//! A device holds only what its bus has voted for in some commit. So it is enough to know every commit since the last release,
//! with none missing. An old disk looks like a current one, so each link of that chain needs evidence:
//!
//! | link | evidence |
//! | --- | --- |
//! | no commit came after the newest on record | the same as would let the bus apply that one |
//! | none came between that and the one before | the bus had caught up as it heard of the newer, or one of its votes [says so](crate::Vote::follows) |
//! | none came before the first | the client's word that a session is [the fleet's first](Agreement::hear_that_session_is_first) |
//!
//! A vote is saved, and copied to the standbys, before it leaves. So whoever can find the vote of a commit also finds what its
//! predecessor knew then, even if that died before the commit came.
//!
//! A tree that has lost every disk looks like a new one but for that word, and a client counts from 1 again if it has lost its own. What rests on the word is only
//! *presumed*. It narrows ranges, and spares the wait for [a holdover](Agreement::precedes_first_session), but no release and no timer.

use super::Agreement;
use super::rewiring::Rewired;
use crate::{Payload, Stance};
use feederwide_model::SessionId;

/// A bus keeps the orders of this many commits that it has not released. Only takeovers in a row add to them.
const MOST_UNRELEASED: usize = 4;

impl<P: Payload> Agreement<P> {
    /// The client says that no session came before the current one.
    pub fn hear_that_session_is_first(&mut self) {
        self.dirty |= std::mem::replace(&mut self.first, self.session) != self.session;
    }

    /// Whether the bus has been up since before the fleet's first session, so that no former incarnation can have given an order.
    pub fn precedes_first_session(&self) -> bool {
        let has_no_past = self.recovery.watermark().is_some_and(|own| own.voted() == SessionId(0));
        self.has_dated_first && has_no_past && self.recovery.recalls(self.first)
    }

    /// All the orders that the devices can still be following, if the bus can tell.
    ///
    /// That takes no account of a commit of the open session that it has not heard of. No vote that it casts now is part of one.
    pub fn may_hold(&self) -> Option<Vec<&P::Setpoints>> {
        self.unreleased(self.commit_record.earlier.as_deref()).filter(|_| self.has_newest_orders())
    }

    /// The same if its tree had no life before the client's first session.
    pub fn presumably_holds(&self) -> Option<Vec<&P::Setpoints>> {
        let is_current = match self.outcomes.commit {
            Some(_) => self.has_newest_orders(),
            None => self.last_commit_for_sure().is_some(),
        };
        self.unreleased_in_new_tree().filter(|_| is_current)
    }

    /// The newest commit, or 0 in a tree that seems new, if no other with a vote of this bus can come before the open session's.
    pub(super) fn last_commit_for_sure(&self) -> Option<SessionId> {
        let (last, watermark) = (self.outcomes.committed(), self.recovery.watermark()?);
        let voted = watermark.voted().max(self.votes.session());
        let before_open = SessionId(self.session.0.saturating_sub(1));
        let has_no_gap = || self.known_outcomes().commit_is_newest_up_to(voted.min(before_open));
        let is_sure = self.has_vote_that_follows(self.session)
            || match self.outcomes.commit {
                Some(_) => has_no_gap() && self.has_newest_orders(),
                None => self.session == self.first || (self.has_dated_first && has_no_gap()),
            };
        is_sure.then_some(last)
    }

    /// Just before the commit of `session` takes the place of the last. What this notes is saved with that commit.
    pub(super) fn keep_unreleased(&mut self, session: SessionId) {
        let is_next = self.has_vote_that_follows(session)
            || (session == self.session
                && (self.has_newest_orders() || self.last_commit_for_sure().is_some()));
        let kept = |orders: Option<Vec<&P::Setpoints>>| {
            let few = orders.filter(|orders| is_next && orders.len() <= MOST_UNRELEASED);
            few.map(|orders| orders.into_iter().cloned().collect())
        };
        let earlier = kept(self.unreleased(self.commit_record.earlier.as_deref()));
        self.commit_record.presumed = kept(self.unreleased_in_new_tree().filter(|_| earlier.is_none()));
        self.commit_record.earlier = earlier;
    }

    /// Whether a vote in `session` says that the newest commit on record was the last before it.
    fn has_vote_that_follows(&self, session: SessionId) -> bool {
        let last = Some(self.outcomes.committed());
        self.votes.session() == session && self.votes.iter().any(|vote| vote.follows == last)
    }

    /// Whether the bus has its vote in the newest commit, and no incarnation can have given later orders.
    fn has_newest_orders(&self) -> bool {
        let mut known = self.known_outcomes();
        if known.closed.0.saturating_add(1) == self.session.0 {
            known.closed = self.session;
        }
        self.is_newest(&known) && self.rewired() == Rewired::No
    }

    /// The orders of the newest commit on record, and until the bus has released for that, those `earlier` too.
    fn unreleased<'a>(&'a self, earlier: Option<&'a [P::Setpoints]>) -> Option<Vec<&'a P::Setpoints>> {
        let newest = self.applicable_vote()?;
        let earlier = if self.switch.released() == newest.session { &[] } else { earlier? };
        let all = earlier.iter().chain([&newest.setpoints]);
        Some(all.filter(|&orders| P::stance(orders) == Stance::Active).collect())
    }

    fn unreleased_in_new_tree(&self) -> Option<Vec<&P::Setpoints>> {
        match self.outcomes.commit {
            Some(_) => self.unreleased(self.commit_record.presumed.as_deref()),
            None => Some(Vec::new()),
        }
    }
}
