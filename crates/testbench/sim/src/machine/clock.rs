//! A host's own monotonic clock, which can run at the wrong rate, jump and stand still.

use feederwide_model::{Instant, UnixTime};
use std::time::Duration;

#[derive(Clone, Copy, Debug)]
pub(super) struct Clock {
    /// It shows `shown` up to the true time `since`, and runs at `rate` from then on.
    since: Instant,
    shown: Instant,
    rate: f64,
}

impl Clock {
    pub fn showing(shown: Instant, now: Instant) -> Self {
        Self { since: now, shown, rate: 1.0 }
    }

    pub fn read(&self, now: Instant) -> Instant {
        let elapsed = now.as_micros().saturating_sub(self.since.as_micros());
        Instant::from_micros(self.shown.as_micros() + (elapsed as f64 * self.rate) as u64)
    }

    /// The true time from which it shows at least `reading`, or `now` if that is later.
    pub fn when(&self, reading: Instant, now: Instant) -> Instant {
        if reading <= self.read(now) {
            return now;
        }
        let to_go = ((reading.as_micros() - self.shown.as_micros()) as f64 / self.rate).ceil() as u64;
        let when = Instant::from_micros(self.since.as_micros().saturating_add(to_go));
        when + Duration::from_micros((self.read(when) < reading).into())
    }

    pub fn set_skew(&mut self, ppm: f64, now: Instant) {
        *self = Self { since: self.since.max(now), shown: self.read(now), rate: 1.0 + ppm / 1e6 };
    }

    /// Jumps forwards, or stands still for a negative step.
    pub fn step(&mut self, by_s: f64, now: Instant) {
        self.shown = self.read(now) + Duration::from_secs_f64(by_s.max(0.0));
        self.since = self.since.max(now + Duration::from_secs_f64((-by_s).max(0.0)));
    }
}

/// What a wall clock that is `error_s` ahead shows. A simulation begins at the start of 1970.
pub(crate) fn unix_time(now: Instant, error_s: f64) -> UnixTime {
    UnixTime::from_micros(now.as_micros().cast_signed() + (error_s * 1e6) as i64)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(seconds: u64) -> Instant {
        Instant::from_micros(seconds * 1_000_000)
    }

    #[test]
    fn it_skews_jumps_and_stands_still() {
        let mut clock = Clock::showing(at(100), at(0));
        clock.set_skew(500_000.0, at(10));
        assert_eq!(clock.read(at(20)), at(125));
        clock.step(5.0, at(20));
        clock.step(-10.0, at(20));
        assert_eq!(clock.read(at(29)), at(130));
        assert_eq!(clock.when(at(133), at(21)), at(32));
        assert_eq!(clock.when(at(130), at(21)), at(21));
    }
}
