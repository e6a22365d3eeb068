//! How a commit goes round a bus that cannot release.
//!
//! A device *lingers* if it is out of reach and may keep an older setpoint for long, as at a site that has gone dark. Its bus
//! then confirms no release, so neither that bus nor a neighbour applies the next commit. That alone keeps the second promise.
//!
//! For the first, the commit must not count on the devices of those buses. So they are *buffers*, which vote for giving no
//! orders. A bus hears from its neighbour that it must be one. But votes and that news can cross, so each vote also says
//! which [`Stance`] it has, and no vote stands on one that clashes with it. Every link lies under one such vote.
//!
//! The proof must also cover the setpoint that lingers. A successor may have an old copy of the records, so it takes
//! them to show that setpoint only on the evidence that would let it apply them.

use super::Agreement;
use super::rewiring::Rewired;
use crate::peer::Peer;
use crate::{Commit, Payload, Stance, Vote};
use feederwide_model::{Session, SessionId};

/// A bus keeps the orders of this many commits that it has not released. Only takeovers in a row add to them.
const MOST_UNRELEASED: usize = 4;

impl<P: Payload> Agreement<P> {
    /// Says whether a device of this bus lingers.
    pub fn set_lingering(&mut self, is_lingering: bool) {
        self.dirty |= std::mem::replace(&mut self.is_lingering, is_lingering) != is_lingering;
    }

    /// Whether a device lingers here or at a neighbour, so that this bus must vote for giving no orders.
    pub fn is_buffer(&self) -> bool {
        let lingers = |peer: &Peer<P>| {
            peer.is_lingering || (peer.offered_vote.is_some() && peer.stance == Stance::Lingering)
        };
        self.is_lingering || self.peers.iter().any(lingers)
    }

    /// Whether a vote for these `setpoints` can stand on the outer neighbours' votes.
    pub(super) fn fits_outer_votes(&self, setpoints: &P::Setpoints) -> bool {
        let own = P::stance(setpoints);
        self.outer_peers().all(|peer| !own.clashes_with(peer.stance))
    }

    /// All the orders that the devices can still be following, if the bus can tell.
    ///
    /// That takes no account of a commit of the open session that it has not heard of. No vote that it casts now is part of one.
    pub fn may_hold(&self) -> Option<impl Iterator<Item = &P::Setpoints> + Clone> {
        let newest = self.newest_ordered()?;
        let earlier = match self.switch.released() == newest.session {
            true => &[][..],
            false => self.commit_record.earlier.as_deref()?,
        };
        Some(earlier.iter().chain([&newest.setpoints]).filter(|&orders| P::stance(orders) == Stance::Active))
    }

    /// All the orders that the bus has given, if its tree has made one commit at most and seems to have had no life before.
    ///
    /// A tree that has lost every disk looks like a new one but for the client's numbers, which go on. They are only labels,
    /// so no release is ever spared on this evidence.
    pub fn orders_of_new_tree(&self) -> Option<impl Iterator<Item = &P::Setpoints>> {
        let first = match self.outcomes.commit {
            Some(_) => Some(&self.newest_ordered().filter(|_| self.commit_record.is_first)?.setpoints),
            None => self.seems_new().then_some(None)?,
        };
        Some(first.into_iter())
    }

    fn seems_new(&self) -> bool {
        self.outcomes.commit.is_none() && (self.has_dated_first || self.session.number() <= Session(1))
    }

    /// The bus's vote in the newest commit, if no incarnation can have given later orders.
    fn newest_ordered(&self) -> Option<&Vote<P::Summary, P::Setpoints>> {
        let mut known = self.known_outcomes();
        if known.closed.0.saturating_add(1) == self.session.0 {
            known.closed = self.session;
        }
        self.applicable_vote().filter(|_| self.is_newest(&known) && self.rewired() == Rewired::No)
    }

    /// Just before the commit of `session` takes the place of the last. What this notes is saved with that commit.
    pub(super) fn keep_unreleased(&mut self, session: SessionId) {
        let is_current = session == self.session;
        let held = self.may_hold().filter(|_| is_current).map(|held| Vec::from_iter(held.cloned()));
        self.commit_record.earlier = held.filter(|held| held.len() <= MOST_UNRELEASED);
        self.commit_record.is_first = is_current && self.is_caught_up() && self.seems_new();
    }

    /// Of the vote that this bus cast last.
    pub(super) fn stance(&self) -> Stance {
        self.votes.latest().map(|vote| P::stance(&vote.setpoints)).unwrap_or_default()
    }

    /// This bus's part in the newest commit, if that has no orders for it and it has yet to apply it.
    pub fn buffering(&self) -> Option<(Commit, &P::Setpoints)> {
        let vote = self.applicable_vote().filter(|vote| Some(vote.session) != self.switch.applying())?;
        (P::stance(&vote.setpoints) != Stance::Active)
            .then_some((self.commit_record.commit?, &vote.setpoints))
    }
}
