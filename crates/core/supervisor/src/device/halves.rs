//! Ending the half of a setpoint that a request of ours has left.
//!
//! Real and reactive power have a switch and a timer each. A request that stops between two writes leaves the reactive power
//! alone: at once if it was a change, and when the other timer runs out if it was a renewal. No proof covers that.
//!
//! Releasing it only forestalls its timer. So that needs no more right than a renewal, which a successor waits out: the
//! device must still have the claim and the reactive power that the request left.

use super::DeviceVisits;
use crate::{Change, Claim, Reading, Turn, Values, Writes};
use feederwide_model::{Curve, Instant};

/// A request that has failed after one of its writes.
#[derive(Clone, Copy, Debug)]
pub(super) struct Unfinished {
    holder: Claim,
    curve: Option<Curve>,
    /// By when a timer has ended whatever it has left.
    until: Instant,
}

impl DeviceVisits {
    pub(super) fn note_unfinished(&mut self, change: Change, writes: Writes, now: Instant) {
        let Some(before) = self.permit.contents().filter(|_| writes != Writes::None) else { return };
        let curve = match change {
            _ if before.values.curve.is_none() || !self.device.has_timer() => return,
            Change::Hold(_, setpoint, _) => Values::of(setpoint, None, self.found.resolution).curve,
            Change::Park(power) => Values::of(power.into(), None, self.found.resolution).curve,
            Change::Renew | Change::Release | Change::Bridge(_) => before.values.curve,
            Change::Claim(_) | Change::Adjust(_) | Change::Fallback | Change::Rehearse(_) => return,
        };
        let until = now + self.timing.write_delay + self.timer().longest_hold();
        self.unfinished = Some(Unfinished { holder: before.holder, curve, until });
    }

    /// `done` is the write that `reading` came from.
    pub(super) fn note_finished(&mut self, reading: &Reading, done: Option<Change>) {
        let (found, is_driven) = (reading.contents, self.found.is_driven);
        self.unfinished.take_if(|&mut Unfinished { holder, curve, .. }| {
            matches!(done, Some(Change::Hold(..) | Change::Park(_) | Change::Renew | Change::Bridge(_)))
                || !is_driven
                || found.holder != holder
                || !reading.has_values(Values { curve, ..found.values })
        });
    }

    pub(super) fn may_be_left_with_half(&self, now: Instant) -> bool {
        self.unfinished.is_some_and(|unfinished| now < unfinished.until)
    }

    pub(super) fn may_release_half(&self, reading: &Reading, turn: &Turn) -> bool {
        reading.is_half
            && self.may_be_left_with_half(turn.now)
            && turn.now < self.renew_until(turn.now, turn.terms)
    }
}
