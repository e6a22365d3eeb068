//! All that is known of a device beyond what one visit shows. A host saves it, and copies it to its standbys.

use crate::Service;
use crate::ability::Learnt;
use crate::conduct::Conduct;
use crate::lapse::TimerFaults;
use feederwide_controller::tagged;
use feederwide_model::{
    Capability, Device, DeviceKind, Fingerprint, InjectionRange, Position, Power, Session, UnixTime,
};
use std::time::Duration;

/// A host that has missed more changes of a memo than this is not known to have an old one.
const LINEAGE_MAX: usize = 8;

/// What is known of one device or stepper. An empty one is safe: it claims nothing.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct DeviceRecord {
    /// The kind and the rating that its case gave it. One with others has replaced it.
    pub make: Option<(DeviceKind, f64)>,
    /// The serial number that it has given. Nothing else tells two of one make apart.
    pub serial: Option<String>,
    /// The most that it injects without a setpoint, as that was last read back.
    pub cap_mw: Option<f64>,
    /// For how long it had not answered since, at the most.
    pub cap_age_s: u32,
    /// When its host saved this.
    pub saved_at: Option<UnixTime>,
    /// What it could be counted on for when it last answered. Such limits may pass.
    pub limits: Option<Capability>,
    /// The [`memo`](crate::Reading::memo) of its driver.
    pub memo: Option<Vec<u8>>,
    /// A digest for each of its last changes, each of which covers those before. The newest is last.
    pub(crate) memo_lineage: Vec<u32>,
    pub(crate) learnt: Learnt,
    pub(crate) conduct: Conduct,
    pub(crate) timer_faults: TimerFaults,
    /// Of a stepper that has been watched.
    pub(crate) steps: Option<StepRecord>,
    /// Whether all of ours has been taken out of it for an operator's order. What it holds from then on is its owner's.
    pub is_handed_back: bool,
    /// The numbers of the orders that this holds for. A record of release 0.3.0 names none, and holds for any.
    pub(crate) hand_backs: Vec<u64>,
    /// Whether it has been driven as one without a revert timer, and so may hold a setpoint until it is handed back.
    pub is_untimed: bool,
    /// Whether it was last found with a curve that is not the node's.
    pub has_foreign_curve: bool,
    /// Whether it was last found with no fallback curve but that of its bus's `site`.
    pub keeps_no_other_curve: bool,
    /// Of that site and its revision, when its host saved this.
    pub site: Fingerprint,
    /// As in its last [`Reading`](crate::Reading::rests_idle).
    pub(crate) rests_idle: bool,
    /// [Likewise](crate::Reading::kept_cap), unless nothing explained that. A release without this leaves `None`.
    pub(crate) kept_cap: Option<i32>,
    /// The [cap](crate::Reading::tighter_cap_mw) that nothing has explained.
    pub unexplained_mw: Option<f64>,
    /// Whether that was found as this record began, and so by a host that has lost its records.
    pub began_unexplained: bool,
    /// What it was parked at, if no controller's order is to follow. That would otherwise pass for a setpoint.
    pub(crate) parked_at: Option<Power>,
    /// Whether it has lately measured its power, so that an operator's cap waits for a measurement.
    pub(crate) has_meter: bool,
    /// Its [`ramp_time`](crate::Reading::ramp_time), if that is slow.
    pub(crate) ramp_s: u32,
}

/// What a stepper's next supervisor must know, so that it neither repeats a step nor trusts a doubted position.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct StepRecord {
    /// The position that it shows, if it may stand elsewhere.
    pub doubted_at: Option<Position>,
    /// A step that may be under way. It is saved before it is sent.
    pub open: Option<Move>,
    /// Whether the stepper is known to have accepted that.
    pub is_accepted: bool,
    /// The step that has raised the doubt, while it is to be taken back, and then until it has been.
    pub unseen: Option<Move>,
    pub taken_back: Option<Move>,
    /// The order that it was being sent to in spite of the doubt, after a step back that has shown.
    pub unfinished: Option<(Session, Position)>,
    /// Where it was last found, if it was then under remote control. Only an order moves it from there.
    pub parked_at: Option<Position>,
    /// Whether it has since shown a position outside its range, so that it may be at either.
    pub has_leapt: bool,
    /// The order in force, once it has been met. A restarted controller repeats it, which must not undo a move by hand.
    pub met: Option<(Session, Position)>,
}

/// One step of a stepper.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Move {
    pub session: Session,
    pub from: Position,
    pub to: Position,
}

