//! How old a session is, and how long a decision needs.
//!
//! Monotonic clocks are never compared. A message says how long ago the session began, and the receiver counts back from
//! when the link layer thinks it was sent.
//!
//! The *path delay* of a bus is the time from its learning of a commit until every bus beyond it has applied. Links
//! are taken to be independent, so means and variances add along a path. The centre commits only while
//!
//! ```text
//! age + max(mean path delay + DEVIATIONS * deviation of path delay + ALLOWANCE, LEAST_COMMIT_LEAD) <= DEADLINE
//! ```
//!
//! `journal/votes.md` has the measurements behind the constants.

use feederwide_model::Instant;
use feederwide_model::timings::LEAST_COMMIT_LEAD;
use std::time::Duration;

/// The margin in standard deviations. It is wide because stalls give a path's time a long tail.
const DEVIATIONS: u64 = 4;

/// The margin for what links do not measure: the last disk syncs, the devices, and errors in the age.
const ALLOWANCE: Duration = Duration::from_secs(1);

/// A commit of unproved setpoints is begun this long before the last moment. That leaves time to save the decision,
/// and for the estimate of the path delay to rise.
pub(crate) const LAST_RESORT_MARGIN: Duration = Duration::from_secs(2);

/// What the link layer has measured of a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Link {
    /// The mean time that a new message takes to cross.
    pub mean: Duration,
    /// The standard deviation of that time.
    pub deviation: Duration,
    /// Whether the neighbour has not been heard for so long that it must be down or cut off.
    pub silent: bool,
}

/// Sent with every message. It changes all the time, and is no reason to send one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct MessageTiming {
    /// The time since the first forecast of the message's session that the sender knows of.
    pub age_ms: Option<u32>,
    /// Inward: the sender's path delay.
    pub path_delay: PathDelay,
}

impl MessageTiming {
    /// The same, as it would have been taken this much later.
    pub fn aged(self, by: Duration) -> Self {
        let by_ms = saturate((by.as_micros() + 500) / 1000);
        Self { age_ms: self.age_ms.map(|age_ms| age_ms.saturating_add(by_ms)), ..self }
    }

    /// Likewise, but only as far as that leaves the session no older than the `most`.
    pub fn aged_up_to(self, by: Duration, most: Duration) -> Self {
        let age = Duration::from_millis(self.age_ms.unwrap_or_default().into());
        self.aged(by.min(most.saturating_sub(age)))
    }
}

/// The mean and variance of the time that news takes along a path.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct PathDelay {
    /// The mean.
    pub mean_us: u32,
    /// The variance.
    pub variance_ms2: u32,
}

impl PathDelay {
    /// The path delay over `link` to a neighbour whose own path delay is `beyond`. Its release must also come back, and be answered.
    pub fn over(link: &Link, beyond: Self) -> Self {
        let crossing = Self {
            mean_us: saturate(link.mean.as_micros()),
            variance_ms2: saturate(link.deviation.as_micros().saturating_pow(2).div_ceil(1_000_000)),
        };
        crossing.then(Self::longest([crossing.then(crossing), beyond]))
    }

    fn then(self, rest: Self) -> Self {
        Self {
            mean_us: self.mean_us.saturating_add(rest.mean_us),
            variance_ms2: self.variance_ms2.saturating_add(rest.variance_ms2),
        }
    }

    /// The one of these that a decision must allow the most for. A bus with no path beyond it has no delay.
    pub fn longest(paths: impl IntoIterator<Item = Self>) -> Self {
        paths.into_iter().max_by_key(|path| path.bound()).unwrap_or_default()
    }

    /// The time to allow for a decision.
    pub fn lead(self) -> Duration {
        (self.bound() + ALLOWANCE).max(LEAST_COMMIT_LEAD)
    }

    /// A time that the path is most unlikely to exceed.
    pub fn bound(self) -> Duration {
        let spread = Duration::from_millis(DEVIATIONS * u64::from(self.variance_ms2.isqrt()));
        Duration::from_micros(self.mean_us.into()) + spread
    }
}

fn saturate(value: u128) -> u32 {
    value.try_into().unwrap_or(u32::MAX)
}

/// When a session began, on this bus's clock. After a restart that can be before the clock's origin.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Start {
    micros: i64,
}

impl Start {
    pub fn at(instant: Instant) -> Self {
        Self { micros: instant.as_micros().try_into().unwrap_or(i64::MAX) }
    }

    /// The start that a message sent at `sent_at` tells of.
    pub fn told(age_ms: u32, sent_at: Instant) -> Self {
        Self { micros: Self::at(sent_at).micros - 1000 * i64::from(age_ms) }
    }

    pub fn plus_micros(self, micros: i64) -> Self {
        Self { micros: self.micros.saturating_add(micros) }
    }

    pub fn age(self, now: Instant) -> Duration {
        Duration::from_micros(Self::at(now).micros.saturating_sub(self.micros).try_into().unwrap_or(0))
    }

    /// The age to the nearest millisecond, so that rounding does not add up along a path.
    pub fn age_ms(self, now: Instant) -> u32 {
        saturate((self.age(now).as_micros() + 500) / 1000)
    }

    /// When the session reaches this `age`.
    pub fn after(self, age: Duration) -> Instant {
        let micros = self.micros.saturating_add(age.as_micros().try_into().unwrap_or(i64::MAX));
        Instant::from_micros(micros.try_into().unwrap_or(0))
    }

    /// What to believe when a neighbour that told of this start now tells of `newer`.
    ///
    /// Always keeping the earlier would add up the worst timing error of every link. A much later start, though,
    /// means that the neighbour has forgotten the true one.
    pub fn revised(self, newer: Self) -> Self {
        const GREATEST_ERROR_US: i64 = 1_000_000;
        if newer.micros.saturating_sub(self.micros) > GREATEST_ERROR_US { self } else { newer }
    }
}
