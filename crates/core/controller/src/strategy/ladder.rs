//! A remedy that the whole tree takes in steps, while a finding lasts.
//!
//! Only the centre sees how the cost stands. If that is wanting for long enough, it climbs a step, and each bus passes that on.

use feederwide_model::Instant;
use std::time::Duration;

/// One bus's part in that, for one forecast.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Ladder {
    pub step: u8,
    /// At the centre: since when the finding has lasted on this step, and how long it must.
    waiting: Option<(Instant, Duration)>,
}

impl Ladder {
    pub fn at(step: u8) -> Self {
        Self { step, waiting: None }
    }

    /// After an attempt to vote. If that calls for a step, it must do so for this `patience`.
    pub fn follow(&mut self, patience: Option<Duration>, now: Instant) {
        self.waiting = patience.map(|patience| (self.waiting.map_or(now, |(since, _)| since), patience));
    }

    pub fn due(&self) -> Option<Instant> {
        self.waiting.map(|(since, patience)| since + patience)
    }

    /// Returns whether it has just done so.
    pub fn climb_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.due().is_some_and(|due| due <= now);
        if is_due {
            *self = Self::at(self.step.saturating_add(1));
        }
        is_due
    }

    /// Takes a neighbour's `step`.
    pub fn hear(&mut self, step: u8) {
        if step > self.step {
            *self = Self::at(step);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_finding_that_lasts_is_worth_a_step() {
        let (mut ladder, at) = (Ladder::default(), |s: u64| Instant::from_micros(1_000_000 * s));
        let findings = [true, true, false, true, true, true, true, true];
        let steps = findings.into_iter().zip(0..).map(|(is_found, s)| {
            ladder.follow(is_found.then_some(Duration::from_secs(2)), at(s));
            ladder.climb_if_due(at(s));
            ladder.step
        });
        assert_eq!(Vec::from_iter(steps), [0, 0, 0, 0, 0, 1, 1, 1]);
    }
}
