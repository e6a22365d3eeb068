//! The visits to one device. A *visit* reads it, and then writes for as long as something is amiss and that is permitted.

mod bridging;
mod halves;
mod restraint;
mod unclaimed;
mod wanted;

pub(crate) use wanted::Goal;

use crate::ability::Ability;
use crate::delivery::{Judge, Measured, Miss, Told};
use crate::fitness::Fitness;
use crate::holdover::Renewals;
use crate::lapse::Lapse;
use crate::permit::{Permit, has_own_marks, mark_after};
use crate::shedding::Shedding;
use crate::status::Reporter;
use crate::{
    Answer, Cause, Change, Claim, Contents, Delivery, DeviceRecord, DeviceState, DeviceStatus, Failure,
    Output, Reading, Request, Terms, Turn, Values, Writes,
};
use feederwide_controller::{DeviceCondition, Lingering};
use feederwide_model::{
    Capability, ControlMode, Device, DeviceKind, DeviceTiming, Instant, KW_PER_MW, Levels, Power, Resolution,
    tolerance,
};
use std::time::Duration;
use wanted::Wanted;

/// A write can land later than the write delay allows for, and a paused host can wake with one in hand. So while there
/// is cause to expect one the device is read every second, and then after this share of the time since.
const WATCH_SHARE: f64 = 0.125;
const CLOSEST_WATCH: Duration = Duration::from_secs(1);

/// A device is read this often while it has a change [pending](Reading::pending).
const PENDING_REST: Duration = Duration::from_millis(250);

/// A write that has waited this long for the lease is reported. A host that starts needs a grant's length and two round trips.
const LEASE_WAIT: Duration = Duration::from_secs(14);

/// A renewal must be sent within this time of the answer that it rests on.
const READING_LASTS: Duration = Duration::from_secs(10);

/// A supervisor that is this late for its own timer was not running, or its clock has jumped.
const STALL: Duration = Duration::from_millis(500);

/// A device is reported when this many writes in a row have been cut short.
const MOST_CUTS: u8 = 3;

const CUT: &str = "its writes keep being cut short, as when it answers too slowly";
const CHANGED: &str =
    "it no longer did as it was told: it has restarted or reverted, or something else has written to it";
const DERATED: &str = "it is out of service, or now publishes a limit that the setpoint is beyond";
const RESTEPPED: &str = "its steps have changed, so it holds the nearest one below its setpoint";
const NO_LEASE: &str =
    "this node may not change it, since no other node confirms that it has not been replaced";

/// By what right a write is made.
#[derive(Clone, Copy)]
enum Right {
    Lease,
    /// That of a renewal, until then.
    Renewal(Instant),
    /// An operator's order, until then. It renews no setpoint, so the end of a holdover does not cut it short.
    Order(Instant),
}

/// What the last reading showed. [`Reading`] explains most of it.
#[derive(Clone, Debug, Default)]
struct Found {
    resolution: Resolution,
    /// Whether it may hold part of a setpoint or of a bridge. Parking is neither, nor is what its owner has put in.
    is_driven: bool,
    /// Whether it holds the goal's setpoint under our claim.
    is_following: bool,
    lacks_cap: bool,
    cap_mw: Option<f64>,
    held_mw: Option<f64>,
    ceiling_mw: Option<f64>,
    rests_idle: bool,
    is_polled: bool,
    is_pending: bool,
    conflict: Option<String>,
    reading_time: Duration,
}

/// The real power that stands in place of the setpoint's, for shedding or for a cap.
#[derive(Clone, Copy, Debug, Default)]
struct Adjusted {
    /// As it was last read back and as it was last written. Either may be in the device.
    read: Option<f64>,
    written: Option<f64>,
    /// Whether the orders or its steps have changed under the setpoint, and the device has yet to show all of that.
    is_due: bool,
}

