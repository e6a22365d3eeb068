//! A remedy that only the branch takes from which a finding came.
//!
//! A limit's condition and a region travel inwards with the votes, and are found to fail only where enough of the tree is known.
//! The bus that finds so asks the branch that they came from for a step, and each bus there tells those beyond it. It asks again
//! while they fail. That moves no setpoint, and no other branch hears of it.

use super::REMEMBERED_SESSIONS;
use feederwide_certificate::Origin;
use feederwide_model::{Instant, Port};
use std::time::Duration;

/// The time for a step to go out along a feeder, and for its votes to come back.
pub(super) const ANSWERING: Duration = Duration::from_millis(1500);

/// One bus's part in that, for a remedy with so many steps.
#[derive(Clone, Debug, Default)]
pub(super) struct Branches<const MOST_STEPS: u8> {
    /// Where the parts came from that failed the last attempt to vote.
    failing: Vec<Origin>,
    /// One entry for each step that this bus has asked for.
    asked: Vec<Origin>,
    /// The steps that it has been asked for, and by whom.
    heard: Option<(Port, u8)>,
    next_step_at: Instant,
    /// How many sessions have begun since it last asked.
    sessions: u8,
}

impl<const MOST_STEPS: u8> Branches<MOST_STEPS> {
    /// It asks for nothing before this time.
    pub fn from(next_step_at: Instant) -> Self {
        Self { next_step_at, ..Self::default() }
    }

    /// A site stays dark for many sessions. So it asks for the same at once, if the last one `was_committed` with that.
    pub fn begin_session(&mut self, was_committed: bool) {
        let Self { asked, sessions, .. } = std::mem::take(self);
        if was_committed && sessions < REMEMBERED_SESSIONS {
            (self.asked, self.sessions) = (asked, sessions + 1);
        }
    }

    pub fn hear(&mut self, port: Port, steps: u8) {
        if steps > self.heard.map_or(0, |(_, before)| before) {
            self.heard = Some((port, steps));
        }
    }

    /// After an attempt to vote. What begins to fail with this one must go on failing `until` then.
    pub fn set_failing(&mut self, origins: Vec<Origin>, until: Instant) {
        if self.failing.is_empty() && !origins.is_empty() {
            self.next_step_at = self.next_step_at.max(until);
        }
        self.failing = origins;
    }

    /// When the next step is due, if one is called for.
    pub fn due(&self) -> Option<Instant> {
        self.failing.iter().any(|&origin| self.steps(origin) < MOST_STEPS).then_some(self.next_step_at)
    }

    /// Returns whether it has asked for a step.
    pub fn step_if_due(&mut self, now: Instant) -> bool {
        let is_due = self.due().is_some_and(|due| due <= now);
        if is_due {
            self.asked.extend(&self.failing);
            (self.next_step_at, self.sessions) = (now + ANSWERING, 0);
        }
        is_due
    }

    /// The steps for the branch on a port, or for the bus's own limits.
    ///
    /// They add up, since a condition that only just passes one bus fails again a few hops further in.
    pub fn steps(&self, origin: Origin) -> u8 {
        let passed_on = self.heard.filter(|&(port, _)| Some(port) != origin).map_or(0, |(_, steps)| steps);
        let own = self.asked.iter().filter(|&&asked| asked == origin).count();
        (own + usize::from(passed_on)).min(MOST_STEPS.into()) as u8
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MOST_STEPS: u8 = 4;
    type Branches = super::Branches<MOST_STEPS>;

    fn steps(branches: &Branches) -> [u8; 3] {
        [None, Some(0), Some(1)].map(|origin| branches.steps(origin))
    }

    #[test]
    fn only_the_failing_branch_is_asked_and_only_while_it_fails() {
        let (start, settling) = (Instant::default(), Duration::from_secs(7));
        let mut branches = Branches::from(start + settling);
        branches.set_failing(vec![Some(1)], start);
        for age in [Duration::ZERO, settling, settling + ANSWERING / 2, settling + ANSWERING] {
            branches.step_if_due(start + age);
        }
        branches.set_failing(Vec::new(), start);
        assert_eq!((steps(&branches), branches.due()), ([0, 0, 2], None));
    }

    #[test]
    fn what_is_heard_goes_on_outwards_but_never_back_nor_beyond_the_most() {
        let mut branches = Branches::default();
        branches.hear(0, u8::MAX);
        assert_eq!(steps(&branches), [MOST_STEPS, 0, MOST_STEPS]);
    }
}
