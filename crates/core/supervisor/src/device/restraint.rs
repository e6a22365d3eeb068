//! Holding a device to an operator's [orders](crate::orders).
//!
//! A cap lowers the real power of a setpoint, as shedding does. A device without a setpoint is [*parked*](parking). That is
//! part of no session, so it counts as released.
//!
//! These writes only move a device towards what was ordered, so they need no more right than a renewal: the device must
//! still have the claim under which this host has had it. Without even that, a host can [still park it](super::unclaimed).

use super::wanted::{Wanted, parking};
use super::{Adjusted, DeviceVisits, Goal, Progress, Right, Stage};
use crate::delivery::Judge;
use crate::permit::mark_after;
use crate::{Cap, Change, Claim, Compliance, OrderStatus, Reading, Restraint, Terms, Turn, Values};
use feederwide_model::timings::{DEADLINE, PERIOD};
use feederwide_model::{ACCURACY_SHARE, DeviceKind, Instant, KW_PER_MW, Power};
use std::time::Duration;

/// For this long after an order, a device that has not complied is read every second.
const CLOSE_WATCH: Duration = Duration::from_secs(60);

/// A lifting waits for the next commit for this long at most.
const LONGEST_DEFERRAL: Duration = PERIOD.saturating_add(DEADLINE);

/// A device that has measured nothing for this long has no meter. A client may post only every quarter of an hour.
const METERLESS_AFTER: Duration = Duration::from_secs(30 * 60);

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Restrained {
    pub wanted: Option<Restraint>,
    since: Instant,
    /// What it was last told, if that was to park.
    pub parked_at: Option<Power>,
    /// The limit that it kept when that was last as this host's orders have it.
    own_limit_mw: Option<f64>,
    /// Whether the last reading showed the order in its registers.
    pub is_read_back: bool,
    /// Whether that rests on a setpoint which this host does not renew.
    may_run_out: bool,
    /// Whether the last measurement under the order was within it.
    was_within: Option<bool>,
    /// Whether a vote or the commit in force proves the limits only for it being parked.
    is_assumed: bool,
    /// When its cap was lifted, if it stays parked for that commit. Sessions no longer keep to the cap.
    lifted_at: Option<Instant>,
}

impl Restrained {
    pub fn cap(&self) -> Option<Cap> {
        self.wanted?.cap()
    }

    /// The same, as far as sessions are to know.
    pub fn standing_cap(&self) -> Option<Cap> {
        self.cap().filter(|_| self.lifted_at.is_none())
    }

    pub fn is_cap_owed(&self) -> bool {
        self.wanted.is_some_and(Restraint::has_bound) && !self.is_read_back
    }

    pub fn hands_back(&self) -> bool {
        self.wanted == Some(Restraint::HandBack)
    }

    pub fn bars_setpoints(&self) -> bool {
        self.wanted.is_some_and(Restraint::bars_setpoints)
    }
}

impl DeviceVisits {
    /// Says whether a proof rests on it giving no power, although it has no setpoint.
    pub fn set_assumed_idle(&mut self, is_assumed: bool) {
        self.restrained.is_assumed = is_assumed && self.device.kind != DeviceKind::Solar;
    }

    pub fn restrain(&mut self, wanted: Option<Restraint>, now: Instant) {
        let Restrained { wanted: former, is_assumed, lifted_at, .. } = self.restrained;
        let is_deferred = wanted.is_none()
            && is_assumed
            && matches!(former, Some(Restraint::Cap(_)))
            && lifted_at.is_none_or(|at| now < at + LONGEST_DEFERRAL);
        self.restrained.lifted_at = is_deferred.then(|| lifted_at.unwrap_or(now));
        self.needs_reading |= self.restrained.lifted_at != lifted_at;
        let wanted = if is_deferred { former } else { wanted };
        self.reporter.record.is_handed_back &= wanted == Some(Restraint::HandBack);
        if wanted == self.restrained.wanted {
            return;
        }
        if let (Goal::Hold(_, setpoint), Some(mw)) = (self.goal(), self.adjusted.read)
            && self.found.is_following
            && setpoint.slope > 0.0
        {
            self.shedding.come_back_from(mw, now);
        }
        let was_barred = self.restrained.bars_setpoints();
        self.restrained =
            Restrained { wanted, since: now, is_read_back: false, was_within: None, ..self.restrained };
        (self.needs_reading, self.judge) = (true, Judge::default());
        let is_taking_setpoint = matches!(self.stage, Stage::Asking { change: Some(Change::Hold(..)), .. });
        self.adjusted.is_due = self.found.is_following || is_taking_setpoint;
        if self.restrained.bars_setpoints() != was_barred && self.ordered != Goal::Release {
            // A setpoint that was only found cannot be put back.
            self.assign(
                if matches!(self.ordered, Goal::Hold(..)) { self.ordered } else { Goal::Release },
                false,
            );
            (self.progress, self.adjusted) = (Progress::Met, Adjusted::default());
        }
        // Its parking has taken the place of whatever was found, and ends with the order.
        if wanted.is_none()
            && self.restrained.parked_at.is_some()
            && matches!(self.ordered, Goal::Adopt | Goal::Keep(_) | Goal::Leave)
        {
            (self.ordered, self.progress) = (Goal::Release, Progress::Met);
        }
        // What now differs from the goal is nobody else's doing.
        if self.progress == Progress::Held && matches!(self.ordered, Goal::Hold(..) | Goal::Release) {
            self.progress = Progress::Met;
        }
    }

