//! Holding a device to an operator's [orders](crate::orders).
//!
//! A cap lowers the real power of a setpoint, as shedding does. A device without a setpoint is *parked*: it is held at the cap,
//! or at 0 if its power is no mere limit. That is part of no session, so it counts as released.
//!
//! These writes only move a device towards what was ordered, so they need no more right than a renewal: the device must
//! still have the claim under which this host has had it. Without even that, a host can [still park it](super::unclaimed).

use super::{DeviceVisits, Goal, Progress, Stage};
use crate::delivery::Judge;
use crate::permit::mark_after;
use crate::{Cap, Change, Claim, Compliance, OrderStatus, Reading, Restraint, Terms, Turn, Values};
use feederwide_model::{Capability, DeviceKind, Instant, KW_PER_MW, Power, Session, Setpoint};
use std::time::Duration;

/// For this long after an order, a device that has not complied is read every second.
const CLOSE_WATCH: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Restrained {
    wanted: Option<Restraint>,
    since: Instant,
    /// Whether a cap has been lifted, and the device has not been found with the fallback cap of its case since.
    is_cap_left: bool,
    /// What it was last told in place of no setpoint.
    parked_at: Option<Setpoint>,
    /// Whether the last write was to park it, or to keep it so.
    pub is_parking: bool,
    /// Whether the last reading showed the order in its registers.
    pub is_read_back: bool,
    /// Whether that rests on a setpoint which this host does not renew.
    may_run_out: bool,
    is_polled: bool,
    /// The limit that it kept when that was last as this host's orders have it.
    own_limit_mw: Option<f64>,
    /// Whether a hand-back has taken a committed setpoint from it.
    has_lost_setpoint: bool,
}

impl Restrained {
    fn cap(&self) -> Option<Cap> {
        self.wanted?.cap()
    }

    pub fn hands_back(&self) -> bool {
        self.wanted == Some(Restraint::HandBack)
    }

    pub fn bars_setpoints(&self) -> bool {
        matches!(self.wanted, Some(Restraint::HandBack | Restraint::CapOnly(_)))
    }

    /// A client that polls several hosts would follow this one, which cannot see what the others tell it.
    pub fn can_cap_unclaimed(&self, terms: Terms) -> bool {
        self.wanted.is_some_and(Restraint::has_bound) && !(self.is_polled && terms.is_holdover)
    }

    pub fn narrow(&self, able: Capability) -> Capability {
        self.cap().map_or(able, |cap| cap.narrow(able))
    }

    /// The goal that takes the place of the controller's, and whether it is met.
    pub fn admit(&mut self, goal: Goal, is_met: bool) -> (Goal, bool) {
        self.has_lost_setpoint = self.bars_setpoints() && matches!(goal, Goal::Hold(..));
        if self.has_lost_setpoint { (Goal::Release, true) } else { (goal, is_met) }
    }
}

impl DeviceVisits {
    pub fn restrain(&mut self, wanted: Option<Restraint>, now: Instant) {
        self.reporter.record.is_handed_back &= wanted == Some(Restraint::HandBack);
        if wanted == self.restrained.wanted {
            return;
        }
        let is_cap_left = wanted.is_none() && self.restrained.cap().is_some();
        self.restrained =
            Restrained { wanted, since: now, is_cap_left, is_read_back: false, ..self.restrained };
        (self.needs_reading, self.judge) = (true, Judge::default());
        if self.restrained.bars_setpoints() && self.goal != Goal::Release {
            self.assign(if matches!(self.goal, Goal::Hold(..)) { self.goal } else { Goal::Release }, false);
            self.progress = Progress::Met;
        }
        // What now differs from the goal is nobody else's doing.
        if self.progress == Progress::Held && matches!(self.goal, Goal::Hold(..) | Goal::Release) {
            self.progress = Progress::Met;
        }
    }

    pub fn note_order_delivered(&mut self, at: Instant) {
        if self.attempt.note_delivery(at)
            && !self.restrained.is_read_back
            && let Stage::Resting { until } = &mut self.stage
        {
            *until = at.min(*until);
        }
    }

    /// The real power to write in place of a setpoint's, under shedding and any cap.
    pub(super) fn lowered(&self, setpoint: Setpoint) -> Option<f64> {
        let shed_mw = self.shedding.power(setpoint.told_p(), self.resolution.p);
        self.capped(shed_mw.unwrap_or(setpoint.told_p())).or(shed_mw)
    }

    pub(super) fn capped(&self, mw: f64) -> Option<f64> {
        self.restrained.cap()?.replace(mw, self.resolution.p)
    }

