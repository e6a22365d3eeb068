//! Time as a controller sees it: handed in by its host, never read from a clock.

use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one host's monotonic clock. Readings from different hosts or incarnations are not comparable.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Instant {
    micros: u64,
}

impl Instant {
    /// Later than any reading.
    pub const NEVER: Self = Self::from_micros(u64::MAX);

    /// The reading `micros` microseconds after the clock's origin.
    pub const fn from_micros(micros: u64) -> Self {
        Self { micros }
    }

    /// Microseconds since the clock's origin.
    pub const fn as_micros(self) -> u64 {
        self.micros
    }

    /// Seconds since the clock's origin.
    pub fn as_secs_f64(self) -> f64 {
        self.micros as f64 / 1e6
    }
}

impl Add<Duration> for Instant {
    type Output = Self;

    #[inline]
    fn add(self, later_by: Duration) -> Self {
        Self { micros: self.micros.saturating_add(later_by.as_micros().try_into().unwrap_or(u64::MAX)) }
    }
}

/// The time since `earlier`, or zero if that is in fact later.
impl Sub for Instant {
    type Output = Duration;

    #[inline]
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros))
    }
}

/// A reading of a wall clock. Unlike an [`Instant`] it means the same on every host, as far as their clocks are right.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct UnixTime {
    micros: i64,
}

impl UnixTime {
    /// The time `micros` microseconds after the start of 1970.
    pub const fn from_micros(micros: i64) -> Self {
        Self { micros }
    }

    /// The time this many seconds after the start of 1970, to the nearest microsecond.
    pub fn from_secs_f64(seconds: f64) -> Self {
        Self { micros: (seconds * 1e6).round() as i64 }
    }

    /// Microseconds since the start of 1970.
    pub const fn as_micros(self) -> i64 {
        self.micros
    }
}

impl Sub<Duration> for UnixTime {
    type Output = Self;

    fn sub(self, span: Duration) -> Self {
        Self { micros: self.micros.saturating_sub(span.as_micros().try_into().unwrap_or(i64::MAX)) }
    }
}

/// The time since `earlier`, or zero if that is in fact later.
impl Sub for UnixTime {
    type Output = Duration;

    fn sub(self, earlier: Self) -> Duration {
        Duration::from_micros(self.micros.saturating_sub(earlier.micros).try_into().unwrap_or(0))
    }
}
