//! How often a block is swept, and how often it votes. `journal/blocks.md` has the measurements.
//!
//! The more buses the hosts have, the fewer slow hops the tree has, and the less a wait on each of them costs. So the pace
//! follows the measured delay of a slow hop, and slackens with the size of the shard.

use crate::pace::{GREATEST_MIN_DELAY, LEAST_MIN_DELAY};
use std::time::Duration;

/// A shard of this size is swept once for each slow hop. The interval goes with the square root of the size, within these bounds.
const BUSES_AT_ONE_HOP: f64 = 25.0;
const HOPS_PER_SWEEP: [f64; 2] = [0.6, 2.0];
/// The solver's time that is to pass with each slow hop, while a session is young.
const SOLVER_TIME_PER_HOP: Duration = Duration::from_millis(100);
const MOST_TIME_SCALE: u32 = 16;
/// Some sessions can be proved only for a moment, while their multipliers rise. Rarer votes miss that.
const LONGEST_VOTE_INTERVAL: Duration = Duration::from_millis(500);

/// The pace of one block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BlockPace {
    pub(crate) slow_hop: Duration,
    /// The least time from one sweep to the next, in an open session.
    pub interval: Duration,
}

impl BlockPace {
    /// For a block whose slowest link has this minimum delay, in a shard of so many `buses`.
    pub fn new(slow_hop: Duration, buses: usize) -> Self {
        let slow_hop = slow_hop.clamp(LEAST_MIN_DELAY, GREATEST_MIN_DELAY);
        let hops = (buses as f64 / BUSES_AT_ONE_HOP).sqrt().clamp(HOPS_PER_SWEEP[0], HOPS_PER_SWEEP[1]);
        Self { slow_hop, interval: slow_hop.mul_f64(hops) }
    }

    /// How many times as fast as the clock the solver's time passes while the session is young.
    pub(crate) fn time_scale(self) -> u32 {
        (SOLVER_TIME_PER_HOP.div_duration_f64(self.slow_hop).round() as u32).clamp(1, MOST_TIME_SCALE)
    }

    /// The least delay that is worth a copy of a datagram.
    pub(crate) fn least_latency_budget(self) -> Duration {
        self.interval / 3
    }

    /// The time from one wave of votes, at this `age` of the session, to the next, with so many slow hops of `slack`.
    pub fn vote_interval(self, age: Duration, slack: u16) -> Duration {
        // Votes within the time to spare would only replace each other.
        let spare = (self.slow_hop * slack.into()).saturating_sub(age);
        (age / 7).clamp(self.slow_hop * 4, LONGEST_VOTE_INTERVAL).max(spare * 2 / 3)
    }
}