    fn parking(&self) -> Setpoint {
        let Some(cap) = self.restrained.cap().filter(|_| self.device.kind == DeviceKind::Solar) else {
            return Setpoint::default();
        };
        let bounds = [cap.export_mw, self.device.fallback_mw, self.resolution.p.map(|levels| levels.most)];
        let export_mw = Some(bounds.into_iter().flatten().fold(self.device.most_p(), f64::min));
        let p = Cap { export_mw, ..cap }.replace(f64::MAX, self.resolution.p).unwrap_or_default();
        Power { p, q: self.device.q_per_p.unwrap_or(0.0) * p }.into()
    }

    pub(super) fn has_parking_values(&self, reading: &Reading) -> bool {
        reading.has_values(Values::of(self.parking(), None, reading.resolution))
    }

    /// Whether another host has parked or limited an inverter below where this one would. That may be for a newer order.
    pub(super) fn is_held_lower(&self, reading: &Reading) -> bool {
        let (parking, found) = (Values::of(self.parking(), None, reading.resolution), reading.contents);
        // Another order's fallback cap keeps it from being whole. Without a timer, that cap alone counts as in force.
        let has_real = found.is_whole
            || (found.is_in_force && self.device.has_timer() && !reading.is_half && reading.bridge.is_none());
        let seems_parked = has_real && reading.has_values(Values { p: found.values.p, ..parking });
        let least_mw = parking.p - reading.resolution.p.map_or(0.0, |levels| levels.step / 2.0);
        // Its own limit is rounded down to other steps, and is then set up.
        let limit_mw = reading.limit_mw.filter(|&mw| Some(mw) != self.restrained.own_limit_mw);
        self.device.kind == DeviceKind::Solar
            && !self.permit.is_as_left()
            && !self.has_own_parking(reading)
            && limit_mw.into_iter().chain(seems_parked.then_some(found.values.p)).any(|mw| mw < least_mw)
    }

    pub(super) fn is_parked(&self, reading: &Reading) -> bool {
        self.restrained.cap().is_some()
            && self.restrained.parked_at == Some(self.parking())
            && reading.holds(Values::of(self.parking(), None, reading.resolution))
    }

    /// Notes whether a reading shows the order, and makes that of a parked or handed-back device show no setpoint.
    pub(super) fn read_restraint(&mut self, reading: &mut Reading) {
        self.resolution = reading.resolution;
        let is_parked = self.is_parked(reading);
        self.overlook_lifted_cap(reading);
        let may_rise = self.restrained.cap().is_some() || self.restrained.is_cap_left;
        self.reporter.lifted_cap_mw = (may_rise && self.device.kind == DeviceKind::Solar)
            .then(|| self.device.fallback_mw.unwrap_or(self.device.s_max_mva));
        if self.restrained.hands_back() && !self.needs_reading {
            self.reporter.record.is_handed_back |= !reading.contents.is_in_force && !reading.lacks_fallback;
        }
        let is_limited = self.device.kind == DeviceKind::Solar
            && reading.limit_mw.is_some_and(|mw| self.capped(mw).is_none());
        let is_set = reading.contents.is_whole && self.capped(reading.contents.values.p).is_none();
        let is_held = is_limited || is_set;
        self.restrained.may_run_out = is_set && !is_limited && !is_parked;
        self.restrained.is_polled = reading.is_polled;
        if !reading.lacks_cap {
            self.restrained.own_limit_mw = reading.limit_mw;
        }
        self.restrained.is_read_back =
            if self.restrained.hands_back() { self.reporter.record.is_handed_back } else { is_held };
        reading.contents.is_in_force &= !is_parked && !self.reporter.record.is_handed_back;
    }

    /// A setpoint that was found is never written, so neither is the fallback cap beside it. It is within the lifted cap,
    /// and is renewed as before. A limit that stands at that cap looks like no setpoint.
    fn overlook_lifted_cap(&mut self, reading: &mut Reading) {
        self.restrained.is_cap_left &= reading.lacks_cap || self.needs_reading;
        let Goal::Keep(values) = self.goal else { return };
        let is_kept = reading.contents.is_in_force
            && reading.has_values(values)
            && (!reading.is_half || reading.limit_mw == Some(values.p));
        if self.restrained.is_cap_left && is_kept {
            (reading.contents.is_whole, reading.is_half) = (true, false);
        }
    }

    /// Whether the orders leave room for a change that the goal needs.
    pub(super) fn orders_allow(&self, change: Change) -> bool {
        match self.restrained.wanted {
            Some(Restraint::Cap(_) | Restraint::CapOnly(_)) => {
                matches!(change, Change::Claim(_) | Change::Hold(..))
            }
            Some(Restraint::HandBack) => false,
            None => true,
        }
    }