    pub fn note_hand_backs(&mut self, numbers: Vec<u64>) {
        let record = &mut self.reporter.record;
        if record.is_handed_back && !record.is_handed_back_for(&numbers) {
            (record.is_handed_back, self.restrained.is_read_back, self.needs_reading) = (false, false, true);
        }
        self.hand_backs = numbers;
    }

    /// A hand-back holds for a further order only with the lease. Until then its own may have been lifted, unknown to this host.
    pub(super) fn record_hand_backs(&mut self, turn: &Turn) {
        let record = &mut self.reporter.record;
        if !record.is_handed_back {
            record.hand_backs.clear();
        } else if record.hand_backs.is_empty() || turn.now < turn.terms.change_until {
            record.hand_backs.clone_from(&self.hand_backs);
        }
    }

    /// Takes the real power that a visit has begun by measuring, if any.
    pub(super) fn note_measured(&mut self, now: Instant) {
        let Some(kw) = self.reporter.status.p_kw else {
            self.reporter.record.has_meter &= now < self.measured_at + METERLESS_AFTER;
            return;
        };
        (self.reporter.record.has_meter, self.measured_at) = (true, now);
        let cap = self.restrained.cap().filter(|_| self.restrained.is_read_back);
        self.restrained.was_within = cap.map(|cap| cap.is_met_by(&self.device, kw));
    }

    pub fn note_order_delivered(&mut self, at: Instant) {
        let is_owed = self.attempt.note_delivery(at) && !self.restrained.is_read_back;
        self.needs_reading |= is_owed && matches!(self.stage, Stage::Resting { .. });
    }

    /// A client that polls several hosts would follow this one, which cannot see what the others tell it.
    pub(super) fn can_cap_unclaimed(&self, terms: Terms) -> bool {
        self.restrained.wanted.is_some_and(Restraint::has_bound)
            && !(self.found.is_polled && terms.is_holdover)
    }

    fn is_within_cap(&self, mw: f64) -> bool {
        self.restrained.cap().is_none_or(|cap| cap.allows(mw))
    }

    fn may_ramp_beyond_cap(&self, now: Instant) -> bool {
        self.ramping.reach(now).into_iter().flatten().any(|end| !self.is_within_cap(end.p))
    }

    /// Whether all that may be in force is within the cap.
    fn is_set_within_cap(&self, reading: &Reading) -> bool {
        reading.unconfirmed_mw.iter().chain([&reading.contents.values.p]).all(|&mw| self.is_within_cap(mw))
    }

    fn parking(&self) -> Power {
        parking(&self.device, self.restrained.cap().unwrap_or_default(), self.found.resolution)
    }

    fn parking_values(&self) -> Values {
        Values::of(self.parking().into(), None, self.found.resolution)
    }

    pub(super) fn has_parking_values(&self, reading: &Reading) -> bool {
        reading.has_values(self.parking_values())
    }

    pub(super) fn has_own_parking(&self, reading: &Reading) -> bool {
        let own = self.restrained.parked_at;
        own.is_some_and(|own| reading.has_values(Values::of(own.into(), None, reading.resolution)))
    }

    /// Whether a former incarnation has parked it, for an order that has ended.
    pub(super) fn has_former_parking(&self, reading: &Reading) -> bool {
        let parked_at = self.reporter.record.parked_at.filter(|_| self.restrained.wanted.is_none());
        reading.contents.is_in_force
            && parked_at
                .is_some_and(|own| reading.has_values(Values::of(own.into(), None, reading.resolution)))
    }

    pub(super) fn is_parked(&self, reading: &Reading) -> bool {
        self.restrained.cap().is_some()
            && self.restrained.parked_at == Some(self.parking())
            && reading.holds(self.parking_values())
    }