// `controller/src/store/layout.rs` has the rules for tags.
tagged! {
    struct DeviceRecord { 0 make, 1 serial, 2 cap_mw, 3 cap_age_s, 4 limits, 5 learnt, 6 steps, 7 saved_at, 15 memo, 21 is_handed_back, 22 is_untimed, 30 conduct, 31 timer_faults, 32 rests_idle, 33 kept_cap, 34 parked_at, 40 has_foreign_curve, 41 hand_backs, 42 has_meter, 43 memo_lineage, 50 unexplained_mw, 51 began_unexplained, 70 keeps_no_other_curve, 71 site, 60 ramp_s };

    struct Conduct { 0 power, 1 ignores_cap };

    struct TimerFaults { 0 has_outstayed, 1 is_untimed };

    struct Learnt { 0 service, 1 reach, 2 gave_nothing, 3 seen, 4 rest_s };

    enum Service { 0 Running, 1 Asleep, 2 Out, 3 Unclear } else Self::Unclear;

    struct StepRecord { 0 doubted_at, 1 open, 2 is_accepted, 3 unseen, 4 taken_back, 5 unfinished, 6 parked_at, 7 met, 8 has_leapt };

    struct Move { 0 session, 1 from, 2 to };
}

impl DeviceRecord {
    /// Whether it is of this device, which must give the serial number that its settings have `named`, if any.
    pub fn is_of(&self, device: &Device, named: Option<&String>) -> bool {
        self.make.is_none_or(|make| make == (device.kind, device.s_max_mva))
            && named.is_none_or(|named| self.serial.as_ref() == Some(named))
    }

    /// Whether it was handed back for one of these `orders`. If all of its own have ended, it may have been driven since.
    pub fn is_handed_back_for(&self, orders: &[u64]) -> bool {
        self.is_handed_back
            && (self.hand_backs.is_empty() || self.hand_backs.iter().any(|number| orders.contains(number)))
    }

    /// Takes a driver's memo.
    pub fn set_memo(&mut self, memo: Option<Vec<u8>>) {
        if memo != self.memo || (memo.is_some() && self.memo_lineage.is_empty()) {
            // FNV-1a.
            let last = self.memo_lineage.last().map_or(0x811c_9dc5, |last| last.rotate_left(1));
            let digest = |digest: u32, &byte: &u8| (digest ^ u32::from(byte)).wrapping_mul(0x0100_0193);
            self.memo_lineage.push(memo.iter().flatten().fold(last, digest));
            self.memo_lineage.drain(..self.memo_lineage.len().saturating_sub(LINEAGE_MAX));
            self.memo = memo;
        }
    }

    /// Takes the memo of `own` if that has grown from this one's, as when this is from a host that was away.
    pub fn keep_newer_memo_of(&mut self, own: &Self) {
        let former = own.memo_lineage.split_last().map_or(&[][..], |(_, former)| former);
        let is_same_device = (self.make, &self.serial) == (own.make, &own.serial);
        if is_same_device && self.memo_lineage.last().is_some_and(|last| former.contains(last)) {
            (self.memo, self.memo_lineage) = (own.memo.clone(), own.memo_lineage.clone());
        }
    }

    /// The device has not been read for this much longer. Someone may have changed its cap meanwhile.
    pub fn age_by(&mut self, time: Duration) {
        let seconds = time.as_secs_f64().ceil() as u32;
        self.cap_age_s = self.cap_mw.map_or(0, |_| self.cap_age_s.saturating_add(seconds));
        self.drop_old_cap();
    }

    /// Each change is saved. So this notes the last second of the minute, which holds until the next change.
    pub(crate) fn set_age(&mut self, age: Duration) {
        let seconds = age.min(InjectionRange::CAP_LIFETIME).as_secs() as u32;
        self.cap_age_s = self.cap_mw.map_or(0, |_| seconds - seconds % 60 + 59);
    }

    /// Returns whether it was too old.
    pub(crate) fn drop_old_cap(&mut self) -> bool {
        let is_old = Duration::from_secs(self.cap_age_s.into()) >= InjectionRange::CAP_LIFETIME;
        if is_old {
            (self.cap_mw, self.cap_age_s) = (None, 0);
        }
        is_old
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn after(memos: &[u8]) -> DeviceRecord {
        let mut record = DeviceRecord::default();
        memos.iter().for_each(|&memo| record.set_memo(Some(vec![memo])));
        record
    }

    #[test]
    fn a_copy_replaces_a_memo_unless_that_has_grown_from_it() {
        let own = after(&[1, 2, 2, 3]);
        for (copied, kept) in [(&[1][..], 3), (&[1, 2], 3), (&[1, 2, 3, 1], 1), (&[1, 4], 4), (&[2], 2)] {
            let mut copy = after(copied);
            copy.keep_newer_memo_of(&own);
            assert_eq!(copy.memo, Some(vec![kept]), "{copied:?}");
        }
    }
}
