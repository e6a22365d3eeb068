//! A host's wall clock, as its groups correct it.
//!
//! Controllers go by the median clock of the hosts that run their tree. But takeovers can leave a whole tree on one host,
//! and a wrong clock there could make an old forecast look new. So a host with standbys first takes the median of the
//! hosts that it hears. While it holds a lease, there is always another.
//!
//! One other clock alone corrects nothing, or a wrong one would come to count twice in the tree. It is only a *second
//! opinion*, for a tree that has no other host.

use feederwide_model::timings::{CLOCK_ERROR, CLOCK_STEP};
use feederwide_model::{Instant, UnixTime};
use std::time::Duration;

const TOLERANCE_US: u64 = CLOCK_ERROR.as_micros() as u64;
const STEP_US: u64 = CLOCK_STEP.as_micros() as u64;

/// One reading of another host's wall clock.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Reading {
    offset_us: i64,
    /// It was taken later than this.
    asked_at: Instant,
}

impl Reading {
    pub fn new(wall: UnixTime, asked_at: Instant, now: Instant) -> Self {
        Self { offset_us: offset_us(wall, now), asked_at }
    }
}

/// Offsets are from the monotonic clock.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct WallClock {
    own_offset_us: i64,
    stepped_at: Instant,
    /// Whether it has stepped since its first reading.
    has_stepped: bool,
    pub correction_us: i64,
    /// How far ahead the only other clock is; `None` until some clock has been compared since the last step.
    pub second_opinion: Option<Duration>,
    /// How far behind that clock is.
    pub other_behind: Duration,
}

impl WallClock {
    /// Takes the host's own reading, and returns it corrected.
    pub fn correct(&mut self, own: UnixTime, now: Instant) -> UnixTime {
        let own_offset_us = offset_us(own, now);
        if own_offset_us.abs_diff(self.own_offset_us) > STEP_US {
            // If it was the monotonic clock that stood still, the correction holds. Of the two guesses the later is safe.
            (self.stepped_at, self.correction_us) = (now, self.correction_us.max(0));
            (self.second_opinion, self.other_behind) = (None, Duration::ZERO);
            self.has_stepped = self.own_offset_us != 0;
        }
        self.own_offset_us = own_offset_us;
        UnixTime::from_micros(own.as_micros().saturating_add(self.correction_us))
    }

    /// Whether it has been set while the host ran, and has not been compared since.
    pub fn is_just_set(&self) -> bool {
        self.has_stepped && self.second_opinion.is_none()
    }

    /// The corrected time.
    pub fn corrected(&self, now: Instant) -> UnixTime {
        UnixTime::from_micros(self.own(now).as_micros().saturating_add(self.correction_us))
    }

    /// What the host's own clock shows.
    pub fn own(&self, now: Instant) -> UnixTime {
        UnixTime::from_micros(self.own_offset_us.saturating_add_unsigned(now.as_micros()))
    }

    /// Readings from before a step may have waited out a pause, and do not count. Of two clocks in the middle the later
    /// counts, as it does in a tree.
    pub fn compare(&mut self, readings: impl Iterator<Item = Reading> + Clone) {
        let readings = readings.filter(|reading| reading.asked_at >= self.stepped_at);
        let ahead_us = readings.map(|reading| reading.offset_us.saturating_sub(self.own_offset_us));
        if ahead_us.clone().next().is_none() {
            return;
        }
        self.other_behind = Duration::ZERO;
        if ahead_us.clone().all(|ahead_us| ahead_us.unsigned_abs() < TOLERANCE_US) {
            (self.correction_us, self.second_opinion) = (0, Some(Duration::ZERO));
            return;
        }
        let mut ahead_us: Vec<_> = ahead_us.chain([0]).collect();
        ahead_us.sort_unstable();
        let median_us = ahead_us[ahead_us.len() / 2];
        let known = self.second_opinion.replace(Duration::ZERO).unwrap_or_default();
        let known_us = known.as_micros().try_into().unwrap_or(i64::MAX);
        // What a majority has corrected stands for as long as the one clock that is left bears it out.
        let bears_out =
            |&other_us: &i64| other_us != 0 && other_us.abs_diff(self.correction_us) < TOLERANCE_US;
        if ahead_us.len() > 2 {
            self.correction_us = revised(self.correction_us, median_us);
        } else if !ahead_us.iter().any(bears_out) {
            self.correction_us = 0;
            self.other_behind = Duration::from_micros(revised(0, ahead_us[0]).unsigned_abs());
            self.second_opinion = Some(Duration::from_micros(revised(known_us, median_us).unsigned_abs()));
        }
    }
}

/// A difference between clocks follows its measurements only by more than they can be wrong.
fn revised(known_us: i64, measured_us: i64) -> i64 {
    if measured_us.unsigned_abs() < TOLERANCE_US {
        0
    } else if measured_us.abs_diff(known_us) < TOLERANCE_US {
        known_us
    } else {
        measured_us
    }
}

fn offset_us(wall: UnixTime, now: Instant) -> i64 {
    wall.as_micros().saturating_sub_unsigned(now.as_micros())
}