#[derive(Clone, Copy, Debug)]
enum Stage {
    /// The last visit went well. An order, a probe or a lease that it waits for brings the next forward.
    Resting { until: Instant },
    /// The last visit failed.
    Retrying { at: Instant },
    /// The driver has a request, which is a read unless there is a `change`.
    Asking { since: Instant, change: Option<Change> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Progress {
    /// The order waits for this device.
    Unmet,
    /// It does not, though the device may not have been seen to meet the goal.
    Met,
    /// The device was last seen to meet the goal, so a difference is someone else's doing.
    Held,
}

#[derive(Clone, Debug)]
pub(crate) struct DeviceVisits {
    device: Device,
    timing: DeviceTiming,
    /// By the terms of the last poll.
    rank: Option<usize>,
    ordered: Goal,
    progress: Progress,
    stage: Stage,
    answer: Option<Answer>,
    /// Whether an order or a probe has come since the device was last asked for a reading.
    needs_reading: bool,
    permit: Permit,
    pub lapse: Lapse,
    /// The claim that it has while the setpoint is ours: first the one adopted, and then our mark.
    holder: Claim,
    /// How long a setpoint lasts under that claim.
    lasts: Option<Duration>,
    mark: Option<Claim>,
    /// Whether that was chosen while no setpoint was in force. A device that restarts may forget its mark, so a former
    /// holder's can then be the same.
    is_mark_blind: bool,
    /// Since when it has been found with that mark. Where hosts share marks, a successor may have chosen the same, unless
    /// our write was read back or the lease has been confirmed since.
    marked_at: Option<Instant>,
    /// The mark and the values with which this process last found it to be its own, under this lease or the one before.
    own: Option<(Claim, Values)>,
    /// Whether the mark that follows ours has been found in its place, and ours not since.
    is_marked_over: bool,
    renewals: Renewals,
    /// When the setpoint runs out that it was last found to hold under our mark. A holdover keeps up only that one.
    own_until: Instant,
    /// Whether the last visit that ended has failed.
    is_failing: bool,
    /// Whose setpoint it can hold, if any.
    may_hold: Option<Lingering>,
    /// Whether it has come from another bus, and this one has had no commit since. Only a commit shows that the former
    /// host has left it, so until then its timer is counted from each order to release.
    is_moved: bool,
    /// Whether that count is to begin with the next poll.
    must_recount: bool,
    /// By how much the former host's last write may outlast a timer of ours.
    former_excess: Duration,
    /// When a write last went unanswered, or the start.
    doubted_at: Instant,
    /// Since when a write has been waiting for the lease.
    blocked_since: Option<Instant>,
    /// While the driver has a write that needs the lease: until when it may go on.
    permitted_until: Option<Instant>,
    /// Until when the last write may go on, if that is a renewal.
    renewing_until: Option<Instant>,
    /// How many writes have been cut short since a visit last ended.
    cuts: u8,
    unfinished: Option<halves::Unfinished>,
    fitness: Fitness,
    judge: Judge,
    pub ability: Ability,
    found: Found,
    pub shedding: Shedding,
    restrained: restraint::Restrained,
    attempt: unclaimed::Attempt,
    bridging: Option<bridging::Bridging>,
    /// When it may last have been given one, by any incarnation, unless it has been found without since.
    bridged_at: Option<Instant>,
    /// Whether it has failed to take one. It then gets only the simplest.
    has_refused_bridge: bool,
    adjusted: Adjusted,
    /// Whether the last write was to park it, or to keep it so.
    is_parking: bool,
    pub reporter: Reporter,
    /// When its cap was last read back, or else the start and how old that reading was then.
    read_at: Instant,
    recalled_age: Duration,
    /// Whether a probe has come since the last poll.
    is_probed: bool,
    polled_at: Instant,
}

impl DeviceVisits {
    pub fn new(position: usize, device: &Device, timing: DeviceTiming, now: Instant) -> Self {
        Self {
            device: *device,
            timing,
            rank: None,
            ordered: Goal::Adopt,
            progress: Progress::Unmet,
            stage: Stage::Resting { until: now },
            answer: None,
            needs_reading: false,
            permit: Permit::default(),
            lapse: Lapse::of(device, timing, now),
            holder: Claim::default(),
            lasts: None,
            mark: (!device.has_timer()).then(Claim::default),
            is_mark_blind: false,
            marked_at: None,
            own: None,
            is_marked_over: false,
            renewals: Renewals::default(),
            own_until: now,
            is_failing: false,
            may_hold: Some(Lingering::Ordered),
            is_moved: false,
            must_recount: false,
            former_excess: Duration::ZERO,
            doubted_at: now,
            blocked_since: None,
            permitted_until: None,
            renewing_until: None,
            cuts: 0,
            unfinished: None,
            fitness: Fitness::default(),
            judge: Judge::default(),
            ability: Ability::default(),
            found: Found::default(),
            shedding: Shedding::new(device),
            restrained: Default::default(),
            attempt: Default::default(),
            bridging: None,
            bridged_at: device.has_timer().then_some(now),
            has_refused_bridge: false,
            adjusted: Adjusted::default(),
            is_parking: false,
            reporter: Reporter::new(position, device.id, now),
            read_at: now,
            recalled_age: Duration::ZERO,
            is_probed: false,
            polled_at: now,
        }
    }

    /// Takes from a holdover of this process what the next one needs, should that begin before the device is marked again.
    pub fn follow(&mut self, earlier: Self, now: Instant) {
        let (span, is_writing) = (
            earlier.timer().longest_hold() + earlier.timing.write_delay,
            matches!(earlier.stage, Stage::Asking { change: Some(_), .. }),
        );
        (self.own, self.own_until) = (earlier.own, earlier.own_until);
        self.renewals = earlier.renewals;
        if is_writing {
            self.renewals.count_cut_off(span, now);
        }
    }

    pub fn recall(&mut self, mut record: DeviceRecord, now: Instant) {
        record.is_untimed &= !self.device.has_timer();
        (self.ability, self.recalled_age) =
            (Ability::recalled(record.learnt, now), Duration::from_secs(record.cap_age_s.into()));
        self.reporter.recall(record);
    }

    pub fn set_moved(&mut self, former: DeviceTiming) {
        (self.is_moved, self.may_hold) = (true, Some(Lingering::Unknown));
        self.former_excess =
            (former.write_delay + former.longest_hold()).saturating_sub(self.timing.longest_hold());
    }

    pub fn set_arrived(&mut self) {
        self.is_moved = false;
    }

    /// What is left of the controller's order, under the operator's and on the device's steps.
    fn goal(&self) -> Goal {
        self.ordered.under(self.restrained.wanted, self.found.resolution)
    }

    fn wanted(&self) -> Wanted {
        Wanted::of(&self.device, self.ordered, self.restrained.wanted, &self.shedding, self.found.resolution)
    }

    pub fn assign(&mut self, ordered: Goal, is_met: bool) {
        if std::mem::replace(&mut self.ordered, ordered) != ordered {
            // What was shed from another setpoint may be above this one.
            (self.adjusted, self.found.is_following) = (Adjusted::default(), false);
            (self.judge, self.reporter.status.delivery) = (Judge::default(), None);
        }
        // A hand-back meets a goal too, but says nothing of what the device holds.
        let (goal, is_released) = (self.goal(), is_met && ordered == Goal::Release);
        let is_met = is_met || (goal == Goal::Release && ordered != goal);
        self.is_moved &= goal == Goal::Release && !is_met;
        if self.is_moved {
            (self.reporter.status.state, self.must_recount) = (DeviceState::Unconfirmed, true);
        }
        // A write that is under way may yet give it the former setpoint.
        let is_idle = self.answer.is_none() && !matches!(self.stage, Stage::Asking { change: Some(_), .. });
        let has_lapsed =
            goal == Goal::Release && self.reporter.status.state == DeviceState::Lapsed && is_idle;
        self.progress = if is_met || has_lapsed { Progress::Met } else { Progress::Unmet };
        if is_released {
            self.lapse.shut_formers_out();
            self.may_hold = None;
        }
        if let Goal::Hold(..) = goal {
            // A successor leaves no mark in a device without a timer, so finding that unchanged proves nothing.
            if !self.device.has_timer() {
                self.permit.lost();
            }
            self.may_hold = Some(Lingering::Ordered);
        }
        (self.needs_reading, self.bridging) = (true, None);
        self.reporter.status.was_found_following = false;
    }

    pub fn probe(&mut self) {
        (self.reporter.told, self.needs_reading, self.is_probed) = (None, true, true);
    }

    pub fn on_answer(&mut self, answer: Answer) {
        assert!(
            matches!(self.stage, Stage::Asking { .. }) && self.answer.is_none(),
            "a request has one answer"
        );
        self.answer = Some(answer);
    }

    pub fn has_met_goal(&self) -> bool {
        self.progress != Progress::Unmet
    }

    pub fn has_shut_formers_out(&self) -> bool {
        self.lapse.has_shut_formers_out()
    }

    pub fn is_marking(&self) -> bool {
        self.lacks_mark() && self.reporter.status.problem.is_none()
    }

    pub fn lacks_mark(&self) -> bool {
        self.mark != Some(self.holder) && !self.restrained.hands_back()
    }

    pub fn is_marked_over(&self) -> bool {
        self.is_marked_over
    }

    pub fn awaits_lease(&self) -> bool {
        self.blocked_since.is_some() || self.permitted_until.is_some()
    }

    pub fn status(&self, now: Instant) -> DeviceStatus {
        let shed_mw = self.adjusted.read.filter(|_| self.reporter.status.state == DeviceState::Following);
        let shed_kw = shed_mw.map(|cap_mw| cap_mw * KW_PER_MW);
        let held_mw = self.found.held_mw.filter(|_| !self.reporter.record.is_handed_back);
        let held_kw = held_mw.map(|mw| mw * KW_PER_MW);
        let mut status =
            DeviceStatus { shed_kw, held_kw, order: self.order_status(now), ..self.reporter.status(now) };
        if let (DeviceState::Following, Goal::Keep(values)) = (status.state, self.goal()) {
            status.kept_kw = Some(values.p * KW_PER_MW);
        }
        if matches!(status.state, DeviceState::Released | DeviceState::Lapsed) {
            let kept_mw = self.reporter.record.cap_mw.map(|saved_mw| self.found.cap_mw.unwrap_or(saved_mw));
            let cap_mw = self.bridge().and_then(|bridge| bridge.cap_mw).or(kept_mw);
            let cap_mw = cap_mw.filter(|&cap_mw| cap_mw < self.device.most_p());
            status.fallback_kw = cap_mw.map(|cap_mw| cap_mw * KW_PER_MW);
        }
        // A former host that has not heard of the move visits it twice in this time, and restores its setpoint.
        let may_be_restored = status.state == DeviceState::Released
            && self.lapse.idle_for() < (self.timing.revert + self.former_excess) / 2;
        if self.is_moved && (may_be_restored || status.state == DeviceState::Lapsed) {
            status.state = DeviceState::Unconfirmed;
        }
        status
    }

    pub fn poll(&mut self, turn: &mut Turn) -> Option<Instant> {
        let (now, terms) = (turn.now, turn.terms);
        let expected = match self.stage {
            Stage::Resting { until: at } | Stage::Retrying { at } => at,
            Stage::Asking { .. } => self.polled_at + DeviceTiming::ANSWER_TIME,
        };
        if now > expected.max(self.polled_at) + STALL {
            self.lapse.note_stall(expected.max(self.polled_at), now, terms);
        }
        (self.polled_at, self.rank) = (now, terms.rank);
        if std::mem::take(&mut self.must_recount) {
            // Until it has arrived, no wait is long enough, and this one only holds up the next.
            self.lapse.note_timer_started(if self.is_moved { now } else { now + self.former_excess });
        }
        if let (Stage::Asking { since, change }, Some(answer)) = (self.stage, self.answer.take()) {
            match answer {
                Ok(reading) => self.take_reading(&reading, since, change, turn),
                Err(failure) => self.take_failure(failure, since, change, turn),
            }
        }
        // A cap lapses only as a session begins, which does not wait for a device that has been silent so long.
        if std::mem::take(&mut self.is_probed) && self.reporter.record.drop_old_cap() {
            self.tell(DeviceCondition::OutOfReach, turn);
        }
        let lingering = self.may_hold.filter(|_| self.is_failing && !self.lapse.has_lapsed(now, terms));
        let lingering = lingering.map(|may_hold| self.with_any_bridge(may_hold, turn));
        let outlasts_wait = lingering.is_some() && self.lapse.may_linger(now, terms);
        self.reporter.set_prospects(lingering, outlasts_wait, self.restrained.bars_setpoints(), turn.out);
        self.reporter.record.learnt = self.ability.learnt;
        self.reporter.save(turn.out);
        self.extend_write(turn);
        // A request can take many round trips. Only a timer of our own tells that from a stall.
        let next_tick = now + DeviceTiming::ANSWER_TIME;
        let to_shed = self.goal().to_shed(&self.device);
        if let (Stage::Resting { until }, Some(_)) = (&mut self.stage, to_shed) {
            *until = self.shedding.due(now).map_or(*until, |due| due.min(*until));
        }
        let is_unblocked = self.blocked_since.is_some() && self.permit.allows_change(terms, now);
        let wanted_at = if terms.is_holdover { self.next_use_in_holdover(now, terms) } else { Some(now) };
        match self.stage {
            Stage::Asking { .. } => Some(next_tick),
            _ if wanted_at.is_none_or(|at| now < at) => wanted_at,
            Stage::Resting { until } if now < until && !self.needs_reading && !is_unblocked => Some(until),
            Stage::Retrying { at } if now < at => Some(at),
            Stage::Resting { .. } | Stage::Retrying { .. } => {
                (self.stage, self.needs_reading) = (Stage::Asking { since: now, change: None }, false);
                turn.out.push(Output::Request(self.reporter.position, Request::Read));
                Some(next_tick)
            }
        }
    }

    /// Keeps the write that is under way in step with the lease. A slow device needs more than what was left of one term.
    fn extend_write(&mut self, turn: &mut Turn) {
        let Stage::Asking { since, change: Some(_) } = self.stage else { return };
        let renew_until = self.renew_own_until(since, turn.terms);
        let (told, until) = match (&mut self.permitted_until, &mut self.renewing_until) {
            (Some(told), _) => (told, turn.terms.change_until),
            (None, Some(told)) => (told, renew_until),
            (None, None) => return,
        };
        if std::mem::replace(told, until) != until {
            turn.out.push(Output::Extend(self.reporter.position, until));
        }
    }

    /// When a visit can next lead to a write, if ever. Any other would only take the device's gateway from a successor.
    fn next_use_in_holdover(&self, now: Instant, terms: Terms) -> Option<Instant> {
        let is_capping = self.can_cap_unclaimed(terms);
        if self.may_be_left_with_half(now) || (is_capping && terms.is_unheld) {
            return Some(now);
        }
        let due = self.shedding.due(now).into_iter().fold(self.renewals.due(terms), Instant::min);
        // Marks that hosts share could come round between two renewals.
        let can_wait =
            has_own_marks(self.timing, self.rank) && !self.is_order_open(now) && !self.adjusted.is_due;
        let renewal =
            (now < self.own_until && self.device.has_timer()).then_some(if can_wait { due } else { now });
        renewal.into_iter().chain(is_capping.then_some(now + CLOSEST_WATCH)).min()
    }

    fn take_reading(&mut self, reading: &Reading, asked: Instant, change: Option<Change>, turn: &mut Turn) {
        self.note_found(reading);
        let (contents, is_driven) = (reading.contents, self.found.is_driven);
        if let Some(change) = change {
            self.note_writes(change, Writes::Settled, turn);
            if self.permitted_until.take().is_some() && self.is_effect_of(change, reading) {
                self.permit.left(contents);
            }
            if matches!(change, Change::Hold(..) | Change::Park(_) | Change::Renew | Change::Bridge(_)) {
                // It may have been parked under another host's claim.
                let lasts = if self.is_parking { contents.lasts } else { self.lasts };
                self.renewals.schedule(asked, lasts.unwrap_or_default(), reading, self.timing);
                self.lapse.set_untimed(contents.lasts.is_none());
            }
        }
        // A device that restarts may keep its setpoint, and forget its timer. That is started again as soon as it is marked.
        if is_driven
            && contents.lasts.is_none()
            && self.own.is_some_and(|(_, values)| reading.has_values(values))
        {
            self.lapse.set_untimed(true);
            self.renewals.schedule(asked, Duration::ZERO, reading, self.timing);
        }
        if change == Some(Change::Claim(contents.holder)) {
            self.marked_at = Some(Instant::default());
        }
        let was_marked = self.mark == Some(self.holder);
        let shows_successor = was_marked
            && self.device.has_timer()
            && contents.holder == mark_after(self.holder, self.timing, None);
        let is_new_successor = shows_successor && !self.is_marked_over;
        self.is_marked_over = (self.is_marked_over || shows_successor) && self.mark != Some(contents.holder);
        self.permit.found(contents, turn.now);
        self.fitness.note_reading(reading.reading_time, self.timing, turn.now);
        if matches!(change, Some(Change::Rehearse(_))) {
            self.fitness.note_rehearsal(true, self.timing, turn.now);
        }
        if is_driven {
            self.lapse.note_in_force(asked, contents.lasts, turn.terms);
            if self.reporter.status.state == DeviceState::Lapsed {
                self.reporter.status.state = DeviceState::Unconfirmed;
            }
        }
        self.recognise(reading, turn);
        self.note_finished(reading, change);
        self.bridged_at.take_if(|_| contents.is_whole || !is_driven);
        self.reporter.status.drops_idle_connections = reading.drops_idle;
        self.reporter.status.fallback_problem.clone_from(&reading.fallback_problem);
        if change.is_none() {
            self.reporter.status.set_measured(Some(reading));
            let measured = reading.terminals.and_then(|at| Measured::new(at, reading.lacks_q_meter));
            self.ability.note_reading(&self.device, reading.service, measured, turn.now);
            self.reporter.unordered.note(&self.device, is_driven, reading.cap_mw, measured, turn.now);
        } else if is_driven {
            self.reporter.unordered.note(&self.device, is_driven, reading.cap_mw, None, turn.now);
        }
        let limits = Some(self.own_limits());
        // An order may be lifted at any time, and its cap then gives way to the case's.
        let least_mw = self.device.fallback_mw.unwrap_or(self.device.s_max_mva);
        let may_rise =
            self.device.kind == DeviceKind::Solar && (self.restrained.cap().is_some() || reading.lacks_cap);
        let cap_mw = reading.cap_mw.map(|mw| if may_rise { mw.max(least_mw) } else { mw });
        let record = &mut self.reporter.record;
        (record.make, record.limits) = (Some((self.device.kind, self.device.s_max_mva)), limits);
        (record.cap_mw, record.cap_age_s) = (cap_mw, 0);
        record.memo = reading.memo.clone();
        record.is_untimed = !self.device.has_timer();
        record.serial = reading.serial.clone().or(record.serial.take());
        (self.read_at, self.recalled_age) = (turn.now, Duration::ZERO);
        if let Some(setpoint) = self.goal().to_shed(&self.device) {
            // Only the first reading of a visit moves the cap, so that every visit ends.
            if change.is_none() {
                self.shedding.step(setpoint, self.counted_on().capability, reading.terminals, turn.now);
            }
        }
        if self.needs_reading || is_new_successor {
            // A reading from before an order is no evidence for it, and a successor may change the terms.
            self.stage = Stage::Resting { until: turn.now };
            return;
        }
        let for_orders = self.write_for_orders(reading, asked, change, turn);
        match for_orders.or_else(|| self.write_for_goal(reading, change, turn)) {
            None => self.rest_at(reading, asked, turn),
            Some((next, right)) if Some(next) != change => {
                self.is_parking = for_orders.is_some() && matches!(next, Change::Park(_) | Change::Renew);
                self.write(next, right, reading, turn)
            }
            Some(_) if for_orders.is_some() => {
                self.fail_at(None, "it does not keep the order that is written to it".into(), asked, turn)
            }
            Some(_) => self.fail_at(change, "it does not keep what is written to it".into(), asked, turn),
        }
    }

    fn note_found(&mut self, reading: &Reading) {
        let counts = |levels: Option<Levels>, mw: f64| levels.map(|levels| (mw / levels.step).round());
        let (before, now, mw) = (self.found.resolution.p, reading.resolution.p, reading.contents.values.p);
        let is_as_before =
            self.permit.contents().is_some_and(|last| counts(before, last.values.p) == counts(now, mw));
        // The same share of another `WMax` is still our setpoint.
        if self.found.is_following && before != now && is_as_before {
            self.adjusted = Adjusted { read: Some(mw), written: Some(mw), is_due: true };
        }
        self.found = Found {
            resolution: reading.resolution,
            lacks_cap: reading.lacks_cap,
            cap_mw: reading.cap_mw,
            held_mw: reading.held_mw,
            ceiling_mw: reading.ceiling_mw,
            rests_idle: reading.rests_idle,
            is_polled: reading.is_polled,
            is_pending: reading.pending.is_some(),
            conflict: reading.conflict.clone(),
            reading_time: reading.reading_time,
            ..Found::default()
        };
        self.note_compliance(reading);
        let is_only_parked = self.is_parked(reading) && !reading.may_follow_session;
        self.found.is_driven =
            reading.contents.is_in_force && !is_only_parked && !self.reporter.record.is_handed_back;
    }

    /// Whether a write has done what it should, and nothing else has happened to the device meanwhile.
    fn is_effect_of(&self, change: Change, reading: &Reading) -> bool {
        let (Some(before), after) = (self.permit.contents(), reading.contents) else { return false };
        let holds = |values| after.holder == before.holder && reading.holds(values);
        match change {
            Change::Claim(holder) => after == Contents { holder, lasts: after.lasts, ..before },
            Change::Hold(_, setpoint, shed_mw) => holds(Values::of(setpoint, shed_mw, reading.resolution)),
            Change::Park(power) => holds(Values::of(power.into(), None, reading.resolution)),
            Change::Adjust(p) => holds(Values { p, ..before.values }),
            Change::Release | Change::Fallback | Change::Rehearse(_) => {
                after.holder == before.holder && !after.is_in_force
            }
            Change::Bridge(_) => {
                after.holder == before.holder && (!after.is_in_force || self.is_on_bridge(reading))
            }
            Change::Renew => false,
        }
    }

    /// Notes whose setpoint the device holds.
    fn recognise(&mut self, reading: &Reading, turn: &mut Turn) {
        let Contents { holder, lasts, values, is_whole, .. } = reading.contents;
        let is_in_force = self.found.is_driven;
        if self.goal() == Goal::Adopt
            && (holder != Claim::default() || (is_whole && is_in_force && !self.device.has_timer()))
        {
            (self.ordered, self.holder, self.lasts) = (Goal::Keep(values), holder, lasts);
        }
        if self.mark == Some(holder) && self.holder != holder {
            (self.holder, self.lasts) = (holder, lasts);
            // A former incarnation that renews without a lease may have read the device just before.
            if is_in_force && turn.terms.renew_until > turn.terms.change_until {
                self.lapse.expect_write(turn.now + DeviceTiming::ANSWER_TIME);
            }
        }
        let is_marked = self.mark == Some(holder);
        let has_setpoint = is_in_force && !self.is_on_bridge(reading);
        self.lapse.note_found(is_marked && !self.is_mark_blind, has_setpoint, turn.now, turn.terms);
        // Marks come round, so without the lease a mark is ours only if it has been so without a break.
        self.marked_at = is_marked.then(|| self.marked_at.unwrap_or(turn.now));
        let is_ours = self
            .marked_at
            .is_some_and(|at| at < turn.terms.confirmed_at || has_own_marks(self.timing, self.rank));
        let is_unbroken = turn.now < self.own_until && (is_ours || self.own == Some((holder, values)));
        self.found.is_following = self.follows(reading);
        self.note_adjusted(reading);
        let is_own = self.found.is_following && (is_unbroken || (is_marked && !turn.terms.is_holdover));
        self.own = (is_own && (is_ours || is_unbroken)).then_some((holder, values));
        // A device that polls could not show a successor's mark, so its setpoint is not held over.
        self.own_until = if is_own && !reading.is_polled { turn.now + self.timing.revert } else { turn.now };
        let is_met = self.found.is_following || (self.goal() == Goal::Release && !has_setpoint);
        if is_in_force && !is_met && (self.progress == Progress::Held || self.may_hold.is_none()) {
            self.may_hold = Some(Lingering::Unknown);
        }
        match self.goal() {
            Goal::Keep(_) if is_met && self.mark == Some(holder) => self.progress = Progress::Held,
            _ if is_met => {}
            // It has changed under our mark, so this is a late write. No order may come to put that right.
            Goal::Keep(_) | Goal::Leave if is_in_force && self.progress == Progress::Held => {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            Goal::Keep(_) | Goal::Leave if !is_in_force && self.mark == Some(holder) => {
                (self.ordered, self.progress) = (Goal::Leave, Progress::Held)
            }
            // Our mark may yet make it whole, if its timers are unequal. It is judged, and renewed, only then.
            Goal::Keep(_) if is_in_force && !is_whole && self.mark != Some(holder) => {}
            Goal::Keep(_) if reading.is_half && is_marked => {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            // No timer ends what a former incarnation has left unfinished.
            Goal::Adopt | Goal::Leave
                if !self.device.has_timer() && (reading.is_half || reading.is_whole_but_for_cap) =>
            {
                (self.ordered, self.progress) = (Goal::Release, Progress::Met)
            }
            Goal::Adopt | Goal::Keep(_) | Goal::Leave => self.ordered = Goal::Leave,
            Goal::Hold(..) | Goal::Release if self.progress == Progress::Held => {
                self.progress = Progress::Met;
                let may_be_successor = turn.terms.is_holdover && (is_in_force || !is_marked);
                self.report(DeviceState::Unconfirmed, (!may_be_successor).then(|| CHANGED.into()), turn);
            }
            Goal::Hold(..) | Goal::Release => {}
        }
    }

    fn follows(&self, reading: &Reading) -> bool {
        let goal = self.goal();
        // A mark that was cut short has changed nothing but some timers, and completing it needs the lease.
        let is_half_marked = matches!(goal, Goal::Keep(_))
            && reading.partial_claim == Some(mark_after(self.holder, self.timing, self.rank))
            && self.mark != Some(self.holder);
        let is_whole = reading.contents.is_whole
            || is_half_marked
            || (self.adjusted.is_due && reading.is_whole_but_for_cap);
        let has = |mw| goal.values(mw, reading.resolution).is_some_and(|values| reading.has_values(values));
        is_whole
            && (has(self.adjusted.read) || has(self.adjusted.written))
            && reading.contents.holder == self.holder
            && !self.has_own_parking(reading)
    }

    fn note_adjusted(&mut self, reading: &Reading) {
        let holds =
            |mw| self.goal().values(mw, reading.resolution).is_some_and(|values| reading.holds(values));
        let (has_written, has_wanted) = (holds(self.adjusted.written), holds(self.lowered()));
        if has_written {
            self.adjusted.read = self.adjusted.written;
        }
        self.adjusted.is_due &=
            self.found.is_following && (self.needs_reading || !has_wanted || reading.lacks_cap);
    }

    /// The real power that is wanted in place of the setpoint's own.
    fn lowered(&self) -> Option<f64> {
        let Wanted::Setpoint(wanted) = self.wanted() else { return None };
        (self.goal().values(None, self.found.resolution)?.p != wanted.p).then_some(wanted.p)
    }

    /// The first of the changes that the device needs. Only what is in force is released, so a device that refuses
    /// writes meets a release once it has reverted.
    fn needed_change(&self, reading: &Reading) -> Option<Change> {
        let (holder, is_in_force) = (reading.contents.holder, self.found.is_driven);
        match self.goal() {
            _ if self.bridging.is_some() => None,
            Goal::Release if is_in_force => Some(Change::Release),
            _ if self.mark != Some(holder) => {
                // A successor is overtaken in its turn, so that it can see that.
                let own = self.mark.filter(|_| !self.is_marked_over);
                Some(Change::Claim(own.unwrap_or(mark_after(holder, self.timing, self.rank))))
            }
            Goal::Hold(session, setpoint) if !self.found.is_following => {
                Some(Change::Hold(session, setpoint, self.lowered()))
            }
            _ if is_in_force => None,
            _ if reading.lacks_fallback => Some(Change::Fallback),
            _ => self
                .fitness
                .rehearsal(self.polled_at)
                .filter(|_| self.goal() == Goal::Release)
                .map(Change::Rehearse),
        }
    }

    /// For a device that follows its setpoint. Nothing waits for this, so unless a change `is_permitted` it only sheds less.
    /// That goes back towards what was committed, and needs no more than a renewal does. Nor does what an order has made due.
    fn needed_adjustment(
        &self,
        reading: &Reading,
        done: Option<Change>,
        is_permitted: bool,
    ) -> Option<Change> {
        let (Wanted::Setpoint(wanted), true) = (self.wanted(), self.found.is_following) else { return None };
        let from_mw = self.goal().values(self.adjusted.read, reading.resolution)?.p;
        let sheds = from_mw != wanted.p && (is_permitted || self.shedding.gives_way(wanted.p, from_mw));
        let is_needed =
            self.adjusted.is_due || (done.is_none() && (sheds || (reading.lacks_cap && is_permitted)));
        (is_needed && reading.pending.is_none()).then_some(Change::Adjust(wanted.p))
    }

    /// The write that the goal needs, if any may be made. `done` is the one that `reading` came from.
    fn write_for_goal(
        &mut self,
        reading: &Reading,
        done: Option<Change>,
        turn: &Turn,
    ) -> Option<(Change, Right)> {
        let (now, terms) = (turn.now, turn.terms);
        let needed = self.keep_bridging(reading, done, turn).or_else(|| self.needed_change(reading));
        let needed = needed.filter(|&change| self.orders_allow(change) && reading.pending != Some(change));
        let follows = self.found.is_following;
        let is_permitted = self.permit.allows_change(terms, now);
        self.blocked_since = needed.filter(|_| !is_permitted).map(|_| self.blocked_since.unwrap_or(now));
        let renew_until = self.renew_own_until(now, terms);
        let may_renew = now < renew_until && self.renewals.allow(self.timer(), terms);
        let renewal = Right::Renewal(renew_until);
        Some(match needed.or_else(|| self.needed_adjustment(reading, done, is_permitted)) {
            // One that has had no effect is not made again, but reported.
            Some(change) if is_permitted || Some(change) == done => (change, Right::Lease),
            Some(change @ Change::Adjust(_)) if may_renew => (change, renewal),
            Some(Change::Release) if may_renew && self.permit.allows_release_without_lease(terms) => {
                (Change::Release, renewal)
            }
            _ if !follows && done != Some(Change::Release) && self.may_release_half(reading, turn) => {
                (Change::Release, Right::Renewal(self.renew_until(now, terms)))
            }
            _ if follows && done != Some(Change::Renew) && self.renewals.due(terms) <= now && may_renew => {
                (Change::Renew, renewal)
            }
            _ => return None,
        })
    }

    /// Ends a visit that has nothing to write.
    fn rest_at(&mut self, reading: &Reading, asked: Instant, turn: &mut Turn) {
        let state = match self.found {
            Found { is_following: true, .. } => DeviceState::Following,
            Found { is_driven: true, .. } if !self.is_on_bridge(reading) => DeviceState::Unconfirmed,
            _ => self.state_when_released(asked, turn.terms),
        };
        self.rest(state, asked, turn)
    }

    /// Until when a write may be made that needs no lease. That rests on the mark, which a device without a timer lacks.
    fn renew_until(&self, read_at: Instant, terms: Terms) -> Instant {
        if self.device.has_timer() { terms.renew_until.min(read_at + READING_LASTS) } else { read_at }
    }

    /// The same for one that keeps up a setpoint.
    fn renew_own_until(&self, read_at: Instant, terms: Terms) -> Instant {
        self.renew_until(read_at, terms).min(if terms.is_holdover { self.own_until } else { Instant::NEVER })
    }

    fn state_when_released(&mut self, asked: Instant, terms: Terms) -> DeviceState {
        let is_settled = match self.bridging {
            Some(_) => self.lapse.is_settled(asked, terms),
            None => self.lapse.note_released(asked, terms),
        };
        match self.goal() {
            Goal::Hold(..) => DeviceState::Unconfirmed,
            Goal::Release if !is_settled => DeviceState::Unconfirmed,
            _ => DeviceState::Released,
        }
    }

    fn write(&mut self, change: Change, right: Right, reading: &Reading, turn: &mut Turn) {
        match change {
            Change::Claim(holder) if self.mark == Some(holder) => {}
            Change::Claim(holder) => (self.mark, self.is_mark_blind) = (Some(holder), !self.found.is_driven),
            Change::Hold(_, _, mw) => {
                (self.adjusted, self.restrained.parked_at) =
                    (Adjusted { read: mw, written: mw, is_due: false }, None)
            }
            Change::Adjust(_) => (self.adjusted.written, self.restrained.parked_at) = (self.lowered(), None),
            Change::Park(power) => self.restrained.parked_at = Some(power),
            Change::Renew | Change::Release | Change::Bridge(_) | Change::Fallback | Change::Rehearse(_) => {}
        }
        // A visit can end without a report, and `assign` must not take the device for lapsed after this write.
        if matches!(change, Change::Hold(..)) {
            self.reporter.status.state = DeviceState::Unconfirmed;
            if self.lasts.is_none() {
                self.lapse.set_untimed(true);
            }
        }
        self.stage = Stage::Asking { since: turn.now, change: Some(change) };
        let until = match right {
            Right::Lease => turn.terms.change_until,
            Right::Renewal(until) | Right::Order(until) => until,
        };
        self.permitted_until = matches!(right, Right::Lease).then_some(until);
        self.renewing_until = matches!((change, right), (Change::Renew, Right::Renewal(_))).then_some(until);
        let request = Request::Write { change, holder: reading.contents.holder, until };
        turn.out.push(Output::Request(self.reporter.position, request));
    }

    fn note_writes(&mut self, change: Change, writes: Writes, turn: &Turn) {
        if writes == Writes::None || self.is_mark_of_released(change) || matches!(change, Change::Rehearse(_))
        {
            return;
        }
        if matches!(change, Change::Bridge(_)) {
            self.bridged_at = Some(turn.now);
        }
        if writes == Writes::InDoubt {
            self.doubted_at = turn.now;
            self.lapse.expect_write(turn.now);
        }
        if !matches!(change, Change::Release | Change::Fallback) {
            self.lapse.note_timer_started(turn.now);
            let delay = if writes == Writes::InDoubt { self.timing.write_delay } else { Duration::ZERO };
            // Parking keeps no setpoint up, and may go on for ever.
            if !self.is_parking {
                self.renewals.count(self.timer().longest_hold() + delay, turn.now, turn.terms);
            }
        }
    }

    /// The timings, with the length that the timer has while the setpoint is ours.
    fn timer(&self) -> DeviceTiming {
        DeviceTiming { revert: self.lasts.unwrap_or_default(), ..self.timing }
    }

    /// Such a write puts nothing in force, however late it lands.
    fn is_mark_of_released(&self, change: Change) -> bool {
        let was_released = self.permit.contents().is_some() && !self.found.is_driven;
        matches!(change, Change::Claim(_)) && was_released
    }

    fn take_failure(&mut self, failure: Failure, asked: Instant, change: Option<Change>, turn: &mut Turn) {
        (self.permitted_until, self.bridging) = (None, None);
        self.has_refused_bridge |= matches!(
            (change, &failure.cause),
            (Some(Change::Bridge(_)), Cause::Faulty(_) | Cause::Unanswered(_))
        );
        if let Some(change) = change {
            self.note_writes(change, failure.writes, turn);
            self.note_unfinished(change, failure.writes, turn.now);
            if self.found.lacks_cap && failure.writes == Writes::InDoubt {
                self.reporter.record.cap_mw = None;
            }
            if self.is_mark_of_released(change) {
                self.lapse.note_released(asked, turn.terms);
            }
        }
        if matches!(failure.cause, Cause::Stranger(_)) {
            self.reporter.record.cap_mw = None;
        }
        let is_unanswered = matches!(failure.cause, Cause::Unanswered(_));
        match failure.cause {
            Cause::Interrupted => self.stage = Stage::Resting { until: turn.now },
            Cause::Outdated if self.cuts + 1 < MOST_CUTS => {
                (self.stage, self.cuts) = (Stage::Resting { until: turn.now }, self.cuts + 1)
            }
            Cause::Outdated => self.fail_at(change, CUT.into(), asked, turn),
            Cause::Faulty(_) | Cause::Unanswered(_) | Cause::Inexpressible(_)
                if matches!(change, Some(Change::Rehearse(_))) && !self.needs_reading =>
            {
                // The next setpoint will be one that its registers can express.
                self.fitness.note_rehearsal(
                    matches!(failure.cause, Cause::Inexpressible(_)),
                    self.timing,
                    turn.now,
                );
                let state = self.state_when_released(asked, turn.terms);
                self.rest(state, asked, turn);
            }
            Cause::Inexpressible(problem) => {
                self.tell(DeviceCondition::Ready(self.counted_on()), turn);
                self.fail(problem, asked, turn);
            }
            // It can still take setpoints.
            Cause::Faulty(problem) | Cause::Unanswered(problem)
                if change == Some(Change::Fallback) && !self.needs_reading =>
            {
                self.reporter.status.fallback_problem =
                    Some(format!("its fallback is not in force: {problem}"));
                let state = self.state_when_released(asked, turn.terms);
                self.rest(state, asked, turn);
            }
            Cause::Faulty(problem) | Cause::Unanswered(problem) | Cause::Stranger(problem) => {
                if self.reporter.status.problem.as_deref().is_none_or(|problem| problem == DERATED) {
                    self.lapse.note_lost(asked);
                }
                if change.is_none() {
                    self.reporter.status.set_measured(None);
                    (self.reporter.status.delivery, self.found.held_mw) = (None, None);
                    self.reporter.record.set_age(self.recalled_age + (turn.now - self.read_at));
                    self.reporter.unordered.note_lost();
                    self.lapse.note_missed(asked);
                    self.permit.lost();
                    self.fitness.note_lost();
                }
                // A write follows a reading that may have shown a setpoint, which is judged as of then.
                let asked = if change.is_none() { turn.now } else { asked };
                self.fail_at(change, problem, asked, turn);
                if is_unanswered && matches!(change, Some(Change::Hold(..))) {
                    self.fitness.note_unanswered();
                }
            }
        }
    }

    /// Ends a visit in which the device could not be read, or has not taken this change.
    fn fail_at(&mut self, change: Option<Change>, problem: String, asked: Instant, turn: &mut Turn) {
        if let Some(Change::Hold(_, setpoint, _)) = change {
            self.fitness.note_refused(setpoint, &problem);
        }
        self.tell(DeviceCondition::OutOfReach, turn);
        self.fail(problem, asked, turn);
    }

    /// Ends a visit that has failed.
    fn fail(&mut self, problem: String, asked: Instant, turn: &mut Turn) {
        self.is_failing = true;
        let has_lapsed = self.lapse.has_lapsed(asked, turn.terms);
        if has_lapsed {
            self.lapse.forget_timer();
        }
        let is_met = self.has_met_goal() || (has_lapsed && self.goal() == Goal::Release);
        self.progress = if is_met { Progress::Met } else { Progress::Unmet };
        (self.stage, self.blocked_since) =
            (Stage::Retrying { at: turn.now + DeviceTiming::RETRY_AFTER }, None);
        let state = if has_lapsed { DeviceState::Lapsed } else { DeviceState::Unconfirmed };
        self.report(state, Some(problem), turn);
    }

    /// Ends a visit in which the device has answered.
    fn rest(&mut self, state: DeviceState, asked: Instant, turn: &mut Turn) {
        let now = turn.now;
        self.is_failing = false;
        if matches!(
            (self.goal(), state),
            (Goal::Hold(..), DeviceState::Following) | (Goal::Release, DeviceState::Released)
        ) {
            self.progress = Progress::Held;
        }
        let is_stuck = state == DeviceState::Unconfirmed
            && matches!(self.goal(), Goal::Hold(..) | Goal::Release)
            && self.blocked_since.is_some_and(|since| since + LEASE_WAIT <= now);
        if state == DeviceState::Following {
            self.fitness.note_taken();
        }
        let miss = self.judge_delivery(state, now);
        self.reporter.record.limits = Some(self.own_limits());
        let unfit = self.fitness.problem();
        let condition =
            if unfit.is_some() || self.ability.learnt.seen.is_some() || self.restrained.bars_setpoints() {
                DeviceCondition::OutOfReach
            } else {
                DeviceCondition::Ready(self.counted_on())
            };
        self.tell(condition, turn);
        let capability = self.ability.in_service(&self.device, self.found.resolution.capability);
        let able = Resolution { capability, ..self.found.resolution };
        let problem = match (state, self.goal()) {
            (DeviceState::Following, Goal::Hold(_, held)) if let Goal::Hold(_, proved) = self.ordered => {
                let is_off = (proved.p.abs() - held.told_p().abs()).max((proved.q - held.q).abs())
                    > tolerance::DEVICE_MW;
                (!able.allows(proved.power()))
                    .then_some(DERATED)
                    .or(is_off.then_some(RESTEPPED))
                    .map(String::from)
            }
            // Its real power may be a lifted cap, which need not fit the circle.
            (DeviceState::Following, Goal::Keep(Values { p, curve })) => {
                self.reporter.status.was_found_following = true;
                let parts =
                    [Power { p, q: 0.0 }, Power { p: 0.0, q: curve.map_or(0.0, |curve| curve.0[1].q) }];
                let derated = parts.iter().any(|&part| !able.allows(part)).then_some(DERATED);
                derated.or((self.goal() != self.ordered).then_some(RESTEPPED)).map(String::from)
            }
            (DeviceState::Following, _) => None,
            _ => unfit,
        };
        let problem = problem.or_else(|| self.delivery_problem(state, miss));
        self.report(state, is_stuck.then(|| NO_LEASE.into()).or(problem), turn);

        if self.may_be_left_with_half(now) {
            self.doubted_at = now;
        }
        let since_doubt = now - self.doubted_at.max(turn.terms.all_heard_since);
        let longest_rest = match self.found {
            Found { is_pending: true, .. } => PENDING_REST,
            Found { is_polled: true, .. } => DeviceTiming::RETRY_AFTER.min(self.timing.visit_interval()),
            _ => self.timing.visit_interval(),
        };
        let watch = since_doubt.mul_f64(WATCH_SHARE).max(CLOSEST_WATCH).min(longest_rest);
        let renewal =
            Some(self.renewals.due(turn.terms)).filter(|&due| state == DeviceState::Following && due > now);
        let settled = self.lapse.settled_at(turn.terms).filter(|&settled_at| settled_at > asked);
        let dues =
            [renewal, settled, self.judge.reading_due(now), self.restraint_due(turn), self.bridge_due(now)];
        self.stage = Stage::Resting { until: dues.into_iter().flatten().fold(now + watch, Instant::min) };
    }

    /// Holds what this visit has measured against the setpoint. That of the visit which writes it begins the count.
    fn judge_delivery(&mut self, state: DeviceState, now: Instant) -> Option<Miss> {
        let (goal, steps) = (self.goal(), self.found.resolution);
        let proved_mw = match goal {
            _ if state != DeviceState::Following => None,
            Goal::Hold(_, setpoint) => Some(setpoint.p),
            // Its real power may be a lifted cap.
            Goal::Keep(_) if self.device.control == ControlMode::Curve => Some(0.0),
            Goal::Keep(values) => Some(values.p),
            Goal::Adopt | Goal::Leave | Goal::Release => None,
        };
        let told = proved_mw.zip(goal.values(None, steps)).map(|(proved_mw, own)| {
            let p = self.restrained.cap().and_then(|cap| cap.replace(own.p, steps.p)).unwrap_or(own.p);
            let shed_mw = self.adjusted.read.filter(|&mw| self.shedding.gives_way(p, mw));
            Told { values: Values { p, ..own }, proved_mw, shed_mw }
        });
        let (device, measured) = (&self.device, self.ability.measured);
        let had_missed = self.judge.delivery() == Delivery::Missed;
        let miss = self.judge.see(device, told, measured, now);
        miss.into_iter().for_each(|miss| self.ability.note_miss(device, miss, !had_missed, now));
        if let Some(told) = told.filter(|_| had_missed && self.judge.delivery() == Delivery::Verified) {
            self.ability.note_arrived(device, told.values.p);
        }
        let is_measured = measured.is_some_and(|at| at.q.is_some() || device.q_per_p.is_some());
        self.reporter.status.delivery = match self.judge.delivery() {
            Delivery::Verified if !is_measured => Some(Delivery::Unverified),
            delivery => told.map(|_| delivery),
        };
        self.reporter.status.delivery_problem = self.ability.problem(now);
        miss
    }

    /// A mode of its own counts only unless the measurements show it to be harmless.
    fn delivery_problem(&self, state: DeviceState, miss: Option<Miss>) -> Option<String> {
        let is_unverified = self.reporter.status.delivery == Some(Delivery::Unverified);
        match (miss, self.found.conflict.clone()) {
            (Some(miss), Some(conflict)) => Some(format!("{miss}: {conflict}")),
            (Some(miss), None) => Some(miss.to_string()),
            (None, conflict) => conflict.filter(|_| is_unverified && state == DeviceState::Following),
        }
    }

    /// What it can do, whatever the orders are.
    fn own_limits(&self) -> Capability {
        self.ability.counted_on(&self.device, self.found.resolution.capability)
    }

    fn counted_on(&self) -> Resolution {
        Resolution { capability: self.kept_cap().narrow(self.own_limits()), ..self.found.resolution }
    }

    fn tell(&mut self, condition: DeviceCondition, turn: &mut Turn) {
        let levels = self.found.resolution.p.filter(|_| condition != DeviceCondition::OutOfReach);
        self.reporter.status.step_kw = levels.map(|levels| levels.step * KW_PER_MW);
        self.reporter.record.learnt = self.ability.learnt;
        self.reporter.tell(condition, turn.out);
    }

    fn report(&mut self, state: DeviceState, problem: Option<String>, turn: &mut Turn) {
        (self.reporter.status.state, self.cuts) = (state, 0);
        self.reporter.end_visit(problem, turn.now, turn.out);
    }
}
