//! How the neighbours' answers become a bus's watermark. `recovery` has the argument.

use super::Agreement;
use crate::peer::Peer;
use crate::recovery::{Recovery, Watermark};
use crate::{Informant, Output, Payload};
use feederwide_model::SessionId;

impl<P: Payload> Agreement<P> {
    pub(super) fn catch_up(&mut self, out: &mut Vec<Output<P>>) {
        let is_answered = self.peers.iter().all(|peer| peer.recovery_reply.is_some());
        let Some(booted) =
            self.calendar.booted.filter(|_| is_answered && self.recovery == Recovery::CatchingUp)
        else {
            return;
        };
        // To have caught up is to be able to answer for the forecasts at hand. With no survivor, that takes every boot.
        let lacks_boots = self.has_found_no_survivor() && self.boots().any(|boot| boot.is_none());
        if lacks_boots && self.open_sessions.holds_one_from_before(booted) {
            return;
        }
        for peer in &mut self.peers {
            peer.recovery_reply = peer.recovery_reply.map(|reply| reply.within(self.membership.view));
        }
        let border = self.peers.iter().map(Peer::border_watermark).max().unwrap_or_default();
        self.undecided = self.find_undecided();
        let replies: Vec<_> = self.peers.iter_mut().filter_map(|peer| peer.recovery_reply.take()).collect();
        let recovery = Recovery::CaughtUp(Watermark::new(self.votes.session(), &replies, border, booted));
        if self.refutes_own_commit(recovery) {
            self.recovery = Recovery::Refuted;
            return;
        }
        (self.recovery, self.membership.first_view) = (recovery, Some(self.membership.view));
        let foreign = self.peers.iter().filter_map(|peer| Some(peer.foreign?.0.committed()));
        // A neighbour with an old disk can name a commit before it has taken that itself.
        self.switch.doubt(
            foreign.fold(self.outcomes.committed().max(self.membership.commits.newest.0), SessionId::max),
        );
        // The former incarnation may have ended between saving its last vote and putting it on record.
        let is_unfinished =
            |session| session > self.switch.released() && session >= self.outcomes.committed();
        if let Some(vote) = self.votes.latest().filter(|vote| is_unfinished(vote.session)) {
            self.recalled_vote = Some(vote.session);
            self.put_on_record(vote.clone(), out);
        }
    }

    /// No decision becomes a commit unheard. So a centre that has been rewired can still tell that its old tree has made
    /// none, if it has lost no neighbour, and each recalls all since the last commit.
    fn find_undecided(&self) -> Option<(Informant, SessionId)> {
        let commit = self.commit_record.commit?;
        let decision = self.commit_record.chosen.as_ref().filter(|vote| vote.is_decision)?;
        let watermarks = decision.used.iter().map(|&(bus, _)| {
            let peer = self.peers.iter().find(|peer| peer.bus == bus && peer.committed == commit.session)?;
            let reply = peer.recovery_reply.filter(|reply| reply.joined <= commit.revision)?;
            reply.unknown_up_to.and(reply.watermark)
        });
        let highest = watermarks.collect::<Option<Vec<_>>>()?.into_iter().max()?;
        let informants = self.peers.iter().filter_map(|peer| peer.recovery_reply?.informant);
        let oldest = informants.filter(|informant| informant.tree.has_buses_of(decision.tree)).min()?;
        Some((
            Informant { tree: decision.tree, ..oldest },
            highest.max(commit.session).max(self.outcomes.forgotten),
        ))
    }

    /// Whether its tree has committed a later session than that of its last vote. That took a vote, so its disk is old.
    pub fn has_forgotten_a_vote(&self) -> bool {
        let (newest, tree) = self.membership.commits.newest;
        self.votes.latest().is_some_and(|vote| vote.tree == tree && vote.session < newest)
    }

    /// Whether every neighbour has answered this bus, which is catching up, and none for a survivor.
    pub(super) fn has_found_no_survivor(&self) -> bool {
        self.peers.iter().all(|peer| peer.recovery_reply.is_some_and(|reply| reply.unknown_up_to.is_none()))
    }
}