    /// Whether it is an inverter that stands just as an order for the cap which it keeps would have parked it.
    pub(super) fn may_be_parked_at_its_cap(&self, reading: &Reading) -> bool {
        let (found, margin_mw) = (reading.contents.values, ACCURACY_SHARE * self.device.s_max_mva);
        let kept_mw = reading.limit_mw.into_iter().chain(reading.cap_mw).fold(f64::MAX, f64::min);
        self.device.kind == DeviceKind::Solar
            && reading.kept_cap.is_some()
            && found.p + margin_mw >= kept_mw
            && reading.has_values(Values { p: found.p, ..self.parking_values() })
    }

    /// Whether another host has parked or limited an inverter below where this one would. That may be for a newer order.
    pub(super) fn is_held_lower(&self, reading: &Reading) -> bool {
        let (parking, found) = (self.parking_values(), reading.contents);
        // Another order's fallback cap keeps it from being whole. Without a timer, that cap alone counts as in force.
        let has_real = found.is_whole
            || (found.is_in_force && self.device.has_timer() && !reading.is_half && reading.bridge.is_none());
        let seems_parked = has_real && reading.has_values(Values { p: found.values.p, ..parking });
        let least_mw = parking.p - reading.resolution.p.map_or(0.0, |levels| levels.step / 2.0);
        // Its own limit is rounded down to other steps.
        let limit_mw = reading.limit_mw.filter(|&mw| Some(mw) != self.restrained.own_limit_mw);
        self.device.kind == DeviceKind::Solar
            && !self.permit.is_as_left()
            && !self.has_own_parking(reading)
            && limit_mw.into_iter().chain(seems_parked.then_some(found.values.p)).any(|mw| mw < least_mw)
    }

    /// Notes whether a reading shows the order.
    pub(super) fn note_compliance(&mut self, reading: &Reading) {
        if !reading.lacks_cap {
            self.restrained.own_limit_mw = reading.limit_mw;
        }
        let is_limited = self.device.kind == DeviceKind::Solar
            && reading.limit_mw.is_some_and(|mw| self.is_within_cap(mw));
        let is_set = reading.contents.is_whole && self.is_set_within_cap(reading);
        self.restrained.may_run_out = is_set && !is_limited && !self.is_parked(reading);
        self.restrained.is_read_back = if self.restrained.hands_back() {
            self.reporter.record.is_handed_back
        } else {
            is_limited || is_set
        };
    }

