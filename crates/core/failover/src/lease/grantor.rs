//! A member's promise to one claim at a time.

use super::{Claim, Grant, LeaseTiming, Process, Stage};
use feederwide_model::{Epoch, Instant};
use std::time::Duration;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Grantor {
    /// The claim that was granted last, as of its newest stamp.
    granted: Option<(Process, Claim, Instant)>,
    /// No other claim is granted before this.
    bound_until: Instant,
    highest: Epoch,
    /// The claim that chose it, if that was heard.
    highest_by: Option<(Process, u32)>,
    timing: LeaseTiming,
}

impl Grantor {
    /// A former process of this host may have granted a claim just before it died, so this one starts out bound.
    pub fn new(timing: LeaseTiming, bound_until: Instant) -> Self {
        Self { granted: None, bound_until, highest: Epoch::default(), highest_by: None, timing }
    }

    /// Takes a claim that left its sender at `stamp`. Returns whether that changes more than the stamp of the answer.
    pub fn hear(&mut self, from: Process, claim: Claim, stamp: Instant, now: Instant) -> bool {
        // A holder whose clock has stood still goes on renewing a lease that has passed to another.
        if self.outbids(from, claim).is_some() {
            return false;
        }
        if let Stage::Chosen(epoch) = claim.stage {
            (self.highest, self.highest_by) = (epoch, Some((from, claim.number)));
        }
        let before =
            self.granted.filter(|(process, known, _)| (*process, known.number) == (from, claim.number));
        self.bound_until = match (before, claim.stage) {
            (Some((_, Claim { stage: Stage::Released, .. }, _)), _) | (None, Stage::Released) => {
                return false;
            }
            (Some(_), Stage::Released) => self.bound_until.min(now),
            (Some((_, known, newest)), stage) if (stamp, stage) <= (newest, known.stage) => return false,
            (None, _) if now < self.bound_until => return false,
            _ => self.bound_until.max(now + self.timing.of(claim.is_long).grant),
        };
        self.granted = Some((from, claim, stamp));
        before.is_none_or(|(_, known, _)| known.stage != claim.stage)
    }

    /// The highest epoch that it knows of, if that keeps it from ever granting this claim.
    ///
    /// One that it has only [learnt of](Self::learn_of) may be this very claim's, as when a neighbour tells a woken holder.
    pub fn outbids(&self, from: Process, claim: Claim) -> Option<Epoch> {
        let Stage::Chosen(epoch) = claim.stage else { return None };
        let is_anothers = self.highest_by.is_some_and(|by| by != (from, claim.number));
        (epoch < self.highest || (epoch == self.highest && is_anothers)).then_some(self.highest)
    }

    pub fn learn_of(&mut self, epoch: Epoch) {
        if epoch > self.highest {
            (self.highest, self.highest_by) = (epoch, None);
        }
    }

    /// The answer for `process`, if its claim is the one that is granted.
    pub fn answer(&self, process: Process) -> Option<Grant> {
        let (_, Claim { number, stage, is_long }, stamp) =
            self.granted.filter(|granted| granted.0 == process)?;
        let highest = (stage == Stage::Asking).then_some(self.highest);
        (stage != Stage::Released).then_some(Grant { number, stamp, highest, is_long })
    }

    pub fn bound_until(&self) -> Instant {
        self.bound_until
    }

    /// Does not count a span of time against the promise.
    pub fn prolong(&mut self, by: Duration) {
        self.bound_until = self.bound_until + by;
    }
}
