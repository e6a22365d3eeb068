//! One device's part in [a changeover in place](crate::in_place).

use super::{DeviceVisits, Goal, Progress, Stage};
use crate::{Change, Turn};
use feederwide_model::{DeviceKind, KW_PER_MW, Session, Setpoint};
use std::time::Duration;

/// A release moves a device with a slow ramp far less than one without.
const WEIGHT_WITHOUT_RAMP: f64 = 16.0;

/// A setpoint that has waited this long for the lease holds up the neighbours for nothing.
const LONGEST_BLOCK: Duration = Duration::from_secs(5);

/// How the goal's setpoint comes into the device.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(super) enum Replacing {
    /// After a release.
    #[default]
    No,
    /// It is the old one, and is only kept up until the next may overwrite it.
    Awaited,
    /// Over the last. It is written even if it is the same, so that nothing of the old session is left.
    Due,
    Written,
}

impl DeviceVisits {
    /// How much a change in place would spare it, or 0 if it is to be released.
    pub fn stake(&self) -> u16 {
        let lacks_bridge = self.device.kind != DeviceKind::Solar || self.found.is_polled;
        let is_held = self.progress == Progress::Held && matches!(self.goal(), Goal::Hold(..));
        if !lacks_bridge || !is_held || self.has_missed_in_place {
            return 0;
        }
        let weight = if self.found.has_spare_ramp { 1.0 } else { WEIGHT_WITHOUT_RAMP };
        (weight * self.device.s_max_mva * KW_PER_MW).ceil() as u16
    }

    pub fn put_off_release(&mut self) {
        self.replacing = Replacing::Awaited;
    }

    /// Whether nothing stands in the way. No late write may bring back a value of the old setpoint.
    pub fn can_change_in_place(&self, &Turn { now, terms, .. }: &Turn) -> bool {
        let is_in_hand = match self.replacing {
            Replacing::No | Replacing::Awaited => {
                self.progress == Progress::Held && self.lapse.is_settled(now, terms)
            }
            Replacing::Due => self.lapse.is_settled(now, terms),
            // Nothing more needs the lease.
            Replacing::Written => !self.lapse.expects_write(now),
        };
        is_in_hand
            && !self.is_failing
            && !self.restrained.bars_setpoints()
            && self.blocked_since.is_none_or(|since| now < since + LONGEST_BLOCK)
    }

    /// Whether only its timer will end its old setpoint, and nothing can put that in force again. A client could fetch it.
    pub fn is_waited_out(&self, turn: &Turn) -> bool {
        self.is_failing
            && self.goal() == Goal::Release
            && !self.found.is_polled
            && self.lapse.is_settled(turn.now, turn.terms)
    }

    /// Whether the driver is giving it a value.
    pub fn is_taking_value(&self) -> bool {
        matches!(self.stage, Stage::Asking { change: Some(Change::Hold(..) | Change::Adjust(_)), .. })
    }

    pub fn change_in_place(&mut self, session: Session, next: Setpoint) {
        self.assign(Goal::Hold(session, next), false);
        self.replacing = Replacing::Due;
    }

    pub fn has_changed_in_place(&self) -> bool {
        self.found.is_following && (!self.found.is_pending || self.found.is_adjusting)
    }

    /// `done` is a write that the driver has carried out.
    pub(super) fn note_replaced(&mut self, done: Change) {
        if let (Replacing::Due, Change::Hold(written, ..), Goal::Hold(session, _)) =
            (self.replacing, done, self.ordered)
            && written == session
        {
            self.replacing = Replacing::Written;
        }
    }

    /// Some makes take a value only as it is switched on. So one that misses after a change in place gets no other, until it
    /// has missed after a release too.
    pub(super) fn note_miss(&mut self) {
        self.has_missed_in_place = self.replacing == Replacing::Written;
    }
}
