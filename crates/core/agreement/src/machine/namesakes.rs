//! Sessions that share a number.
//!
//! Sessions are ordered by their times of issue, and the client's number is only a label. But a client that reads its
//! clock anew for another host, or for a retry, makes two [namesakes](SessionId::is_namesake_of) of what it takes for one
//! session. The label must still have one outcome.
//!
//! 1. The first stands. A bus refuses the forecast of a namesake, and does not follow a neighbour into one. So if the
//!    buses were given both, neither is committed.
//! 2. A bus that has lost its disk can take the second after the first was committed. It reports doubt, and never failure,
//!    for the namesake of a commit or of a vote from before its boot, unless a survivor rules out that commit (`open_sessions`).
//!    So it does for a number just below that of a recent commit which its disk lacked, since that may hide such a namesake.

use super::Agreement;
use crate::{Message, Payload};
use feederwide_model::SessionId;

impl<P: Payload> Agreement<P> {
    /// Whether another session has the number of this one, so that its forecast must be refused and leave no trace.
    pub fn is_number_taken(&self, session: SessionId) -> bool {
        let mut known = self.forecasts.sessions().chain([self.session, self.outcomes.committed()]);
        if session < self.session {
            // It can only fail, and that would be told under the other's number.
            !self.forecasts.real.contains(session)
                && known.any(|other| other != session && other.number() == session.number())
        } else {
            session > self.session && self.has_earlier_namesake(session)
        }
    }

    /// Whether the sender is in a later namesake, which its tree has not committed.
    pub(super) fn is_in_namesake(&self, message: &Message<P::Summary, P::Obstacle>) -> bool {
        message.session > self.session.max(message.outcomes.committed())
            && self.has_earlier_namesake(message.session)
    }

    fn has_earlier_namesake(&self, session: SessionId) -> bool {
        let committed = self.outcomes.committed();
        session.is_number_held(
            &Vec::from_iter(self.forecasts.sessions().chain([self.session, committed])),
            committed,
        )
    }
}
