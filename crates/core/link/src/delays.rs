//! How long datagrams take, measured without synchronised clocks.
//!
//! A datagram's *lag* is the receiver's clock at arrival less the sender's at departure: its delay plus the
//! clocks' unknown offset. Each end tells the other the least lag it has seen lately. The offset cancels in the
//! sum of the two, which is the least round trip, and then
//!
//! ```text
//! excess  = lag - least lag               exact
//! transit = excess + round trip / 2       exact if the two directions have the same minimum delay
//! ```
//!
//! The *jitter* `a` is the reciprocal of the delay's density at its minimum. If copies are delayed independently,
//! the first of `n` has a mean excess of about `a / n`, so `n * excess` is a sample of it. Only short trains are
//! sampled: where copies do not help, long ones would inflate the estimate and so call for yet longer ones.

use feederwide_model::Instant;
use serde::{Deserialize, Serialize};
use std::time::Duration;

/// The least lag is taken over the last one or two spans of this length, so that it follows drifting clocks.
const SPAN: Duration = Duration::from_secs(90);
const LONGEST_SAMPLED_TRAIN: u8 = 4;
/// A longer delay tells of an outage, such as a paused process, and not of what the link will do next.
const LONGEST_SAMPLE_MS: u128 = 2500;
const SAMPLES: usize = 48;
/// Until there are this many samples, the jitter is assumed.
const LEAST_SAMPLES: usize = 6;
const ASSUMED_JITTER_MS: u16 = 250;
/// A report is repeated this often even if little has changed.
const REPORT_INTERVAL: Duration = Duration::from_secs(3);
/// A smaller jump of a clock is corrected without a word.
const NOTABLE_JUMP_MS: i32 = 1000;
/// The moving averages weigh about this many samples.
const MEMORY: u32 = 128;
/// A datagram with more excess than this is slow.
const SLOW_MS: i32 = 200;
/// Congestion passes sooner, and will come again. A longer spell of slow datagrams is an outage, which says nothing of
/// what the link does afterwards, unless there has been another within the second span.
const LONGEST_CONGESTION: Duration = Duration::from_secs(10);
const OUTAGES_RECUR_WITHIN: Duration = Duration::from_secs(600);

/// A clock's reading, or the difference of two clocks' readings, in wrapping milliseconds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Stamp(#[serde(with = "postcard::fixint::le")] pub u32);

impl Stamp {
    pub fn at(now: Instant) -> Self {
        Self((now.as_micros() / 1000) as u32)
    }

    pub fn lag_behind(self, sent: Self) -> Self {
        Self(self.0.wrapping_sub(sent.0))
    }

    fn ms_above(self, other: Self) -> i32 {
        self.0.wrapping_sub(other.0).cast_signed()
    }

    fn least(self, other: Self) -> Self {
        if self.ms_above(other) < 0 { self } else { other }
    }
}

/// What a receiver tells a sender about the sender's direction.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Report {
    pub least_lag: Stamp,
    pub jitter_ms: u16,
    /// Of short trains.
    pub mean_excess_ms: u16,
}

/// The time that short, urgent news takes to cross a link.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct OneWayDelay {
    /// Its mean.
    pub mean_s: f64,
    /// Its variance.
    pub variance_s2: f64,
}

#[derive(Clone, Debug)]
pub(crate) struct Delays {
    /// The least lag in this span and in the one before.
    least_lags: [Stamp; 2],
    span_ends: Instant,
    /// `copies * excess` of recent short trains, in a ring.
    samples_ms: [u16; SAMPLES],
    sample_count: usize,
    short_excess: Moments,
    urgent_excess: Moments,
    spell: Option<Spell>,
    /// When the last outage ended in which urgent news was timed.
    outage_ended: Option<Instant>,
    /// What the neighbour last said, and the sequence number that brought it.
    outbound: (Report, u64),
    /// The least lag last told to the neighbour, and when.
    told: Option<(Stamp, Instant)>,
    /// Whether a clock has jumped by more than drift can explain.
    pub has_seen_jump: bool,
    /// What this end's clock has lost against the neighbour's in jumps, less what it has gained.
    pub lost_ms: i32,
}

/// A time in which every datagram has been slow.
#[derive(Clone, Copy, Debug)]
struct Spell {
    began: Instant,
    lasted: Duration,
    /// As they were before it.
    least_lag: Stamp,
    urgent_excess: Moments,
}

