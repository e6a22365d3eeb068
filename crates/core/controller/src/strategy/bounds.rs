//! The ways in which an unbalanced tree looks for a lower bound on its cost.
//!
//! No bus can tell which of them its tree needs. So the centre asks for the next while the cost is not proved, round and round.
//! Most trees that need one need it for hours, so a session begins with the one that has proved the last. A slow tree has time for
//! only a few, so after a session without any bound its centre goes on from where it was.

use super::REMEMBERED_SESSIONS;
use super::ladder::Ladder;
use feederwide_certificate::Tactics;

const WIDE: Tactics = Tactics { searches_widely: true, ..Tactics::USUAL };
const THOROUGH: Tactics = Tactics { is_thorough: true, ..Tactics::USUAL };

/// Each with its name for the log.
const WAYS: [(&str, Tactics); 7] = [
    ("searches widely for multipliers", WIDE),
    ("pairs and softens legs", Tactics { pairs_legs: true, softens_legs: true, ..Tactics::USUAL }),
    ("searches longer for multipliers", Tactics { is_thorough: true, ..WIDE }),
    ("turns and softens legs", Tactics { turning_legs: Some(1.0), softens_legs: true, ..THOROUGH }),
    ("turns legs", Tactics { turning_legs: Some(1.8), ..THOROUGH }),
    ("searches narrowly for multipliers", THOROUGH),
    ("pairs legs", Tactics { pairs_legs: true, ..THOROUGH }),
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
        bounds.ladder.hear(WAYS.len() as u8 + 3);
        let mut failed = bounds;
        let starts = [(); 8].map(|()| {
            bounds.begin_session(true);
            bounds.ladder.step
        });
        failed.begin_session(false);
        assert_eq!((starts, failed.ladder.step), ([3, 3, 3, 3, 3, 3, 0, 0], 0));
    }
}
