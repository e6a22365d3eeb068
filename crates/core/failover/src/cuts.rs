//! What the members of a group do for a standby that cannot reach the holder.
//!
//! Such a standby keeps claiming the lease, which is how the others know of it. So it is also the one that wins if the
//! holder dies. The other standbys therefore relay the holder's copies to it, and all tell it who the holder is.

use crate::peer::Peer;
use crate::replication::Bookmark;
use crate::seat::Seat;
use feederwide_model::{HostId, Instant};
use std::time::Duration;

/// Longer than any pause between two claims of one candidate.
const CUT_LASTS: Duration = Duration::from_secs(15);

/// No further frame is relayed while so many fragments await their acknowledgements.
const WINDOW: usize = 512;

/// A candidate that has claimed the lease beside a holder that is heard here.
#[derive(Clone, Debug, Default)]
pub(crate) struct CutOff {
    pub claimed_at: Instant,
    pub relayed: Bookmark,
}

impl Seat {
    pub fn relay_copies(&mut self, peers: &mut [Peer], now: Instant) {
        if self.cut_off.is_empty() {
            return;
        }
        self.cut_off.retain(|_, cut| now < cut.claimed_at + CUT_LASTS);
        let home = self.home();
        for peer in peers.iter_mut().filter(|peer| peer.takes_copies(now)) {
            let Some(CutOff { relayed, .. }) = self.cut_off.get_mut(&peer.host) else { continue };
            let room = WINDOW.saturating_sub(peer.outbox.backlog(home));
            let fragments = self.inbox.fragments_after(home, relayed, room);
            if !fragments.is_empty() {
                peer.send_fragments(&fragments, 2);
            }
        }
    }

    /// The other host that holds the lease, if that is still heard.
    pub fn heard_holder(&self, peers: &[Peer], now: Instant) -> Option<HostId> {
        self.member.holder(now).filter(|&host| peers.iter().any(|peer| peer.host == host && peer.is_up(now)))
    }
}
