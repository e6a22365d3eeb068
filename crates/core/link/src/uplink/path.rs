//! What the delays on the path to one other host say of this host's modem.

use feederwide_model::timings::HOST_HEARTBEAT;
use feederwide_model::{HostId, Instant};
use std::collections::VecDeque;
use std::time::Duration;

/// A path's usual delays are those of so many datagrams that can have met no queue of the host's own making.
const USUAL_SAMPLES: usize = 32;
/// Fewer could all have been lucky, and jitter would then look like a queue.
const LEAST_SAMPLES: usize = 8;
/// A datagram with less delay than this above the least met no queue. The longest takes that at 64 kbit/s.
const CLEAR_US: i64 = 150_000;
/// One with this much above the usual, and their spread again, may have met one.
const QUEUED_US: i64 = 250_000;
/// A path that has had no echo for this long may be cut.
const HEARD_FOR: Duration = Duration::from_secs(6);

/// Another host's word on when a datagram reached it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Echo {
    /// That host.
    pub host: HostId,
    /// Its process. Each has a clock of its own.
    pub process: u64,
    /// When the datagram left, on this host's clock.
    pub sent_at: Instant,
    /// When it arrived, on the other's. A host of wire 6 gives the time of its answer instead, which looks like jitter.
    pub arrived_at: Instant,
    /// For how long that host then kept its answer.
    pub held: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Sign {
    Clear,
    Queue(Duration),
    Unsure,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Path {
    process: u64,
    /// Oldest first: the *lag*, which is the delay and the offset of the clocks, and the round trip, in microseconds.
    usual: VecDeque<[i64; 2]>,
    /// The least of the lags, and what nine in ten of them and of the round trips stay within.
    bounds: Option<[i64; 3]>,
    heard_at: Instant,
    /// When the newest datagram left, and how long it seems to have queued, if it has.
    pub queue: Option<(Instant, Duration)>,
    /// How many in a row have.
    pub queued: usize,
}

impl Path {
    /// Takes the echo of a datagram that the host's own traffic can have delayed by `own_queue` at most.
    pub fn take(&mut self, echo: Echo, own_queue: Duration, now: Instant) -> Sign {
        if self.process != echo.process {
            *self = Self { process: echo.process, ..Self::default() };
        }
        // The other host can name any time at all.
        let lag = echo.arrived_at.as_micros().wrapping_sub(echo.sent_at.as_micros()).cast_signed();
        let (lag, own_queue_us) = (lag.clamp(i64::MIN / 4, i64::MAX / 4), own_queue.as_micros() as i64);
        let mut sign = match self.bounds {
            Some([least, ..]) if lag - least < CLEAR_US => Sign::Clear,
            Some([least, high, _]) if lag - high > high - least + QUEUED_US => {
                Sign::Queue(Duration::from_micros((lag - least).unsigned_abs()))
            }
            _ => Sign::Unsure,
        };
        let is_unexplained = matches!(sign, Sign::Queue(queue) if queue > own_queue);
        if is_unexplained {
            sign = Sign::Unsure;
        }
        let is_least = self.bounds.is_none_or(|[least, ..]| lag < least);
        if is_unexplained || is_least || own_queue_us < QUEUED_US {
            self.add_usual([lag, (now - echo.sent_at).saturating_sub(echo.held).as_micros() as i64]);
        }
        self.heard_at = now;
        self.queue = if let Sign::Queue(queue) = sign { Some((echo.sent_at, queue)) } else { None };
        self.queued = if self.queue.is_some() { self.queued.saturating_add(1) } else { 0 };
        sign
    }

    fn add_usual(&mut self, sample: [i64; 2]) {
        if self.usual.len() == USUAL_SAMPLES {
            self.usual.pop_front();
        }
        self.usual.push_back(sample);
        let count = self.usual.len();
        let [lags, round_trips] = [0, 1].map(|which| {
            let mut values = [i64::MAX; USUAL_SAMPLES];
            values.iter_mut().zip(&self.usual).for_each(|(value, sample)| *value = sample[which]);
            values.sort_unstable();
            values
        });
        // The greatest may be from a spell of congestion.
        let high = count - 1 - count / 10;
        self.bounds = (count >= LEAST_SAMPLES).then(|| [lags[0], lags[high], round_trips[high]]);
    }

    pub fn is_heard(&self, now: Instant) -> bool {
        now < self.heard_at + HEARD_FOR
    }

    /// How long an echo may take, if there is no queue.
    pub fn longest_wait(&self) -> Option<Duration> {
        let [least, high, round_trip] = self.bounds?;
        Some(Duration::from_micros((round_trip + high - least + QUEUED_US).unsigned_abs()) + HOST_HEARTBEAT)
    }
}
