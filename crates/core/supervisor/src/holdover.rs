//! How far a former holder's renewals can have carried a setpoint, by the one clock that no pause stops: the device's.
//!
//! A setpoint is renewed only while it is in force. So each renewal comes within one run of the timer after the last,
//! whatever the host's clocks showed, and counting them bounds the real time. To make them last, they are made late.

use crate::{Reading, Terms};
use feederwide_model::{DeviceTiming, Instant};
use std::time::Duration;

/// In a holdover, a renewal waits until this share of the timer is left, or this time. That allows for one visit that fails.
const MARGIN_SHARE: f64 = 0.2;
const LONGEST_MARGIN: Duration = Duration::from_secs(10);

/// Otherwise it waits no longer than until this is left, or two thirds of a short timer.
const RESERVE: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(crate) struct Renewals {
    /// Each write since the lease was confirmed that may have started the timer: when, and at most how long after the last.
    unconfirmed: Vec<(Instant, Duration)>,
    due: Instant,
    due_in_holdover: Instant,
}

impl Renewals {
    /// A write that was `asked` for then has started a timer of this length.
    pub fn schedule(&mut self, asked: Instant, timer: Duration, reading: &Reading, timing: DeviceTiming) {
        // It may be a former incarnation's timer, and much shorter than our own.
        self.due = asked + timing.renewal_interval().min(timer.saturating_sub(RESERVE).max(timer / 3));
        if reading.is_polled {
            // It may take half of the revert time to fetch the renewal.
            self.due = self.due.min(asked + timing.revert / 4);
        }
        let timer = timer.min(timing.revert);
        let margin = timer.mul_f64(MARGIN_SHARE).clamp(DeviceTiming::ANSWER_TIME, LONGEST_MARGIN)
            + 2 * reading.reading_time;
        self.due_in_holdover = self.due.max(asked + timer.saturating_sub(margin));
    }

    pub fn due(&self, terms: Terms) -> Instant {
        if terms.is_holdover { self.due_in_holdover } else { self.due }
    }

    /// A write may have started the timer, at most `span` after the last did.
    pub fn count(&mut self, span: Duration, now: Instant, terms: Terms) {
        self.unconfirmed.retain(|&(at, _)| at >= terms.confirmed_at);
        // Without standbys they need no lease, and nobody waits them out.
        self.unconfirmed.extend((terms.renew_until < Instant::NEVER).then_some((now, span)));
    }

    /// Likewise for a write whose answer will never come.
    pub fn count_cut_off(&mut self, span: Duration, now: Instant) {
        self.unconfirmed.push((now, span));
    }

    /// Whether a renewal under this `timer` is surely one that a successor waits for.
    pub fn allow(&self, timer: DeviceTiming, terms: Terms) -> bool {
        let spans = self.unconfirmed.iter().filter(|&&(at, _)| at >= terms.confirmed_at);
        !terms.is_holdover
            || spans.fold(timer.longest_hold(), |sum, &(_, span)| sum + span) <= timer.last_renewal()
    }
}
