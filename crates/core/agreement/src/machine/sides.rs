//! What a bus tells each neighbour of its own side of their link: itself, and all that lies beyond its other ports.
//!
//! A bus can have thousands of ports. So it joins them once from each end of their list, and not once for each.

use super::Agreement;
use crate::peer::Peer;
use crate::{BootStamp, Payload, Reason};
use feederwide_model::UnixTime;

#[derive(Clone, Copy)]
pub(super) struct Side<Obstacle> {
    pub revision: u64,
    /// `None` is the least, so one part that has not told leaves it open.
    pub oldest_boot: Option<BootStamp>,
    pub first_fresh: Option<UnixTime>,
    pub has_border: bool,
    pub is_released: bool,
    pub silence: Option<Reason<Obstacle>>,
}

impl<Obstacle: Ord> Side<Obstacle> {
    fn and(self, other: Self) -> Self {
        Self {
            revision: self.revision.max(other.revision),
            oldest_boot: self.oldest_boot.min(other.oldest_boot),
            first_fresh: self.first_fresh.into_iter().chain(other.first_fresh).min(),
            has_border: self.has_border || other.has_border,
            is_released: self.is_released && other.is_released,
            silence: self.silence.into_iter().chain(other.silence).min(),
        }
    }
}

impl<P: Payload> Agreement<P> {
    /// By port.
    pub(super) fn sides(&self) -> Vec<Side<P::Obstacle>> {
        let committed = self.outcomes.committed();
        let own = Side {
            revision: self.membership.revision,
            oldest_boot: self.own_boot(true),
            first_fresh: self.calendar.first_fresh,
            has_border: false,
            is_released: self.sees_tree_of_commit() && self.switch.released() == committed,
            silence: None,
        };
        let beyond = |peer: &Peer<P>| Side {
            revision: peer.versions.revision,
            oldest_boot: peer.oldest_boot.map(|boot| self.calendar.moved(boot)),
            first_fresh: peer.versions.first_fresh,
            has_border: peer.leads_to_border(),
            is_released: peer.side_released == (committed, self.membership.view),
            silence: peer.silence(),
        };
        let (mut sides, mut before, mut after) = (Vec::with_capacity(self.peers.len()), own, own);
        for peer in &self.peers {
            sides.push(before);
            before = before.and(beyond(peer));
        }
        for (side, peer) in sides.iter_mut().zip(&self.peers).rev() {
            (*side, after) = (side.and(after), after.and(beyond(peer)));
        }
        sides
    }
}
