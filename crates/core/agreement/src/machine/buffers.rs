//! How a commit goes round a bus that cannot release.
//!
//! A device *lingers* if it is out of reach and may keep an older setpoint for long, as at a site that has gone dark. Its bus
//! then confirms no release, so neither that bus nor a neighbour applies the next commit. That alone keeps the second promise.
//!
//! For the first, the commit must not count on the devices of those buses. So they are *buffers*, which vote for giving no
//! orders. A bus hears from its neighbour that it must be one. But votes and that news can cross, so each vote also says
//! which [`Stance`] it has, and no vote stands on one that clashes with it. Every link lies under one such vote.
//!
//! The proof must also cover the setpoint that lingers, which `holdings` tells.

use super::Agreement;
use crate::peer::Peer;
use crate::{Commit, Payload, Stance};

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