    /// All that is in a device from then on is its owner's. So no write may be under way as the reading is `asked` for.
    pub(super) fn note_handed_back(&mut self, reading: &Reading, asked: Instant, terms: Terms) {
        let settled_at = self.lapse.settled_at(terms).unwrap_or(self.doubted_at + self.timing.write_delay);
        let is_clear = !reading.contents.is_in_force && !reading.lacks_fallback && !reading.owes_fallback;
        if self.restrained.hands_back() && !self.needs_reading && is_clear && settled_at <= asked {
            (self.reporter.record.is_handed_back, self.restrained.is_read_back) = (true, true);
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

    /// The write that the orders need, if any. `done` is the one that `reading` came from.
    pub(super) fn write_for_orders(
        &mut self,
        reading: &Reading,
        asked: Instant,
        done: Option<Change>,
        turn: &Turn,
    ) -> Option<(Change, Right)> {
        let is_permitted = self.permit.allows_change(turn.terms, turn.now);
        let renew_until = self.renew_until(turn.now, turn.terms);
        let has_right = is_permitted || (reading.contents.holder == self.holder && turn.now < renew_until);
        self.restrained.may_run_out &= !has_right || !self.found.is_following;
        let (change, right) = if has_right {
            let right = if is_permitted { Right::Lease } else { Right::Order(renew_until) };
            (self.change_for_orders(reading, is_permitted, done, turn)?, right)
        } else if turn.terms.is_unheld && self.can_cap_unclaimed(turn.terms) {
            (
                self.change_without_claim(reading, asked, done, turn)?,
                Right::Order(turn.now + super::READING_LASTS),
            )
        } else {
            return None;
        };
        (reading.pending != Some(change)).then_some((change, right))
    }

    fn change_for_orders(
        &mut self,
        reading: &Reading,
        is_permitted: bool,
        done: Option<Change>,
        turn @ &Turn { now, terms, .. }: &Turn,
    ) -> Option<Change> {
        let is_last_renewal =
            terms.renew_until < now + self.timing.revert || !self.renewals.allow(self.timer(), terms);
        let is_on_its_way =
            matches!(reading.pending, Some(Change::Hold(..))) && self.is_set_within_cap(reading);
        let parking =
            self.keep_parked(reading, done, turn).filter(|_| is_permitted || !self.is_held_lower(reading));
        match self.wanted() {
            // A host without the lease may have capped it since. That is left alone for as long as any of it stands.
            Wanted::HandedBack if self.reporter.record.is_handed_back => {
                let is_free =
                    !reading.contents.is_in_force && reading.kept_cap.is_none() && !reading.is_polled;
                (is_permitted && is_free && reading.owes_fallback && reading.lacks_fallback)
                    .then_some(Change::Fallback)
            }
            Wanted::HandedBack if reading.contents.is_in_force => Some(Change::Release),
            Wanted::HandedBack => reading.lacks_fallback.then_some(Change::Fallback),
            // Ending its own parking only forestalls the timer.
            Wanted::Released if !is_permitted && terms.is_unheld && !terms.is_holdover => {
                self.restrained.parked_at.take_if(|_| !reading.contents.is_in_force);
                self.has_own_parking(reading).then_some(Change::Release)
            }
            _ if self.restrained.cap().is_none() => None,
            _ if let Some(claim) = self.claim_for_timer(reading) => Some(claim),
            // Its timer would soon free it.
            _ if terms.is_holdover && terms.is_unheld && is_last_renewal => parking,
            Wanted::Setpoint(values) if self.found.is_following => {
                (!self.is_set_within_cap(reading)).then_some(Change::Adjust(values.p))
            }
            Wanted::Setpoint(_)
                if matches!(self.ordered, Goal::Hold(..)) && (is_permitted || is_on_its_way) =>
            {
                None
            }
            _ => parking,
        }
    }

    /// Without a claim it would have no timer.
    pub(super) fn claim_for_timer(&self, reading: &Reading) -> Option<Change> {
        let mark = self.mark.unwrap_or(mark_after(Claim::default(), self.timing, self.rank));
        (reading.contents.holder == Claim::default() && self.device.has_timer())
            .then_some(Change::Claim(mark))
    }

    pub(super) fn keep_parked(&self, reading: &Reading, done: Option<Change>, turn: &Turn) -> Option<Change> {
        if !self.is_parked(reading) {
            return Some(Change::Park(self.parking()));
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
        if self.device.is_connection() {
            return self.order_status_of_connection();
        }
        let (status, record) = (&self.reporter.status, &self.reporter.record);
        let cap = self
            .restrained
            .wanted
            .filter(|_| self.restrained.lifted_at.is_none())
            .map(|_| self.restrained.cap())?;
        // A host that holds over visits no more once it has missed a renewal, and the cap may have run out since.
        let is_stale = self.read_at + self.timing.revert < now && self.restrained.is_read_back;
        let is_for_all = self.hand_backs.iter().all(|number| record.hand_backs.contains(number));
        let compliance = match (cap, status.p_kw) {
            (None, _) if record.is_handed_back && is_for_all => Compliance::Complied,
            _ if self.is_failing || is_stale => Compliance::Unreachable,
            _ if !self.restrained.is_read_back || cap.is_none() => Compliance::Pending,
            _ if self.restrained.wanted == Some(Restraint::BEFORE_HAND_BACK) => Compliance::Pending,
            (Some(cap), Some(kw)) if cap.is_met_by(&self.device, kw) => Compliance::Complied,
            (_, Some(_)) => Compliance::Exceeding,
            (_, None) => match self.restrained.was_within {
                None if record.has_meter || self.may_ramp_beyond_cap(now) => Compliance::Pending,
                Some(false) => Compliance::Exceeding,
                None | Some(true) => Compliance::Unmeasured,
            },
        };
        let keeps_cap = match self.device.kind {
            _ if !self.device.has_timer() => self.restrained.is_read_back,
            DeviceKind::Solar => {
                record.cap_mw.and(self.found.cap_mw).is_some_and(|mw| self.is_within_cap(mw))
            }
            _ => self.found.rests_idle,
        };
        let is_kept_from = |mw| self.restrained.bars_setpoints() || !self.is_within_cap(mw);
        let overrides_setpoint = match self.ordered {
            Goal::Hold(_, setpoint) => is_kept_from(setpoint.p),
            Goal::Keep(values) => is_kept_from(values.p),
            Goal::Adopt | Goal::Leave | Goal::Release => false,
        };
        Some(OrderStatus {
            compliance,
            export_kw: cap.and_then(|cap| cap.export_mw).map(|mw| mw * KW_PER_MW),
            import_kw: cap.and_then(|cap| cap.import_mw).map(|mw| mw * KW_PER_MW),
            is_lasting: if cap.is_some() { keeps_cap } else { record.is_handed_back },
            overrides_setpoint,
        })
    }
}
