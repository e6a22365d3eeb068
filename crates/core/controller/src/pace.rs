//! How urgent what goes over a link is. `journal/transport.md` has the measurements behind every constant.
//!
//! Times are in *minimum delays*, the least time that a datagram has been seen to take on the link, so no kind of link is
//! named here. *Latency budget* is the mean delay above the minimum delay that a value can afford; the link turns it into copies.
//!
//! Votes are paced by slack, since only those on the longest paths hold up the decision. Iterates are not: a limit
//! on the shortest lateral can be what the whole tree is waiting for. They are paced by how much news they bring.

use feederwide_link::Link;
use feederwide_model::Session;
use std::time::Duration;

/// Faster links are paced as if they were not, to spare the processor. Slower ones are too, because a minimum delay that
/// was measured on a quiet link can be far too high.
pub(crate) const LEAST_MIN_DELAY: Duration = Duration::from_millis(2);
pub(crate) const GREATEST_MIN_DELAY: Duration = Duration::from_millis(60);

/// The least time from one iterate to the next, and the latency budget of each, for large news in a running session.
const ITERATE_INTERVAL: f64 = 0.6;
const ITERATE_LATENCY_BUDGET: f64 = 0.3;
/// Smaller news than this multiplies both by `(LARGE_NEWS / news) ^ (1/3)`.
const LARGE_NEWS: f64 = 30.0;
/// So does this, between sessions, when the solver is only preparing a warm start.
const SLOWDOWN_BETWEEN_SESSIONS: f64 = 6.0;

/// The least time from one batch of scenarios' messages to the next, and the latency budget of each, for large news.
const SCENARIO_INTERVAL: f64 = 5.0;
const SCENARIO_LATENCY_BUDGET: f64 = 8.0;
/// A tree that news can cross in less than this has time to solve any forecast from any start.
const DEEP_CROSSING: Duration = Duration::from_secs(10);

/// A last vote must reach the centre, and the commit the farthest bus, at this many minimum delays for each hop.
const LAST_CALL_HOP: f64 = 1.45;
const LAST_CALL_WITHOUT_TRAVEL: Duration = Duration::from_secs(54);
/// The centre of a small tree turns to its last resort at 48 s.
const LATEST_LAST_CALL: Duration = Duration::from_secs(42);

/// All the links of a branch share its slack. Giving each `slack / (SHARES * hops beyond it)` uses up
/// `slack * ln(length) / SHARES`, which leaves most of it for bad luck and for the waits between votes.
const SHARES: f64 = 16.0;
/// A vote with less latency budget than this is simply urgent.
const LEAST_VOTE_LATENCY_BUDGET: f64 = 0.03;
const MOST_VOTE_LATENCY_BUDGET: f64 = 4.0;
/// No leaf votes before it hears that its neighbour has joined the session, and the centre waits for the unluckiest
/// of them all. So that news is never left to a single copy, however much slack the link has.
const JOINING_LATENCY_BUDGET: f64 = 1.0;

/// The pace of one link.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Pace {
    min_delay: Duration,
    sweep_interval: Duration,
}

impl Pace {
    pub fn of(link: &Link) -> Self {
        Self {
            min_delay: link.min_delay().unwrap_or_default().clamp(LEAST_MIN_DELAY, GREATEST_MIN_DELAY),
            sweep_interval: link.sweep_interval,
        }
    }

    /// The least time between two iterates, if the second brings this much `news`.
    pub fn iterate_interval(self, news: f64, urgency: Urgency) -> Duration {
        self.or_sweep(ITERATE_INTERVAL, slowdown(news, urgency))
    }

    pub fn iterate_latency_budget(self, news: f64, urgency: Urgency) -> Duration {
        self.or_sweep(ITERATE_LATENCY_BUDGET, slowdown(news, urgency))
    }

    /// Whether a tree of such links is deep enough to need prepared starts and a margin.
    pub fn is_deep(self, diameter: u16) -> bool {
        self.crossing(diameter) >= DEEP_CROSSING
    }

    /// The least time that news needs to cross a tree of such links.
    pub fn crossing(self, diameter: u16) -> Duration {
        self.min_delay * u32::from(diameter)
    }

    /// The age of a session from which the votes of a bus so many hops from the centre are about the last that can be committed.
    pub fn last_call(self, diameter: u16, hops_to_centre: u16) -> Duration {
        let travel = self.min_delays(LAST_CALL_HOP * f64::from(diameter / 2 + hops_to_centre));
        LAST_CALL_WITHOUT_TRAVEL.saturating_sub(travel).min(LATEST_LAST_CALL)
    }

    /// For the scenarios of `session`. Those before the first are in a hurry, since it may begin at any moment.
    pub fn scenario_interval(self, news: f64, session: Session) -> Duration {
        let large = if session == Session(0) { ITERATE_INTERVAL } else { SCENARIO_INTERVAL };
        self.min_delays(large * slowdown(news, Urgency::SessionOpen))
    }

    pub fn scenario_latency_budget(self, news: f64, session: Session) -> Duration {
        let large = if session == Session(0) { ITERATE_LATENCY_BUDGET } else { SCENARIO_LATENCY_BUDGET };
        self.min_delays(large * slowdown(news, Urgency::SessionOpen))
    }

    /// For a link with `slack` hops to spare, and `height` hops out to the farthest bus beyond it.
    pub fn vote_latency_budget(self, slack: u16, height: u16) -> Duration {
        let spare = f64::from(slack) / (SHARES * f64::from(height.max(1)));
        let shared =
            if spare < LEAST_VOTE_LATENCY_BUDGET { 0.0 } else { spare.min(MOST_VOTE_LATENCY_BUDGET) };
        // A vote with slack waits for the next block's wave anyway.
        self.min_delays(shared).max(self.sweep_interval.min(self.min_delay * slack.into()))
    }

    pub fn joining_latency_budget(self) -> Duration {
        self.min_delays(JOINING_LATENCY_BUDGET)
    }

    /// So many minimum delays or the interval between sweeps, whichever is longer, times a `factor`.
    fn or_sweep(self, min_delays: f64, factor: f64) -> Duration {
        let by_sweeps = Duration::from_micros((self.sweep_interval.as_micros() as f64 * factor) as u64);
        self.min_delays(min_delays * factor).max(by_sweeps)
    }

    fn min_delays(self, count: f64) -> Duration {
        Duration::from_micros((self.min_delay.as_micros() as f64 * count) as u64)
    }
}

/// Whether anything is waiting for the solver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Urgency {
    SessionOpen,
    BetweenSessions,
}

fn slowdown(news: f64, urgency: Urgency) -> f64 {
    let smallness = if news < LARGE_NEWS { (LARGE_NEWS / news.max(1.0)).cbrt() } else { 1.0 };
    match urgency {
        Urgency::SessionOpen => smallness,
        Urgency::BetweenSessions => smallness * SLOWDOWN_BETWEEN_SESSIONS,
    }
}
