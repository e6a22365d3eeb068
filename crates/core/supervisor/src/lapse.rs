//! When a device has surely dropped its setpoint.
//!
//! Every setpoint is written with a revert timer. So a release is met when the device reads back as released, or when it
//! cannot be read and its timer has run out. One that answers is judged by what it shows, since its timer may be dead.
//! Three things could undo a release after it was confirmed:
//!
//! | what could write | defence |
//! | --- | --- |
//! | a write of ours that got no answer, as in a gateway's queue | it counts as under way for the write delay |
//! | a former incarnation that changes the device | it needs a lease, which we wait out, with the write delay |
//! | a former incarnation that is cut off, and renews its setpoint | it reads the device first, and stops at our mark. With standbys, we wait it out if we cannot mark |
//!
//! A device without a timer never lapses from a setpoint that it may hold. Its case says that it has none, since a host
//! that has lost its disk could not learn that from a silent device.

use crate::Terms;
use feederwide_model::{Device, DeviceTiming, Instant};
use std::time::Duration;

/// A clock that jumps by less than the wait for an answer, or for a retry, only seems to end that wait.
const UNNOTICED_JUMP: Duration = DeviceTiming::ANSWER_TIME;

/// A device's neighbours wait this long for it, and are left out if it may take longer. The default timers need 44 s at most.
const LONGEST_WAIT: Duration = Duration::from_secs(50);

/// A device that has shown a setpoint counts as silent only when it has missed this many readings in a row.
const MISSED_READINGS: u8 = 3;

/// Why a device's timer cannot be counted on. That outlasts restarts.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct TimerFaults {
    /// Whether it has been seen to hold a setpoint past its timer. It then gets no benefit of the doubt.
    pub has_outstayed: bool,
    /// Whether it has been found with our setpoint and no timer, and none has been started since.
    pub is_untimed: bool,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Lapse {
    timing: DeviceTiming,
    has_timer: bool,
    /// The longest timer that it has been found to hold a setpoint under, since it was last released.
    found_revert: Duration,
    /// Until when a write that was not seen to land may be under way.
    unsettled_until: Instant,
    /// The latest time at which our writes may have started the timer, unless the device has been released since.
    timer_started_by: Option<Instant>,
    /// How long this process has stalled while it waited for the timer, and how far that had put off the former holders' last write.
    stalled: (Duration, Instant),
    /// When the last stall of this process ended.
    woke_at: Instant,
    /// How many more readings it must miss before the setpoint that it last showed is left to its timer.
    readings_owed: u8,
    pub faults: TimerFaults,
    /// Whether a former holder can no longer be renewing a setpoint in it.
    has_shut_formers_out: bool,
    /// If it was last found without a setpoint: since when it has been, and when that last was.
    idle: Option<[Instant; 2]>,
}

impl Lapse {
    pub fn new(timing: DeviceTiming, now: Instant) -> Self {
        Self {
            timing,
            has_timer: true,
            found_revert: Duration::ZERO,
            unsettled_until: now,
            timer_started_by: Some(now),
            stalled: Default::default(),
            woke_at: now,
            readings_owed: 0,
            faults: TimerFaults::default(),
            has_shut_formers_out: false,
            idle: None,
        }
    }

    pub fn of(device: &Device, timing: DeviceTiming, now: Instant) -> Self {
        Self { has_timer: device.has_timer(), ..Self::new(timing, now) }
    }

    pub fn woke_at(&self) -> Instant {
        self.woke_at
    }

    pub fn found_revert(&self) -> Duration {
        self.found_revert
    }

    /// Whether it has shown no longer timer than ours, and no dead one, since it was last released.
    pub fn is_as_configured(&self) -> bool {
        self.found_revert <= self.timing.revert && !self.faults.has_outstayed
    }

    /// It may hold a setpoint under a timer of this length.
    pub fn note_timer(&mut self, revert: Duration) {
        self.found_revert = self.found_revert.max(revert);
    }

