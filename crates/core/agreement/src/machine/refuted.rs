//! A commit that a survivor knows cannot have been made.
//!
//! If all clocks were ahead for a while, the tree has committed sessions from the future, and has erased its records on
//! finding that out. A disk from those hours still has such a commit, and once its time has come it looks like the newest.
//! But a commit needs every vote, and by that time of issue the survivors were up, and have not voted. So they do not
//! listen to a restarted neighbour that tells of it, and their answers show that neighbour that its records are void.
//! Once they have voted in a later session, it is their outcomes that show it.

use super::Agreement;
use crate::recovery::Recovery;
use crate::{Message, Payload};

impl<P: Payload> Agreement<P> {
    /// Whether the survivors have refuted this bus's newest commit. It then never catches up, and must start without its records.
    pub fn is_refuted(&self) -> bool {
        self.recovery == Recovery::Refuted
    }

    /// Whether the answers, which add up to this `recovery`, do so.
    pub(super) fn refutes_own_commit(&self, recovery: Recovery) -> bool {
        self.commit_record.tree == Some(self.membership.view) && recovery.recalls(self.outcomes.committed())
    }

    /// Whether this bus's answer will do so for the sender.
    pub(super) fn refutes(&self, message: &Message<P::Summary, P::Obstacle>) -> bool {
        let theirs = message.outcomes.committed();
        let has_not_voted =
            theirs > self.votes.session().max(self.outcomes.committed()) && self.recovery.recalls(theirs);
        let is_ruled_out = self.membership.sees_its_version()
            && self.outcomes.is_passed_over(theirs)
            && self.recovery.covers(theirs);
        !message.caught_up
            && message.versions.commit == Some(self.membership.view)
            && (has_not_voted || is_ruled_out)
    }

    /// Whether a survivor's outcomes do so for this bus.
    pub(super) fn is_refuted_by(&self, message: &Message<P::Summary, P::Obstacle>) -> bool {
        let own = self.outcomes.committed();
        let unknown_up_to = message.recovery_reply.and_then(|reply| reply.unknown_up_to);
        !self.is_caught_up()
            && message.caught_up
            && message.versions.session == self.commit_record.tree
            && message.outcomes.is_passed_over(own)
            && unknown_up_to.is_some_and(|unknown_up_to| own > unknown_up_to)
    }
}