    pub(super) fn note_write(&mut self, change: Change) {
        if let Change::Hold(session, setpoint, shed_mw) = change {
            let is_parking = session == Session(0) && shed_mw.is_none() && setpoint == self.parking();
            self.restrained.parked_at = is_parking.then_some(setpoint);
        }
        self.restrained.is_parking = false;
    }

    /// Makes the write that the orders need, if any. `done` is the one that `reading` came from. Returns whether the visit is seen to.
    pub(super) fn enforce(
        &mut self,
        reading: &Reading,
        asked: Instant,
        done: Option<Change>,
        turn: &mut Turn,
    ) -> bool {
        let is_permitted = self.permit.allows_change(turn.terms, turn.now);
        let renew_until = self.renew_until(turn.now, turn.terms);
        let has_right = is_permitted || (reading.contents.holder == self.holder && turn.now < renew_until);
        self.restrained.may_run_out &= !has_right || !self.follows(reading);
        let change = match self.restrained.wanted {
            _ if !has_right && turn.terms.is_unheld && self.restrained.can_cap_unclaimed(turn.terms) => {
                self.change_without_claim(reading, asked, done, turn)
            }
            _ if !has_right => None,
            Some(Restraint::Cap(_) | Restraint::CapOnly(_)) => {
                self.change_for_cap(reading, is_permitted, done, turn)
            }
            Some(Restraint::HandBack) if self.reporter.record.is_handed_back => None,
            Some(Restraint::HandBack) if reading.contents.is_in_force => Some(Change::Release),
            Some(Restraint::HandBack) => Some(Change::Fallback),
            None if !is_permitted && !turn.terms.is_holdover => self.change_after_lifting(reading, turn),
            None => None,
        };
        let Some(change) = change.filter(|&change| !reading.awaits(change)) else { return false };
        if Some(change) == done {
            self.fail_at(None, "it does not keep the order that is written to it".into(), asked, turn);
        } else {
            self.permitted_until = is_permitted.then_some(turn.terms.change_until);
            let until = if has_right { renew_until } else { turn.now + super::READING_LASTS };
            self.write(change, reading, self.permitted_until.unwrap_or(until), turn);
            // It renews no setpoint, so the end of a holdover does not cut it short.
            self.renewing_until = None;
            self.restrained.is_parking = [Change::Renew, self.park()].contains(&change);
        }
        true
    }

    fn change_for_cap(
        &mut self,
        reading: &Reading,
        is_permitted: bool,
        done: Option<Change>,
        turn: &Turn,
    ) -> Option<Change> {
        let (contents, follows) = (reading.contents, self.follows(reading));
        let is_within = self.capped(contents.values.p).is_none();
        let is_last_renewal = turn.terms.renew_until < turn.now + self.timing.revert
            || !self.renewals.allow(self.timer(), turn.terms);
        match self.goal {
            _ if let Some(claim) = self.claim_for_timer(reading) => return Some(claim),
            // Its timer would soon free it.
            _ if turn.terms.is_holdover && turn.terms.is_unheld && is_last_renewal => {}
            Goal::Hold(..) if follows && is_within => return None,
            // What a former holder has parked must not outlast the order.
            Goal::Keep(_)
                if follows
                    && is_within
                    && !reading.holds(Values::of(self.parking(), None, reading.resolution)) =>
            {
                return None;
            }
            Goal::Hold(_, setpoint) if follows => {
                return Some(Change::Shed(setpoint, self.lowered(setpoint)));
            }
            Goal::Hold(..) if is_permitted => return None,
            Goal::Hold(..) if let Some(change) = self.set_up_anew(reading, turn) => return Some(change),
            Goal::Hold(..) | Goal::Release => {}
            Goal::Adopt | Goal::Keep(_) | Goal::Leave => {
                (self.goal, self.progress) = (Goal::Release, Progress::Met)
            }
        }
        self.keep_parked(reading, done, turn).filter(|_| is_permitted || !self.is_held_lower(reading))
    }

    /// For a host without the lease. Ending its own parking only forestalls the timer.
    fn change_after_lifting(&mut self, reading: &Reading, turn: &Turn) -> Option<Change> {
        self.restrained.parked_at.take_if(|_| !reading.contents.is_in_force);
        if self.goal == Goal::Release && turn.terms.is_unheld && self.has_own_parking(reading) {
            return Some(Change::Release);
        }
        self.set_up_anew(reading, turn).filter(|_| self.restrained.is_cap_left)
    }

