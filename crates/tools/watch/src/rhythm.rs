//! How often a tree's forecasts come, which no host is told.

use feederwide_model::SessionId;
use std::time::Duration;

/// Sessions that are published by hand, or between two periods, hardly come so evenly.
const EVEN_GAPS: usize = 3;
const EVEN_SHARE: f64 = 0.1;

#[derive(Clone, Copy, Default)]
pub struct Rhythm {
    newest: SessionId,
    /// The last times from one issue to the next.
    gaps: [Duration; EVEN_GAPS],
    period: Option<Duration>,
}

impl Rhythm {
    pub fn after(mut self, newest: SessionId) -> Self {
        if self.newest > SessionId(0) && newest > self.newest {
            self.gaps.rotate_left(1);
            self.gaps[EVEN_GAPS - 1] = newest.issued() - self.newest.issued();
            let longest = self.gaps.into_iter().max().unwrap_or_default();
            let is_even = self.gaps.iter().all(|&gap| gap > longest.mul_f64(1.0 - EVEN_SHARE));
            self.period = is_even.then_some(longest).or(self.period);
        }
        Self { newest: self.newest.max(newest), ..self }
    }

    /// A slower rhythm than the operator expects is a fault.
    pub fn period(self, expected: Duration) -> Duration {
        self.period.map_or(expected, |seen| seen.min(expected))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::Session;

    #[test]
    fn only_an_even_and_quicker_rhythm_is_taken_for_the_period() {
        let period_s = |issues_s: &[u64]| {
            let sessions = issues_s.iter().map(|at_s| SessionId::from((1000 * at_s, Session(1))));
            sessions.fold(Rhythm::default(), Rhythm::after).period(Duration::from_secs(300)).as_secs()
        };
        assert_eq!(period_s(&[5, 10, 10, 15]), 300);
        assert_eq!(period_s(&[5, 10, 10, 15, 20]), 5);
        assert_eq!(period_s(&[5, 10, 15, 20, 21, 25]), 5);
        assert_eq!(period_s(&[5, 9, 20, 26]), 300);
        assert_eq!(period_s(&[600, 1200, 1800, 2400]), 300);
    }
}