    /// It [`has_lapsed`](Self::has_lapsed), so no timer that was found in it still runs.
    pub fn forget_timer(&mut self) {
        self.found_revert = Duration::ZERO;
    }

    /// A write may be sent until this time, and not be seen to land.
    pub fn expect_write(&mut self, sent_by: Instant) {
        self.unsettled_until = self.unsettled_until.max(sent_by + self.timing.write_delay);
    }

    /// Whether such a write may yet land.
    pub fn expects_write(&self, now: Instant) -> bool {
        now < self.unsettled_until
    }

    /// A write that has landed, or is expected, may have restarted the timer.
    pub fn note_timer_started(&mut self, now: Instant) {
        self.timer_started_by = Some(now.max(self.unsettled_until));
    }

    /// The device has just been read. A former holder stops at our mark, or at a setpoint that is no longer in force, but
    /// may have read it just before.
    pub fn note_found(&mut self, is_marked: bool, is_in_force: bool, now: Instant, terms: Terms) {
        let was_idle = self.idle.is_some();
        self.idle = (!is_in_force).then(|| [self.idle.map_or(now, |[since, _]| since), now]);
        self.faults.is_untimed &= is_in_force;
        self.readings_owed = if is_in_force { MISSED_READINGS } else { 0 };
        let has_stopped_formers = !self.has_shut_formers_out && (is_marked || (!is_in_force && !was_idle));
        if has_stopped_formers && Some(terms.formers_renew_until) > terms.former_until {
            let sent_by = terms.formers_renew_until.min(now + DeviceTiming::ANSWER_TIME);
            self.unsettled_until = self.unsettled_until.max(sent_by + self.longest(terms).write_delay);
            self.note_timer_started(now);
        }
        self.has_shut_formers_out |= is_marked;
    }

    /// For how long every reading has found it without a setpoint.
    pub fn idle_for(&self) -> Duration {
        self.idle.map_or(Duration::ZERO, |[since, last]| last - since)
    }

    /// It is known in some other way to hold no setpoint of a former holder.
    pub fn shut_formers_out(&mut self) {
        self.has_shut_formers_out = true;
        self.timer_started_by.take_if(|_| !self.has_timer);
    }

    pub fn has_shut_formers_out(&self) -> bool {
        self.has_shut_formers_out
    }

    /// Whether a former holder may be keeping a setpoint up in it.
    pub fn may_be_held_over(&self, now: Instant, terms: Terms) -> bool {
        !self.has_shut_formers_out && self.timer_started_by.is_some() && now < terms.formers_renew_until
    }

    /// Whether it may keep a setpoint for longer than its neighbours can wait, unless it is reached.
    pub fn may_linger(&self, now: Instant, terms: Terms) -> bool {
        terms.former_until.is_some() && !self.lapses_by(now + LONGEST_WAIT, terms)
    }

    /// Whether it may do so even if nobody renews that setpoint.
    pub fn has_long_timer(&self, terms: Terms) -> bool {
        let timing = self.longest(terms);
        !self.has_timer
            || self.faults != TimerFaults::default()
            || timing.write_delay + timing.longest_hold() + UNNOTICED_JUMP > LONGEST_WAIT
    }

    /// Whether it may still have what was last written at that time, or by a former holder of the lease, and is not renewed.
    pub fn may_have_unrenewed(&self, written_at: Instant, now: Instant, terms: Terms) -> bool {
        let landed_by = written_at + self.timing.write_delay;
        let landed_by = terms.formers_settled_at(self.timing).map_or(landed_by, |at| at.max(landed_by));
        landed_by + self.stalled.0 + self.longest(terms).longest_hold() > now
    }

    /// The device has stopped answering. A jump of the clock could hide in the long wait before, so count from now.
    pub fn note_lost(&mut self, asked: Instant) {
        self.timer_started_by = self.timer_started_by.map(|started_by| started_by.max(asked));
    }

