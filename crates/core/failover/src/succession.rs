//! Telling that a lease follows directly on one that was handed over, so that its holder's [`Legacy`] is still true.
//!
//! A majority hears the epoch of each lease before that begins. So none came in between if a majority still names
//! the former epoch as the highest, in the first round of the new claim. A member that has restarted since names none.

use crate::Failover;
use crate::lease::Grant;
use crate::remark::Legacy;
use feederwide_model::{Epoch, HostId, SessionId};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default)]
pub(crate) struct Succession {
    /// What this host has left, until it next gains the lease.
    pub left: Option<Legacy>,
    /// What another has last said that it left.
    pub offered: Option<Legacy>,
    /// The highest epoch that this process has heard of or held.
    highest: Epoch,
    /// The last claim whose first round each member has granted, with the highest epoch that it named.
    named: BTreeMap<HostId, (u32, Epoch)>,
}

impl Succession {
    pub fn note_epoch(&mut self, epoch: Epoch) {
        self.highest = self.highest.max(epoch);
    }

    pub fn note_grant(&mut self, from: HostId, grant: Grant) {
        if let Some(highest) = grant.highest {
            self.named.insert(from, (grant.number, highest));
        }
    }

    /// The claim with this `number` has won a lease with this `epoch`, for which it needed a `quorum`.
    pub fn inherit(&mut self, number: u32, epoch: Epoch, quorum: usize) -> Option<Legacy> {
        let Self { left, offered, highest, named } = std::mem::take(self);
        self.highest = highest.max(epoch);
        let others = named.values().filter(|&&named| named == (number, highest)).count();
        // The host that it was left to may have died before it could claim.
        offered.into_iter().chain(left).find(|legacy| legacy.epoch == highest && others + 1 >= quorum)
    }
}

impl Failover {
    /// If a shard has just been stopped for a handover, tells the next holder that none of its controllers has ever taken a
    /// decision on a later `session`.
    pub fn bequeath(&mut self, shard: HostId, session: SessionId) {
        let Some(seat) = self.seat_mut(shard) else { return };
        let leaving = seat.running.as_ref().filter(|running| running.is_leaving());
        seat.succession.left =
            leaving.map(|running| Legacy { epoch: running.epoch, revision: seat.revision, session });
    }

    /// That session, if this host's lease has followed directly on such a handover.
    pub fn inherited(&self, shard: HostId) -> Option<SessionId> {
        self.seat(shard)?.running.as_ref()?.inherited
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Instant;

    fn inherits(own: u64, others: [u64; 2]) -> bool {
        let offered = Some(Legacy { epoch: Epoch(5), revision: 0, session: SessionId(9) });
        let mut succession = Succession { offered, highest: Epoch(own), ..Succession::default() };
        for (host, highest) in (1..).zip(others) {
            let grant =
                Grant { number: 1, stamp: Instant::default(), highest: Some(Epoch(highest)), is_long: false };
            succession.note_grant(HostId(host), grant);
        }
        succession.inherit(1, Epoch(7), 3).is_some()
    }

    #[test]
    fn a_legacy_counts_only_if_a_majority_recalls_its_lease_as_the_last() {
        assert!(inherits(5, [5, 5]));
        assert!(!inherits(6, [5, 5]) && !inherits(5, [5, 6]), "another lease may have come between");
        assert!(!inherits(0, [5, 5]) && !inherits(5, [0, 5]), "one that has restarted may have forgotten it");
    }
}