impl Delays {
    pub fn new(lag_in: Stamp, lag_out: Stamp, now: Instant) -> Self {
        let assumed =
            Report { least_lag: lag_out, jitter_ms: ASSUMED_JITTER_MS, mean_excess_ms: ASSUMED_JITTER_MS };
        Self {
            least_lags: [lag_in; 2],
            span_ends: now + SPAN,
            samples_ms: [0; SAMPLES],
            sample_count: 0,
            short_excess: Moments::default(),
            urgent_excess: Moments::default(),
            spell: None,
            outage_ended: None,
            outbound: (assumed, 0),
            told: None,
            has_seen_jump: false,
            lost_ms: 0,
        }
    }

    /// Measures the first copy of a train to arrive, and returns its excess.
    pub fn observe(&mut self, sent: Stamp, copies: u8, now: Instant) -> Duration {
        let lag = Stamp::at(now).lag_behind(sent);
        self.track_least(lag, now);
        self.track_spell(lag, now);
        let excess = Duration::from_millis(lag.ms_above(self.least_lag()).max(0).unsigned_abs().into());
        if copies <= LONGEST_SAMPLED_TRAIN {
            self.samples_ms[self.sample_count % SAMPLES] = sample_ms(excess) * u16::from(copies);
            self.sample_count += 1;
            self.short_excess.add(sample_ms(excess));
        }
        excess
    }

    /// Notes how long above the minimum delay a piece of urgent news took.
    pub fn observe_one_way_delay(&mut self, excess: Duration) {
        self.urgent_excess.add(sample_ms(excess));
    }

    fn track_least(&mut self, lag: Stamp, now: Instant) {
        let before = self.least_lag();
        if now >= self.span_ends {
            (self.least_lags, self.span_ends) = ([lag, self.least_lags[0]], now + SPAN);
        }
        self.least_lags[0] = self.least_lags[0].least(lag);
        if self.has_clock_jumped() {
            self.has_seen_jump |= self.round_trip_ms() < -NOTABLE_JUMP_MS;
            self.lost_ms = self.lost_ms.saturating_add(before.ms_above(lag));
            (self.least_lags, self.spell) = ([lag; 2], None);
        }
        // The neighbour's clock may have stood still, and it may know of only part of that, or none. Ages are then too low.
        self.has_seen_jump |= self.least_lag().ms_above(before) > NOTABLE_JUMP_MS;
    }

    /// Forgets the timings of an outage once it is over. They would otherwise inflate the variance for many sessions.
    fn track_spell(&mut self, lag: Stamp, now: Instant) {
        let (least_lag, urgent_excess) = (self.least_lag(), self.urgent_excess);
        let spell = self.spell.take();
        let spell = spell.unwrap_or(Spell { began: now, lasted: Duration::ZERO, least_lag, urgent_excess });
        if lag.ms_above(spell.least_lag) > SLOW_MS {
            self.spell = Some(Spell { lasted: now - spell.began, ..spell });
        } else if spell.lasted > LONGEST_CONGESTION && spell.urgent_excess != urgent_excess {
            let before = self.outage_ended.replace(now);
            if before.is_none_or(|ended| spell.began - ended > OUTAGES_RECUR_WITHIN) {
                self.urgent_excess = spell.urgent_excess;
            }
        }
    }

    /// A negative round trip, beyond rounding, means that a clock has jumped and the old lags are void.
    fn has_clock_jumped(&self) -> bool {
        self.round_trip_ms() < -2
    }

    pub fn hear(&mut self, report: Report, sequence: u64) {
        if sequence > self.outbound.1 {
            self.outbound = (report, sequence);
        }
    }

    /// A report to go with the next datagram, if the last one is out of date.
    pub fn report(&mut self, now: Instant) -> Option<Report> {
        let least_lag = self.least_lag();
        let fresh = |(lag, at): (Stamp, Instant)| {
            now - at < REPORT_INTERVAL && least_lag.ms_above(lag).unsigned_abs() < 3
        };
        // After a jump of its clock, the neighbour misjudges the age of every datagram until one brings it a report.
        if self.told.is_some_and(fresh) && !self.has_clock_jumped() {
            return None;
        }
        self.told = Some((least_lag, now));
        let jitter_ms = self.inbound_jitter().map_or(ASSUMED_JITTER_MS, |jitter| jitter.as_millis() as u16);
        Some(Report { least_lag, jitter_ms, mean_excess_ms: self.mean_excess_ms() })
    }

