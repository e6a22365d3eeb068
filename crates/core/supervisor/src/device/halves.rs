//! Ending the half of a setpoint that a request of ours has left.
//!
//! Real and reactive power have a switch and a timer each. A request that stops between two writes leaves the reactive power
//! alone: at once if it was a change, and when the other timer runs out if it was a renewal. No proof covers that.
//!
//! Releasing it only forestalls its timer. So that needs no more right than a renewal, which a successor waits out: the
//! device must still have the claim and the reactive power that the request left.
//!
//! A setpoint that was cut short with both powers in force is finished instead, by the same right. What it lacks, a lifted cap or a
//! free ramp, only takes it towards the commit.
//!
//! A host that dies between two writes releases nothing, and the half lasts for as long as its renewals were apart. If a battery's two powers move
//! the voltage in opposite ways, that half goes further than both the setpoint and the fallback. It is then renewed closely.

use super::DeviceVisits;
use crate::{Cause, Change, Claim, Failure, Reading, Turn, Values, Writes};
use feederwide_model::{ACCURACY_SHARE, Curve, DeviceKind, DeviceTiming, Instant};
use std::time::Duration;

const CLOSE_RENEWALS: Duration = Duration::from_millis(750);

/// A device that takes longer to read would fill its line, which others may share.
const QUICK_READING: Duration = Duration::from_millis(250);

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

    pub(super) fn note_cut(&mut self, change: Change, failure: &Failure) {
        self.adjusted.is_cut = match change {
            Change::Hold(..) => matches!(failure.cause, Cause::Outdated) && failure.writes != Writes::None,
            Change::Adjust(_) => self.adjusted.is_cut,
            _ => false,
        };
    }

    /// With the lease, the setpoint is written anew. An operator's order has its own rights.
    pub(super) fn must_finish(&self, reading: &Reading, turn: &Turn) -> bool {
        self.adjusted.is_cut
            && reading.has_both_powers
            && !reading.contents.is_whole
            && turn.terms.change_until <= turn.now
            && self.device.has_timer()
            && self.restrained.wanted.is_none()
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

    /// The time between renewals, if the half of what it holds needs that to be short. A longer timer spares flash memory, so
    /// under such a one it never is.
    pub(super) fn close_renewals(&self, reading: &Reading) -> Option<Duration> {
        let Values { p, curve } = reading.contents.values;
        let q = curve?.0[1].q;
        // Any other device's fallback follows from a forecast, and is not known here.
        let are_opposed = self.device.kind == DeviceKind::Battery
            && p * q < 0.0
            && p.abs().min(q.abs()) > ACCURACY_SHARE * self.device.s_max_mva;
        let can_afford =
            reading.reading_time <= QUICK_READING && self.timing.revert <= DeviceTiming::default().revert;
        (reading.renews_in_parts
            && reading.contents.is_whole
            && self.device.has_timer()
            && are_opposed
            && can_afford)
            .then_some(CLOSE_RENEWALS)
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
