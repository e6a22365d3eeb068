//! The ways in which an unbalanced tree looks for a lower bound on its cost.
//!
//! No bus can tell which of them its tree needs. So the centre asks for the next while the cost is not proved, round and round.
//! Most trees that need one need it for hours, so a session begins with the one that has proved the last. A slow tree has time for
//! only a few, so after a session without any bound its centre goes on from where it was.
//! A deep one tries one way in a session, and keeps it until that fails.

use super::REMEMBERED_SESSIONS;
use super::ladder::Ladder;
use feederwide_certificate::{Search, Tactics};

/// Each with its name for the log. Legs are stiffened only where the votes are cast on stale prices.
const WAYS: [(&str, Tactics); 3] = [
    ("searches for multipliers", Tactics { stiffens_legs: true, ..Tactics::USUAL }),
    (
        "keeps the solver's multipliers",
        Tactics { search: Search::None, narrows_regions: true, ..Tactics::USUAL },
    ),
    (
        "pairs legs, and searches longer",
        Tactics { pairs_legs: true, search: Search::Long, narrows_regions: true, ..Tactics::USUAL },
    ),
];

/// One bus's part in that.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Bounds {
    pub ladder: Ladder,
    /// The step that this session began on, and how many before it have.
    start: u8,
    sessions: u8,
}

impl Bounds {
    /// It goes on from the last one's way if that `may_serve`.
    pub fn begin_session(&mut self, may_serve: bool) {
        let sessions = if self.ladder.step == self.start { self.sessions + 1 } else { 0 };
        *self = if may_serve && sessions < REMEMBERED_SESSIONS {
            let start = self.ladder.step % WAYS.len() as u8;
            Self { ladder: Ladder::at(start), start, sessions }
        } else {
            Self::default()
        };
    }

    /// The same for a tree that would lose a session by going back to the first way.
    pub fn go_on(&mut self) {
        self.sessions = 0;
        self.begin_session(true);
    }

    /// Passes on to the next way.
    pub fn pass_over(&mut self) {
        self.ladder = Ladder::at(self.ladder.step.saturating_add(1));
    }

    /// Whether this session has left the way that it began with.
    pub fn has_climbed(&self) -> bool {
        self.ladder.step > self.start
    }

    /// The present one.
    pub fn way(&self) -> (&'static str, Tactics) {
        WAYS[usize::from(self.ladder.step) % WAYS.len()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_way_that_has_proved_a_session_is_kept_for_a_while() {
        let mut bounds = Bounds::default();
        bounds.ladder.hear(WAYS.len() as u8 + 2);
        let mut failed = bounds;
        let starts = [(); 8].map(|()| {
            bounds.begin_session(true);
            bounds.ladder.step
        });
        failed.begin_session(false);
        assert_eq!((starts, failed.ladder.step), ([2, 2, 2, 2, 2, 2, 0, 0], 0));
    }
}
