//! What a host needs to let the buses of a block vote in turn. That only delays votes, so no promise rests on it.

use super::Agreement;
use crate::votes::{Change, Turn};
use crate::{Payload, Vote, VoteId};
use feederwide_model::{Instant, Port, SessionId};
use std::time::Duration;

impl<P: Payload> Agreement<P> {
    /// Says whether the bus votes only when it is [given a turn](Self::give_turn).
    pub fn set_takes_turns(&mut self, takes_turns: bool) {
        if takes_turns != (self.votes.turn != Turn::Any) {
            (self.votes.turn, self.dirty) = (if takes_turns { Turn::Waiting } else { Turn::Any }, true);
        }
    }

    /// Whether it has something new to vote for in an open session.
    pub fn wants_turn(&self) -> bool {
        self.votes.turn == Turn::Waiting && self.votes.change != Change::None && !self.is_session_over()
    }

    /// From when the slots allow its next vote with one to spare, which is for buses that date the session a little later.
    pub fn can_afford_turn_at(&self) -> Instant {
        self.start.map(|start| self.votes.affordable_at(self.session, start, 1)).unwrap_or_default()
    }

    /// Lets it vote once, as soon as it can, if it [wants to](Self::wants_turn). Returns whether it does.
    pub fn give_turn(&mut self) -> bool {
        let is_wanted = self.wants_turn();
        if is_wanted {
            (self.votes.turn, self.dirty) = (Turn::Own, true);
        }
        is_wanted
    }

    /// Whether it has a turn in an open session.
    pub fn has_turn(&self) -> bool {
        self.votes.turn == Turn::Own && !self.is_session_over()
    }

    /// Whether no vote can get past `port` yet: an outer neighbour has not voted, or the inner one has not joined the session.
    pub fn waits_for(&self, port: Port) -> bool {
        let peer = &self.peers[port];
        if self.inward() == Some(port) { !peer.has_joined(self.session) } else { peer.offered_vote.is_none() }
    }

    /// Whether a new vote of the neighbour on `port` waits for this bus's turn.
    pub fn holds_up_vote_from(&self, port: Port) -> bool {
        let peer = &self.peers[port];
        let used = || self.votes.latest().and_then(|own| own.vote_of(peer.bus));
        self.wants_turn()
            && self.votes.change > Change::Own
            && peer.offered_vote.as_ref().is_some_and(|offered| Some(offered.vote) != used())
    }

    /// Whether its votes go to a bus that stops whenever its process does.
    pub fn votes_within_process(&self) -> bool {
        self.has_instant_links && self.inward().is_some_and(|port| self.peers[port].is_in_shard)
    }

    /// One of its own votes, which a later vote of the block stands on.
    pub fn own_vote(&self, session: SessionId, id: VoteId) -> Option<&Vote<P::Summary, P::Setpoints>> {
        self.votes.find(session, id)
    }

    /// Its votes that have left the shard and may be needed again. Once a session's fate is known, that is the chosen
    /// one, and the last to show that it has voted.
    pub fn votes_for_standbys(&self) -> impl Iterator<Item = &Vote<P::Summary, P::Setpoints>> {
        let (session, latest) = (self.votes.session(), self.votes.latest().map(|vote| vote.id));
        let chosen =
            self.commit_record.chosen.as_ref().filter(|vote| vote.session == session).map(|vote| vote.id);
        let is_settled =
            chosen.is_some() || session < self.outcomes.committed() || session == self.reported_failure();
        let stays = |vote: &Vote<_, _>| {
            self.peers.iter().any(|peer| peer.is_in_shard && Some(peer.bus) == vote.inward)
        };
        self.votes
            .iter()
            .filter(move |vote| !stays(vote) && (!is_settled || [chosen, latest].contains(&Some(vote.id))))
    }

    /// Whether the buses of a shard hand each other their messages directly, so that the tree may have blocks.
    pub fn has_instant_links(&self) -> bool {
        self.has_instant_links
    }

    /// Asks the whole tree for votes that follow its iterates more closely, for the rest of the session.
    pub fn refine(&mut self) {
        (self.refinements, self.dirty) = (self.refinements.saturating_add(1), true);
    }

    /// How often any bus is known to have done so.
    pub fn refinements(&self) -> u8 {
        self.refinements
    }

    /// Whether its last attempt to vote has come to nothing, in a session that is still open.
    pub fn is_abstaining(&self) -> bool {
        self.votes.has_abstained() && !self.is_session_over()
    }

    /// Whether that was for an obstacle, and not for want of news.
    pub fn is_obstructed(&self) -> bool {
        self.is_abstaining() && self.obstacle.is_some()
    }

    /// The age of the newest session, if that is known.
    pub fn age(&self, now: Instant) -> Option<Duration> {
        Some(self.start?.age(now))
    }
}