    /// A reading that was `asked` for then has failed. After a stall, that may be this process's own doing.
    pub fn note_missed(&mut self, asked: Instant) {
        self.readings_owed = self.readings_owed.saturating_sub((self.woke_at <= asked).into());
    }

    /// The process did not run from `since` to `now`, or its clock jumped. It cannot tell which, so that time does not count.
    pub fn note_stall(&mut self, since: Instant, now: Instant, terms: Terms) {
        self.woke_at = now;
        if !self.is_timer_out(since, terms) {
            let formers = self.formers_started_timer_by(terms).unwrap_or(self.stalled.1);
            self.stalled = (self.stalled.0 + (now - since), formers + (now - since));
            self.timer_started_by = self.timer_started_by.map(|at| at + (now - since));
        }
        if let Some(settled_at) = self.settled_at(terms).filter(|&settled_at| settled_at > since) {
            self.unsettled_until = settled_at + (now - since);
        }
    }

    /// The device was asked at this time, and had a setpoint in force that `lasts` so long.
    pub fn note_in_force(&mut self, asked: Instant, lasts: Option<Duration>, terms: Terms) {
        self.note_timer(lasts.unwrap_or_default());
        self.faults.has_outstayed |= self.is_timer_out(asked, terms);
    }

    /// It has been found to hold our setpoint with no timer at all, or a write that starts one has been read back.
    pub fn set_untimed(&mut self, is_untimed: bool) {
        self.faults.is_untimed = is_untimed;
    }

    /// The device was asked at this time, and had none. Returns whether it will stay so.
    pub fn note_released(&mut self, asked: Instant, terms: Terms) -> bool {
        let is_settled = self.is_settled(asked, terms);
        if is_settled {
            (self.timer_started_by, self.faults.has_outstayed, self.found_revert) =
                (None, false, Duration::ZERO);
        }
        is_settled
    }

    /// Whether the device had no setpoint at this time, and will get none, whether or not it can be read.
    pub fn has_lapsed(&self, at: Instant, terms: Terms) -> bool {
        self.readings_owed == 0 && self.lapses_by(at, terms)
    }

    /// The same, if it stays silent until then.
    fn lapses_by(&self, at: Instant, terms: Terms) -> bool {
        self.is_settled(at, terms)
            && self.is_timer_out(at, terms)
            && !self.faults.has_outstayed
            && !self.faults.is_untimed
    }

    /// From when a reading can be relied on, because no write is under way.
    pub fn settled_at(&self, terms: Terms) -> Option<Instant> {
        terms.formers_settled_at(self.timing).map(|formers| formers.max(self.unsettled_until))
    }

    pub fn is_settled(&self, at: Instant, terms: Terms) -> bool {
        self.settled_at(terms).is_some_and(|settled_at| settled_at <= at)
    }

    fn formers_started_timer_by(&self, terms: Terms) -> Option<Instant> {
        let renewed_by =
            (!self.has_shut_formers_out).then(|| terms.formers_renew_until + self.longest(terms).write_delay);
        let by_terms = terms.formers_settled_at(self.timing)?.max(renewed_by.unwrap_or_default());
        // The terms come forward when a silent host is heard. A stall then counts for no more than its length.
        let (stalled, put_off_to) = self.stalled;
        Some(put_off_to.clamp(by_terms, by_terms + stalled))
    }

    fn is_timer_out(&self, at: Instant, terms: Terms) -> bool {
        let Some(ours) = self.timer_started_by else { return true };
        let started_by = self.formers_started_timer_by(terms).map(|formers| formers.max(ours));
        let hold = self.longest(terms).longest_hold();
        self.has_timer && started_by.is_some_and(|started_by| started_by + hold + UNNOTICED_JUMP <= at)
    }

    /// Whoever wrote last has chosen the length of the timer.
    fn longest(&self, terms: Terms) -> DeviceTiming {
        self.timing.max(terms.others_timing).max(DeviceTiming { revert: self.found_revert, ..self.timing })
    }
}