    fn has_own_parking(&self, reading: &Reading) -> bool {
        self.restrained
            .parked_at
            .is_some_and(|own| reading.has_values(Values::of(own, None, reading.resolution)))
    }

    /// An order and its end both change an inverter's fallback cap, and a setpoint is renewed only once that is set up.
    /// This sets it up beside the setpoint that the device still has.
    fn set_up_anew(&self, reading: &Reading, turn: &Turn) -> Option<Change> {
        let Goal::Hold(_, setpoint) = self.goal else { return None };
        let has = |mw| reading.has_values(Values::of(setpoint, mw, reading.resolution));
        let may_renew = reading.contents.is_in_force && self.renewals.allow(self.timer(), turn.terms);
        (may_renew && (has(self.shed_read) || has(self.shed_written)))
            .then(|| Change::Hold(Session(0), setpoint, self.lowered(setpoint)))
    }

    /// Without a claim it would have no timer.
    pub(super) fn claim_for_timer(&self, reading: &Reading) -> Option<Change> {
        let mark = self.mark.unwrap_or(mark_after(Claim::default(), self.timing, self.rank));
        (reading.contents.holder == Claim::default() && self.device.has_timer())
            .then_some(Change::Claim(mark))
    }

    fn park(&self) -> Change {
        Change::Hold(Session(0), self.parking(), None)
    }

    pub(super) fn keep_parked(&self, reading: &Reading, done: Option<Change>, turn: &Turn) -> Option<Change> {
        if !self.is_parked(reading) {
            return Some(self.park());
        }
        (done.is_none() && self.device.has_timer() && self.parking_due(turn) <= turn.now)
            .then_some(Change::Renew)
    }

    /// These renewals are not counted, so a holdover need not make them last.
    fn parking_due(&self, turn: &Turn) -> Instant {
        self.renewals.due(Terms { is_holdover: false, ..turn.terms })
    }

    /// Whether it has yet to comply with a recent order.
    pub(super) fn is_order_open(&self, now: Instant) -> bool {
        now < self.restrained.since + CLOSE_WATCH
            && self.order_status(now).is_some_and(|status| status.compliance < Compliance::Unmeasured)
    }

    /// When the orders need the next reading.
    pub(super) fn restraint_due(&self, turn: &Turn) -> Option<Instant> {
        self.restrained.wanted?;
        let may_run_out = self.restrained.may_run_out && turn.now < self.restrained.since + CLOSE_WATCH;
        let watch = (may_run_out || self.is_order_open(turn.now)).then_some(turn.now + super::CLOSEST_WATCH);
        watch.or(Some(self.parking_due(turn)).filter(|&due| due > turn.now))
    }

    pub fn order_status(&self, now: Instant) -> Option<OrderStatus> {
        let (status, record) = (&self.reporter.status, &self.reporter.record);
        let cap = self.restrained.wanted.map(|_| self.restrained.cap())?;
        let is_failing = matches!(self.stage, Stage::Retrying { .. })
            || (status.problem.is_some() && status.p_kw.is_none());
        // A host that holds over visits no more once it has missed a renewal, and the cap may have run out since.
        let is_stale = self.read_at + self.timing.revert < now && self.restrained.is_read_back;
        let compliance = match (cap, status.p_kw) {
            (None, _) if record.is_handed_back => Compliance::Complied,
            _ if is_failing || is_stale => Compliance::Unreachable,
            _ if !self.restrained.is_read_back => Compliance::Pending,
            _ if self.restrained.wanted == Some(Restraint::BEFORE_HAND_BACK) => Compliance::Pending,
            (Some(cap), Some(kw)) if cap.is_met_by(&self.device, kw) => Compliance::Complied,
            (_, Some(_)) => Compliance::Exceeding,
            (_, None) => Compliance::Unmeasured,
        };
        let keeps_cap = self.device.kind == DeviceKind::Solar
            && record.cap_mw.is_some_and(|mw| self.capped(mw).is_none());
        let is_lowered = matches!(self.goal, Goal::Hold(_, setpoint) if self.capped(setpoint.p).is_some());
        Some(OrderStatus {
            compliance,
            export_kw: cap.and_then(|cap| cap.export_mw).map(|mw| mw * KW_PER_MW),
            import_kw: cap.and_then(|cap| cap.import_mw).map(|mw| mw * KW_PER_MW),
            is_lasting: if cap.is_some() { keeps_cap } else { record.is_handed_back },
            overrides_setpoint: is_lowered || self.restrained.has_lost_setpoint,
        })
    }
}
