//! How far a former holder's renewals can have carried a setpoint, by the one clock that no pause stops: the device's.
//!
//! A setpoint is renewed only while it is in force. So each renewal comes within one run of the timer after the last,
//! whatever the host's clocks showed, and counting them bounds the real time. To make them last, they are made late.

use crate::{Reading, Terms};
use feederwide_model::{DeviceTiming, Instant};
use std::time::Duration;

/// In a holdover, a renewal waits until this share of the timer is left. With 30 s, that allows for one visit that fails.
const MARGIN_SHARE: f64 = 0.2;

/// If too few renewals would be left for the rest of the holdover, it waits on, until as little as this is left.
const LEAST_MARGIN: Duration = Duration::from_secs(6);

/// With the lease, it waits no longer than until this is left, or two thirds of a short timer.
const RESERVE: Duration = Duration::from_secs(20);

#[derive(Clone, Debug, Default)]
pub(crate) struct Renewals {
    /// Each write since the lease was confirmed that may have started the timer: when, and at most how long after the last.
    unconfirmed: Vec<(Instant, Duration)>,
    due: Instant,
    /// When one is due sooner, while the lease is held. Without that each is counted, or nobody confirms it.
    pub close: Option<Instant>,
    /// When the last was asked for, and the timer that it has started.
    started: (Instant, DeviceTiming),
    /// The least and the most time from that to the next, in a holdover.
    interval: [Duration; 2],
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
        self.started = (asked, DeviceTiming { revert: timer, ..timing });
        let timer = timer.min(timing.revert);
        let margin = timer.mul_f64(MARGIN_SHARE).max(DeviceTiming::ANSWER_TIME);
        self.interval = [margin, margin.min(LEAST_MARGIN)]
            .map(|margin| timer.saturating_sub(margin + 2 * reading.reading_time));
    }

    pub fn due(&self, terms: Terms) -> Instant {
        if !terms.is_holdover {
            return self.close.filter(|&at| at < terms.change_until).map_or(self.due, |at| at.min(self.due));
        }
        let ((asked, timer), [least, most]) = (self.started, self.interval);
        let covered = most.saturating_mul(self.left(timer, terms));
        self.due.max(asked + (terms.renew_until - asked).saturating_sub(covered).clamp(least, most))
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
        !terms.is_holdover || self.left(timer, terms) > 0
    }

    /// How many such renewals a holdover has left.
    fn left(&self, timer: DeviceTiming, terms: Terms) -> u32 {
        let spans = self.unconfirmed.iter().filter(|&&(at, _)| at >= terms.confirmed_at);
        let rest = timer.last_renewal().saturating_sub(spans.map(|&(_, span)| span).sum());
        rest.div_duration_f64(timer.longest_hold()) as u32
    }
}
