//! Which of two neighbours may change its setpoints *in place*, with no time between the old and the new.
//!
//! Adjacent buses never hold different sessions as long as one of each pair releases first. So a bus may put its release off
//! until all its neighbours have given theirs, and then meet it by overwriting the old setpoints with the new. The neighbours
//! wait for that as for any release.
//!
//! Two that both put it off would wait for each other. So each tells its *stake*, and the lower one goes first.
//! A bus whose release will take long tells the highest of all, so that nobody waits for it.
//! Only the speed rests on that: the devices' supervisor ends any wait after a few seconds.

use super::Agreement;
use crate::{Commit, Payload, Receipt, VoteId};
use feederwide_model::Session;

/// The stake of a bus that is slow to release.
const SLOW: u16 = u16::MAX;

/// What is to become of a release that has been put off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sequel {
    /// Every neighbour has released for this session, so its setpoints may take the place of the old.
    InPlace(Session),
    /// A neighbour cannot be waited for, so the devices are to release as soon as their host can confirm that.
    GoFirst,
    /// No setpoints follow after all, so the devices must drop theirs.
    Release,
}

impl<P: Payload> Agreement<P> {
    /// Says that the devices put off the release that is under way, and how much that spares them. It holds until they meet it.
    pub fn set_stake(&mut self, stake: u16) {
        let stake = stake.min(SLOW - 1);
        self.dirty |= std::mem::replace(&mut self.stake, stake) != stake;
    }

    /// Says whether a release here waits for a device's timer or poll.
    pub fn set_slow_to_release(&mut self, is_slow: bool) {
        self.dirty |= std::mem::replace(&mut self.is_slow_to_release, is_slow) != is_slow;
    }

    /// For the neighbours that have yet to release.
    pub(super) fn told_stake(&self) -> u16 {
        if self.is_slow_to_release { SLOW } else { self.stake }
    }

    /// The commit that devices take in place, and this bus's vote in it.
    pub fn applicable(&self) -> Option<(Commit, VoteId)> {
        Some((self.commit_record.commit?, self.applicable_vote()?.id))
    }

    /// Of the release with this `receipt`, unless that has yet to be seen.
    pub fn sequel(&self, receipt: Receipt) -> Option<Sequel> {
        let session = match receipt {
            Receipt::Released(Some(commit)) if self.follows(receipt).is_some() => commit.session,
            _ => return Some(Sequel::Release),
        };
        let mut awaited = self.peers.iter().filter(|peer| peer.released != session).peekable();
        if awaited.peek().is_none() {
            return Some(Sequel::InPlace(session.number()));
        }
        let must_go_first = awaited.any(|peer| {
            let has_more = peer.stake == SLOW || (peer.stake, self.bus) > (self.told_stake(), peer.bus);
            peer.link.silent || peer.is_lingering || (peer.committed == session && has_more)
        });
        must_go_first.then_some(Sequel::GoFirst)
    }
}
