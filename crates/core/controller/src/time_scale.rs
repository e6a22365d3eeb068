//! How fast the solver's time passes. `journal/asynchrony.md` has the measurements behind every constant.
//!
//! The solver's rates and memories suit hops of [`USUAL_HOP`] or more. Where hops are `k` times shorter, running its
//! time `k` times as fast gives the same iterates, sooner. A bus keeps the time scale of the slowest of its own links:
//!
//! ```text
//! hop   = max(the link's minimum delay, the age of its last iterate while that is recent, LEAST_MIN_DELAY)
//! time scale = the greatest power of two up to USUAL_HOP / hop, or 1
//! ```
//!
//! Slow links farther off need not be known. What lies behind them is heard as a response and not as a value, so
//! the fast buses converge against it in the meantime. The time scale is neither sent nor saved, and it moves no fixed point.

use crate::pace::{LEAST_MIN_DELAY, Urgency};
use feederwide_model::{Instant, Port};
use std::time::Duration;

/// The shortest hop that the solver's own rates are meant for.
const USUAL_HOP: Duration = Duration::from_millis(50);

/// A late iterate slows its link until the next comes, or for this many times its age. Otherwise a link that has
/// fallen quiet would keep the time scale of its last bad moment.
const EXPIRY_IN_AGES: u32 = 16;

/// An iterate that has gone unacknowledged for this long makes its link's delay unknown.
const OVERDUE: Duration = Duration::from_secs(1);

/// A session that is still open after this long goes on at the usual time scale. That solves a few which swing for ever
/// at a fast one, and spares the processor in those that cannot be solved.
const LONGEST_SPEED_UP: Duration = Duration::from_secs(10);

/// A link is congested once [`OVERDUE`] iterates, and no others, have been on their way for this long. The passing spells of a mobile link are shorter.
const CONGESTED_AFTER: Duration = Duration::from_secs(20);

/// What the link layer knows of one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LinkState {
    pub min_delay: Option<Duration>,
    pub unanswered_since: Option<Instant>,
}

/// Times one bus's links.
#[derive(Clone, Debug)]
pub(crate) struct TimeScaler {
    arrivals: Vec<Arrival>,
    forecast_at: Instant,
}

/// The last iterate that came over one link.
#[derive(Clone, Debug, Default)]
struct Arrival {
    age: Duration,
    at: Instant,
    /// For how long of this session overdue ones have been on their way, since the last that was not.
    overdue_for: Duration,
}

impl TimeScaler {
    pub fn new(ports: usize, now: Instant) -> Self {
        Self { arrivals: vec![Arrival::default(); ports], forecast_at: now }
    }

    /// Begins a session.
    pub fn set_forecast(&mut self, now: Instant) {
        self.forecast_at = now;
        self.arrivals.iter_mut().for_each(|arrival| arrival.overdue_for = Duration::ZERO);
    }

    /// Notes that an iterate took `age` to arrive on `port`.
    pub fn time(&mut self, port: Port, age: Duration, now: Instant) {
        let Arrival { at, overdue_for, .. } = self.arrivals[port];
        let further = age.min(now - at.max(self.forecast_at).min(now));
        let overdue_for = if age > OVERDUE { overdue_for + further } else { Duration::ZERO };
        self.arrivals[port] = Arrival { age, at: now, overdue_for };
    }

    /// A port that has been congested in this session.
    pub fn congested(&self) -> Option<Port> {
        self.arrivals.iter().position(|arrival| arrival.overdue_for >= CONGESTED_AFTER)
    }

    /// Between sessions iterates are sent slowly, so no hop is short.
    pub fn may_speed_up(&self, urgency: Urgency, now: Instant) -> bool {
        urgency == Urgency::SessionOpen && now - self.forecast_at <= LONGEST_SPEED_UP
    }

    /// How many times as fast as the clock the solver's time is to pass, given each port's link.
    pub fn time_scale(&self, links: impl Iterator<Item = LinkState>, urgency: Urgency, now: Instant) -> u32 {
        if !self.may_speed_up(urgency, now) {
            return 1;
        }
        let hops = self.arrivals.iter().zip(links).map(|(arrival, link)| arrival.hop(link, now));
        let ratio = USUAL_HOP.as_micros() / hops.fold(LEAST_MIN_DELAY, Duration::max).as_micros();
        1 << ratio.max(1).ilog2()
    }
}

impl Arrival {
    /// The time that an iterate takes over `link`. What is not known is taken to be usual.
    fn hop(&self, link: LinkState, now: Instant) -> Duration {
        let is_overdue = link.unanswered_since.is_some_and(|since| now - since > OVERDUE);
        let min_delay = link.min_delay.filter(|_| !is_overdue).unwrap_or(USUAL_HOP);
        if now - self.at < self.age * EXPIRY_IN_AGES { min_delay.max(self.age) } else { min_delay }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(ms: u64) -> Instant {
        Instant::from_micros(1000 * ms)
    }

    fn link(min_delay_ms: u64) -> LinkState {
        LinkState { min_delay: Some(Duration::from_millis(min_delay_ms)), unanswered_since: None }
    }

    /// The time scale of a bus with one fast link and this one, whose iterates came at time 0.
    fn time_scale(other: LinkState, ages_ms: &[u64], now: Instant) -> u32 {
        let mut time_scaler = TimeScaler::new(2, at(0));
        ages_ms.iter().for_each(|&age| time_scaler.time(1, Duration::from_millis(age), at(0)));
        time_scaler.time_scale([link(0), other].into_iter(), Urgency::SessionOpen, now)
    }

    #[test]
    fn a_bus_keeps_the_time_scale_of_its_slowest_link() {
        let time_scales =
            [0, 3, 4, 12, 25, 26, 2000].map(|min_delay| time_scale(link(min_delay), &[], at(0)));
        assert_eq!(time_scales, [16, 16, 8, 4, 2, 1, 1]);
    }

    #[test]
    fn a_late_iterate_slows_its_link_until_the_next_or_a_lapse() {
        assert_eq!(time_scale(link(0), &[400, 1], at(0)), 16);
        assert_eq!([799, 800].map(|now| time_scale(link(0), &[1, 50], at(now))), [1, 16]);
    }

    #[test]
    fn a_quiet_link_whose_few_iterates_meet_passing_spells_is_not_congested() {
        let congested = |every_ms| {
            let mut time_scaler = TimeScaler::new(1, at(0));
            for now in (1500..40_000).step_by(every_ms) {
                time_scaler.time(0, Duration::from_millis(1500), at(now));
            }
            time_scaler.congested()
        };
        assert_eq!([25_000, 2000].map(congested), [None, Some(0)]);
    }

    #[test]
    fn nobody_hurries_between_sessions() {
        let time_scale =
            |urgency| TimeScaler::new(1, at(0)).time_scale([link(0)].into_iter(), urgency, at(0));
        assert_eq!([Urgency::SessionOpen, Urgency::BetweenSessions].map(time_scale), [16, 1]);
    }

    #[test]
    fn an_unmeasured_link_an_unanswered_one_and_a_long_session_keep_the_usual_time_scale() {
        let unanswered = LinkState { unanswered_since: Some(at(0)), ..link(0) };
        assert_eq!(time_scale(LinkState { min_delay: None, ..link(0) }, &[], at(0)), 1);
        assert_eq!([900, 1100].map(|now| time_scale(unanswered, &[], at(now))), [16, 1]);
        assert_eq!([9900, 10_100].map(|now| time_scale(link(0), &[], at(now))), [16, 1]);
    }
}
