//! The visits to one device. A *visit* reads it, and then writes for as long as something is amiss and that is permitted.

mod bridging;
mod connection;
mod ending;
mod halves;
mod readings;
mod relief;
mod replacing;
mod restraint;
mod unclaimed;
mod unexplained;
mod wanted;
mod writes;

pub use connection::LimitsStatus;
pub(crate) use wanted::Goal;

use crate::ability::Ability;
use crate::conduct::ConductWatch;
use crate::delivery::{Judge, Measured, Miss, Told};
use crate::fitness::Fitness;
use crate::holdover::Renewals;
use crate::lapse::Lapse;
use crate::permit::{Permit, has_own_marks, mark_after};
use crate::ramping::Ramping;
use crate::shedding::Shedding;
use crate::status::Reporter;
use crate::{
    Answer, Cause, Change, Claim, Contents, Delivery, DeviceRecord, DeviceState, DeviceStatus, Failure,
    Output, Reading, Request, Terms, Turn, Values, Writes,
};
use feederwide_controller::{DeviceCondition, Lingering};
use feederwide_model::{
    Capability, ControlMode, Device, DeviceId, DeviceKind, DeviceTiming, InjectionRange, Instant, KW_PER_MW,
    Levels, Power, Resolution, tolerance,
};
use replacing::Replacing;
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
    /// Whether that lacks only its last writes, which are to be made without the lease.
    is_unfinished: bool,
    lacks_cap: bool,
    has_spare_ramp: bool,
    cap_mw: Option<f64>,
    limit_mw: Option<f64>,
    held_mw: Option<f64>,
    rests_idle: bool,
    is_polled: bool,
    is_pending: bool,
    /// Whether that is only another real power, for a setpoint that it has confirmed. One that sheds may always have one.
    is_adjusting: bool,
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
    /// Whether the end of the lease has cut the writing of the setpoint short, and nothing has been written since.
    is_cut: bool,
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
    /// holder's can then be the same, unless that has another rank.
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
    /// Whether a successor has failed at it, so that a holdover must know whether it still answers.
    is_missed: bool,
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
    conduct: ConductWatch,
    ramping: Ramping,
    found: Found,
    pub shedding: Shedding,
    pub relief: relief::Relief,
    restrained: restraint::Restrained,
    /// Whether its host may have lost orders, and whether that is known not to matter here.
    doubt: Option<crate::Doubt>,
    is_cap_explained: bool,
    /// The numbers of the orders that hand it back.
    hand_backs: Vec<u64>,
    /// When it last measured its power, or the start.
    measured_at: Instant,
    attempt: unclaimed::Attempt,
    bridging: Option<bridging::Bridging>,
    /// When it may last have been given one, by any incarnation, unless it has been found without since.
    bridged_at: Option<Instant>,
    /// Whether it has failed to take one. It then gets only the simplest.
    has_refused_bridge: bool,
    replacing: Replacing,
    has_missed_in_place: bool,
    adjusted: Adjusted,
    /// Whether the last write was to park it, or to keep it so.
    is_parking: bool,
    pub reporter: Reporter,
    /// When its cap was last read back, or else the start and how old that reading was then.
    read_at: Instant,
    recalled_age: Duration,
    /// Whether it has yet to be read, and whether its cap has been found too old since the last poll.
    is_unread: bool,
    has_lost_cap: bool,
    /// Whether a probe has come since the last poll.
    is_probed: bool,
    polled_at: Instant,
    started_at: Instant,
    /// Of a connection: the newest that are committed.
    limits: Option<(Option<feederwide_model::Session>, feederwide_model::Envelope)>,
}

impl DeviceVisits {
    pub fn new(position: usize, device: &Device, timing: DeviceTiming, now: Instant) -> Self {
        let visits = Self {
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
            is_missed: false,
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
            conduct: ConductWatch::default(),
            ramping: Ramping::new(device),
            found: Found::default(),
            shedding: Shedding::new(device),
            relief: Default::default(),
            restrained: Default::default(),
            doubt: None,
            is_cap_explained: false,
            hand_backs: Vec::new(),
            measured_at: now,
            attempt: Default::default(),
            bridging: None,
            bridged_at: device.has_timer().then_some(now),
            has_refused_bridge: false,
            replacing: Replacing::No,
            has_missed_in_place: false,
            adjusted: Adjusted::default(),
            is_parking: false,
            reporter: Reporter::new(position, device.id, now),
            read_at: now,
            recalled_age: Duration::ZERO,
            is_unread: true,
            has_lost_cap: false,
            is_probed: false,
            polled_at: now,
            started_at: now,
            limits: None,
        };
        if device.is_connection() { visits.without_goals() } else { visits }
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
        if self.device.is_sensor_off {
            record.learnt = crate::ability::Learnt { service: record.learnt.service, ..Default::default() };
            record.conduct = Default::default();
        }
        (self.ability, self.recalled_age) =
            (Ability::recalled(record.learnt, now), Duration::from_secs(record.cap_age_s.into()));
        self.lapse.faults = record.timer_faults;
        self.ramping.set_time(Duration::from_secs(record.ramp_s.into()));
        self.reporter.set_ramping(self.ramping.reach(now), &mut Vec::new());
        self.reporter.recall(record);
    }

