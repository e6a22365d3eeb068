//! One claim, from its first round until its lease ends.

use super::{Claim, Grant, Lease, Stage};
use feederwide_model::{Epoch, HostId, Instant};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Claimant {
    number: u32,
    began: Instant,
    /// The epoch that this claim will have, unless a member knows of one as high.
    epoch: Epoch,
    has_chosen: bool,
    /// The newest stamp that each member has granted in this round, the newest first.
    stamps: Vec<(Instant, HostId)>,
    /// The newest stamp that a majority has granted in the second round.
    renewed: Option<Instant>,
}

impl Claimant {
    pub fn new(number: u32, least_epoch: Epoch, now: Instant) -> Self {
        Self { number, began: now, epoch: least_epoch, has_chosen: false, stamps: Vec::new(), renewed: None }
    }

    pub fn claim(&self) -> Claim {
        Claim {
            number: self.number,
            stage: if self.has_chosen { Stage::Chosen(self.epoch) } else { Stage::Asking },
        }
    }

    /// Takes a member's grant.
    pub fn hear(&mut self, from: HostId, grant: Grant, majority: usize) {
        let is_of_this_round = grant.highest.is_none() == self.has_chosen;
        if grant.number != self.number || !is_of_this_round {
            return;
        }
        if let Some(Epoch(highest)) = grant.highest {
            self.epoch = self.epoch.max(Epoch(highest.saturating_add(1)));
        }
        match self.stamps.iter_mut().find(|(_, host)| *host == from) {
            Some((stamp, _)) => *stamp = grant.stamp.max(*stamp),
            None => self.stamps.push((grant.stamp, from)),
        }
        self.stamps.sort_unstable_by(|a, b| b.cmp(a));
        let Some(&(granted_by_majority, _)) = self.stamps.get(majority - 1) else { return };
        if self.has_chosen {
            self.renewed = Some(granted_by_majority);
        } else {
            self.has_chosen = true;
            self.stamps.clear();
        }
    }

    /// The lease, if it has been won. It may have expired since.
    pub fn lease(&self, term: Duration) -> Option<Lease> {
        self.renewed.map(|stamp| Lease { epoch: self.epoch, expires: stamp + term })
    }

    /// When the claim is over: at the end of its lease, or a term after it began if it has not won one.
    pub fn ends(&self, term: Duration) -> Instant {
        self.renewed.unwrap_or(self.began) + term
    }
}
