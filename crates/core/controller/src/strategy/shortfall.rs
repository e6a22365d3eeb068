//! Which limits declare more, because the proof needs more room for the ranges than was estimated.
//!
//! A limit's condition travels inwards with the votes, and is found to fail only where enough of the tree is known. The bus
//! that finds so tells the branch from which the condition came, and each bus there tells those beyond it. Their limits that
//! nearly bind then [declare](feederwide_model::Approach::shortfall) a step more, until the condition holds. That moves no
//! setpoint, and no other branch hears of it.

use feederwide_model::{Approach, Instant, Port};
use std::time::Duration;

/// Until this age of a session, most conditions fail only because the iterate has not settled.
const SETTLING: Duration = Duration::from_secs(7);
/// The time for a step to go out along a feeder, and for its votes to come back.
const ANSWERING: Duration = Duration::from_millis(1500);

/// One bus's part in that, for one session.
#[derive(Clone, Debug)]
pub(super) struct Shortfall {
    /// Where the conditions came from that failed the last attempt to vote: a port, or the bus's own limits.
    failing: Vec<Option<Port>>,
    /// One entry for each step that this bus has asked for.
    asked: Vec<Option<Port>>,
    /// The steps that it has been asked for, and by whom.
    heard: Option<(Port, u8)>,
    next_step_at: Instant,
}

impl Shortfall {
    /// For a session that begins `now`.
    pub fn new(now: Instant) -> Self {
        Self { failing: Vec::new(), asked: Vec::new(), heard: None, next_step_at: now + SETTLING }
    }

    pub fn hear(&mut self, port: Port, steps: u8) {
        if steps > self.heard.map_or(0, |(_, before)| before) {
            self.heard = Some((port, steps));
        }
    }

    pub fn set_failing(&mut self, origins: Vec<Option<Port>>) {
        self.failing = origins;
    }

    /// When the next step is due, if one is called for.
    pub fn due(&self) -> Option<Instant> {
        self.failing
            .iter()
            .any(|&origin| self.steps(origin) < Approach::MOST_SHORTFALL)
            .then_some(self.next_step_at)
    }

    /// Returns whether it has asked for a step.
    pub fn step_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.due().is_some_and(|due| due <= now);
        if is_due {
            self.asked.extend(&self.failing);
            self.next_step_at = now + ANSWERING;
        }
        is_due
    }

    /// The steps for the branch on a port, or for the bus's own limits.
    ///
    /// They add up, since a condition that only just passes one bus fails again a few hops further in.
    pub fn steps(&self, origin: Option<Port>) -> u8 {
        let passed_on = self.heard.filter(|&(port, _)| Some(port) != origin).map_or(0, |(_, steps)| steps);
        let own = self.asked.iter().filter(|&&asked| asked == origin).count();
        (own + usize::from(passed_on)).min(Approach::MOST_SHORTFALL.into()) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn steps(shortfall: &Shortfall) -> [u8; 3] {
        [None, Some(0), Some(1)].map(|origin| shortfall.steps(origin))
    }

    #[test]
    fn only_the_failing_branch_is_asked_and_only_while_it_fails() {
        let start = Instant::default();
        let mut shortfall = Shortfall::new(start);
        shortfall.set_failing(vec![Some(1)]);
        for age in [Duration::ZERO, SETTLING, SETTLING + ANSWERING / 2, SETTLING + ANSWERING] {
            shortfall.step_if_due(start + age);
        }
        shortfall.set_failing(Vec::new());
        assert_eq!((steps(&shortfall), shortfall.due()), ([0, 0, 2], None));
    }

    #[test]
    fn what_is_heard_goes_on_outwards_but_never_back_nor_beyond_the_most() {
        let mut shortfall = Shortfall::new(Instant::default());
        shortfall.hear(0, u8::MAX);
        assert_eq!(steps(&shortfall), [Approach::MOST_SHORTFALL, 0, Approach::MOST_SHORTFALL]);
    }
}