    /// The jitter of what this end receives, once it has been measured. It is taken from the median, which spells of
    /// congestion do not move: for an exponential that is `a ln 2`.
    pub fn inbound_jitter(&self) -> Option<Duration> {
        let mut samples = self.samples_ms;
        let samples = &mut samples[..self.sample_count.min(SAMPLES)];
        if samples.len() < LEAST_SAMPLES {
            return None;
        }
        let median = *samples.select_nth_unstable(samples.len() / 2).1;
        Some(Duration::from_millis((f64::from(median) / std::f64::consts::LN_2) as u64))
    }

    fn mean_excess_ms(&self) -> u16 {
        if self.sample_count < LEAST_SAMPLES { ASSUMED_JITTER_MS } else { self.short_excess.mean_ms as u16 }
    }

    fn least_lag(&self) -> Stamp {
        self.least_lags[0].least(self.least_lags[1])
    }

    fn round_trip_ms(&self) -> i32 {
        self.least_lag().0.wrapping_add(self.outbound.0.least_lag.0).cast_signed()
    }

    /// The least round trip.
    pub fn round_trip(&self) -> Duration {
        Duration::from_millis(self.round_trip_ms().max(0).unsigned_abs().into())
    }

    /// The jitter of what this end sends.
    pub fn jitter(&self) -> Duration {
        Duration::from_millis(self.outbound.0.jitter_ms.into())
    }

    /// What a short train each way adds to the least round trip, on average.
    pub fn round_trip_excess(&self) -> Duration {
        Duration::from_millis(u64::from(self.outbound.0.mean_excess_ms) + u64::from(self.mean_excess_ms()))
    }

    /// As measured on urgent news from the neighbour.
    pub fn one_way_delay(&self) -> OneWayDelay {
        OneWayDelay {
            mean_s: self.round_trip().as_secs_f64() / 2.0 + f64::from(self.urgent_excess.mean_ms) / 1e3,
            variance_s2: f64::from(self.urgent_excess.variance_ms2) / 1e6,
        }
    }
}

fn sample_ms(excess: Duration) -> u16 {
    ((excess.as_micros() + 500) / 1000).min(LONGEST_SAMPLE_MS) as u16
}

/// A mean and variance: plain at first, then exponentially weighted.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
struct Moments {
    count: u32,
    mean_ms: f32,
    variance_ms2: f32,
}

impl Moments {
    fn add(&mut self, sample_ms: u16) {
        self.count = (self.count + 1).min(MEMORY);
        let (weight, deviation) = (1.0 / self.count as f32, f32::from(sample_ms) - self.mean_ms);
        self.mean_ms += weight * deviation;
        self.variance_ms2 = (1.0 - weight) * (self.variance_ms2 + weight * deviation * deviation);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Times urgent news once a second, with two spells in which it is 2 s late. Returns whether those are forgotten.
    fn forgets(spell_s: u64, apart_s: u64) -> bool {
        let mut delays = Delays::new(Stamp(0), Stamp(0), Instant::default());
        for second in 0..20 + apart_s + spell_s {
            let is_slow = [10, 10 + apart_s].iter().any(|&from| (from..from + spell_s).contains(&second));
            let at = |second| Instant::default() + Duration::from_secs(second);
            let now = at(second);
            let excess = delays.observe(Stamp::at(at(second - 2 * u64::from(is_slow))), 1, now);
            delays.observe_one_way_delay(excess);
        }
        delays.one_way_delay().variance_s2 == 0.0
    }

    /// The neighbour's clock stands still for 25 s. It may then read a datagram that has waited for it for a moment.
    #[test]
    fn no_age_leaves_out_a_neighbours_pause_unless_a_jump_is_seen() {
        let at = |second| Instant::default() + Duration::from_secs(second);
        for noticed_ms in [0_u32, 500, 25_000] {
            let mut delays = Delays::new(Stamp(0), Stamp(0), at(0));
            let least_lag = Stamp(noticed_ms.wrapping_neg());
            delays.hear(Report { least_lag, jitter_ms: 0, mean_excess_ms: 0 }, 1);
            for second in 25..300 {
                let age = delays.observe(Stamp::at(at(second - 25)), 1, at(second)) + delays.round_trip() / 2;
                assert!(delays.has_seen_jump || age.as_secs() == 25, "{age:?} at {second} s, {noticed_ms}");
            }
        }
    }

    #[test]
    fn only_a_lone_outage_is_forgotten() {
        assert_eq!([forgets(30, 1000), forgets(30, 100), forgets(5, 1000)], [true, false, false]);
    }
}