    pub fn has_recalled_cap(&self) -> bool {
        self.is_unread && self.reporter.record.cap_mw.is_some()
    }

    pub fn age_recalled_cap(&mut self, time: Duration) {
        self.recalled_age = self.recalled_age.saturating_add(time).min(InjectionRange::CAP_LIFETIME);
        self.reporter.record.age_by(time);
        self.has_lost_cap = self.reporter.record.cap_mw.is_none();
    }

    pub fn set_moved(&mut self, former: DeviceTiming) {
        if self.device.is_connection() {
            return;
        }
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
        if self.device.is_connection() {
            return;
        }
        if std::mem::replace(&mut self.ordered, ordered) != ordered {
            // What was shed from another setpoint may be above this one.
            (self.adjusted, self.found.is_following) = (Adjusted::default(), false);
            (self.judge, self.reporter.status.delivery) = (Judge::default(), None);
            self.replacing = Replacing::No;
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
        self.lapse.has_shut_formers_out() || self.device.is_connection()
    }

    pub fn is_marking(&self) -> bool {
        self.lacks_mark() && self.reporter.status.problem.is_none()
    }

    pub fn lacks_mark(&self) -> bool {
        self.mark != Some(self.holder) && !self.restrained.hands_back()
    }

    pub fn has_mark(&self) -> bool {
        self.mark == Some(self.holder) && self.device.has_timer() && !self.device.is_connection()
    }

    pub fn has_timer(&self) -> bool {
        self.device.has_timer()
    }

    pub fn is_answering(&self) -> bool {
        !self.is_unread && !self.is_failing
    }

    pub fn is_probing(&self) -> bool {
        self.reporter.told.is_none() && !self.is_failing
    }

    pub fn awaits_release(&self) -> bool {
        self.ordered == Goal::Release && !self.has_met_goal()
    }

    pub fn disown(&mut self) {
        self.own_until = Instant::default();
    }

    pub fn set_missed(&mut self, is_missed: bool) -> bool {
        std::mem::replace(&mut self.is_missed, is_missed) != is_missed
    }

    pub fn id(&self) -> DeviceId {
        self.device.id
    }

    /// One failure gives no setpoint up that can still be renewed.
    pub fn is_reached(&self, now: Instant) -> bool {
        !self.is_failing || now < self.own_until
    }

    /// One that has been moved here gets that mark from its former host.
    pub fn is_marked_over(&self) -> bool {
        self.is_marked_over && !self.is_moved
    }

    pub fn awaits_client(&self) -> bool {
        let is_free = matches!(self.reporter.status.state, DeviceState::Released | DeviceState::Lapsed);
        self.found.is_polled && !is_free
    }

    pub fn owes_client(&self, now: Instant) -> bool {
        let is_owed = matches!(self.goal(), Goal::Hold(..)) && !self.found.is_following;
        // One that has not polled by then may reach only the former holder, and must be back there before its control ends.
        let longest = if self.found.is_pending { self.timing.revert } else { self.first_poll() };
        self.found.is_polled && is_owed && now < self.started_at + longest
    }

    /// A client that is in reach has polled within this time, and that has been seen.
    fn first_poll(&self) -> Duration {
        self.timing.revert / 3 + 2 * DeviceTiming::RETRY_AFTER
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
            // That is the proof's bound, which allows for a lowered `WMax` to rise again.
            let limit_mw =
                self.found.limit_mw.or(held_mw.filter(|_| !self.device.has_timer() && !self.found.is_driven));
            let kept_mw = kept_mw.map(|bound_mw| limit_mw.into_iter().fold(bound_mw, f64::min));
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
        if self.device.is_connection() {
            return self.poll_connection(turn);
        }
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
        if std::mem::take(&mut self.has_lost_cap) {
            self.reporter.tell_again(turn.out);
        }
        // A cap lapses only as a session begins, which does not wait for a device that has been silent so long.
        if std::mem::take(&mut self.is_probed) && self.reporter.record.drop_old_cap() {
            self.tell(DeviceCondition::OutOfReach, turn);
        }
        let lingering = self.may_hold.filter(|_| self.is_failing && !self.lapse.has_lapsed(now, terms));
        let lingering = lingering.map(|may_hold| self.with_any_bridge(may_hold, turn));
        let outlasts_wait = lingering.is_some() && self.lapse.may_linger(now, terms);
        self.reporter.has_long_timer = outlasts_wait && self.lapse.has_long_timer(terms);
        self.reporter.set_prospects(lingering, outlasts_wait, self.restrained.bars_setpoints(), turn.out);
        if self.is_failing && self.lapse.has_lapsed(now, terms) {
            self.ramping.note(None, now);
        }
        self.reporter.set_ramping(self.ramping.reach(now), turn.out);
        self.reporter.record.learnt = self.ability.learnt;
        if self.device.has_timer() {
            self.reporter.record.timer_faults = self.lapse.faults;
        }
        self.record_hand_backs(turn);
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
        // Only a holder serves a client, so a reading of one would fail although it is alive.
        let is_watched = self.is_missed && !self.found.is_polled;
        let renewal = renewal.or(is_watched.then_some(self.read_at + self.timing.revert / 2));
        renewal.into_iter().chain(is_capping.then_some(now + CLOSEST_WATCH)).min()
    }
}
