//! Composes each neighbour's message from what the bus knows.

use super::Agreement;
use super::sides::Side;
use crate::peer::Peer;
use crate::timing::PathDelay;
use crate::topology::ENDLESS;
use crate::{
    Informant, KnownCommits, Message, MessageTiming, Output, Payload, Reason, RecoveryReply, Stance, Subtree,
    Vote, VoteRef,
};
use feederwide_model::{Instant, Port, SessionId};
use std::time::Duration;

/// Obstacles are normal while a session is young, and passing them on would only load the links.
const REPORT_BLOCKER_AFTER: Duration = Duration::from_secs(15);

impl<P: Payload> Agreement<P> {
    /// What this bus has to say on `port`, as of the last poll.
    pub fn message(&self, port: Port) -> &Message<P::Summary, P::Obstacle> {
        &self.peers[port].told
    }

    /// What to send with [`message`](Self::message) if it leaves `now`.
    pub fn timing(&self, port: Port, now: Instant) -> MessageTiming {
        let start = self.start.filter(|_| self.message(port).session == self.session);
        let path_delay = if self.inward() == Some(port) { self.path_delay() } else { PathDelay::default() };
        MessageTiming { age_ms: start.map(|start| start.age_ms(now)), path_delay }
    }

    pub(super) fn tell(&mut self, now: Instant, out: &mut Vec<Output<P>>) {
        let unanswered =
            self.ports_where(|port| !self.is_caught_up() && self.peers[port].recovery_reply.is_none());
        // Once a survivor's answer is among a full set, only the watermark says all that the bus knows.
        let may_tell_all = self.is_caught_up() || self.has_found_no_survivor();
        for (port, side) in self.sides().into_iter().enumerate() {
            let mut message = self.compose(port, side, may_tell_all || unanswered == [port]);
            if self.inward() == Some(port) && !self.outcomes.is_over(self.session) {
                let tallest = self.topology.tallest_outer().map(|port| self.peers[port].bus);
                message.offered_vote = self
                    .votes
                    .offered_vote(self.session, tallest)
                    .filter(|_| self.has_all_votes() && self.membership.sees_its_version());
                if message.offered_vote.is_some() {
                    message.stance = self.stance();
                }
                if self.report_blocker_at().is_some_and(|at| at <= now) {
                    message.blocker = self.blocker_behind();
                }
            }
            let told = &self.peers[port].told;
            assert!(message.session >= told.session, "a bus never goes back to an older session");
            assert!(message.released >= told.released, "a release is never taken back");
            if message != *told {
                self.peers[port].told = message;
                out.push(Output::Tell(port));
            }
        }
    }

    /// When to start telling the centre what holds up the vote.
    pub(super) fn report_blocker_at(&self) -> Option<Instant> {
        let start = self.start.unwrap_or(self.heard_at);
        (!self.outcomes.is_over(self.session)).then(|| start.after(REPORT_BLOCKER_AFTER))
    }

    /// A bus that has fallen silent, anywhere in the tree.
    pub(super) fn silence(&self) -> Option<Reason<P::Obstacle>> {
        self.peers.iter().filter_map(|peer| peer.silence()).min()
    }

    /// The most telling thing known to be wrong, anywhere in the tree.
    pub(super) fn blocker(&self) -> Option<Reason<P::Obstacle>> {
        let further_in = self.topology.inward().and_then(|port| self.peers[port].silence());
        let is_covered = self.recovery.covers(self.session);
        let forgotten = (self.outcomes.forgotten >= self.session || !is_covered).then_some(Reason::Forgotten);
        let waiting = self.blocker_behind().filter(|_| forgotten.is_none());
        [further_in, forgotten, waiting].into_iter().flatten().min()
    }

    /// The most telling thing known to be wrong here or further out.
    fn blocker_behind(&self) -> Option<Reason<P::Obstacle>> {
        let bus = self.bus;
        let unforecast = (self.forecasts.solving() < self.session).then_some(Reason::NoForecast(bus));
        let blocked = self.obstacle.map(|obstacle| Reason::Blocked { obstacle, bus });
        let unsaved = (self.lacks_disk && self.saving.is_some()).then_some(Reason::Unsaved(bus));
        let own =
            [unsaved, unforecast, self.version_blocker(), blocked, self.objection()].into_iter().flatten();
        self.outer_peers().filter_map(|peer| peer.known_blocker()).chain(own).min()
    }

    fn objection(&self) -> Option<Reason<P::Obstacle>> {
        self.objection.map(|obstacle| Reason::Blocked { obstacle, bus: self.bus })
    }

    /// What is known to be wrong whatever the session.
    pub(super) fn standing_blocker(&self) -> Option<Reason<P::Obstacle>> {
        self.silence().or(self.objection())
    }

    fn ports_where(&self, holds: impl Fn(Port) -> bool) -> Vec<Port> {
        (0..self.peers.len()).filter(|&port| holds(port)).collect()
    }

    /// The message for `port`, less what concerns the vote.
    fn compose(
        &self,
        port: Port,
        side: Side<P::Obstacle>,
        others_have_answered: bool,
    ) -> Message<P::Summary, P::Obstacle> {
        let peer = &self.peers[port];
        let slack = if self.inward() == Some(port) { 0 } else { self.slack(port) };
        let (height, versions) = self.shape_for(port, &side, others_have_answered);
        let is_slow = !(self.has_instant_links && peer.is_in_shard);
        let slow_height = self.topology.slow_hops_except(Some(port)).saturating_add(is_slow.into());
        // Round a ring, it would rise for ever.
        let slow_height = if height == ENDLESS { height } else { slow_height };
        let has_border = side.has_border;
        Message {
            caught_up: self.is_caught_up(),
            subtree: others_have_answered.then_some(Subtree { height, slow_height, slack, has_border }),
            recovery_reply: (others_have_answered && !peer.caught_up && !self.is_relaying_from(port))
                .then(|| self.recovery_reply(port)),
            session: self.session,
            dated: self.start.is_some(),
            refinements: self.refinements,
            versions,
            outcomes: self.outcomes,
            chosen: self.chosen(port),
            verdict: self.verdict(port),
            released: self.switch.released(),
            is_side_released: side.is_released,
            awaits_release: self.can_apply() && peer.released < self.outcomes.committed(),
            is_lingering: self.is_lingering,
            stake: if peer.released < self.outcomes.committed() { self.told_stake() } else { 0 },
            stance: Stance::default(),
            blocker: side.silence,
            offered_vote: None,
        }
    }

    /// The neighbour's vote in the newest commit.
    fn chosen(&self, port: Port) -> Option<VoteRef> {
        let Some(own) = &self.commit_record.chosen else {
            let id =
                self.onward.filter(|_| self.is_caught_up() && self.topology.tallest_outer() == Some(port))?;
            return Some(VoteRef { id, onward: None });
        };
        self.cited(own, port)
    }

    /// The neighbour's vote that `own` stands on. Only one that has restarted since needs more than its number.
    pub(super) fn cited(&self, own: &Vote<P::Summary, P::Setpoints>, port: Port) -> Option<VoteRef> {
        let peer = &self.peers[port];
        let cited = own.vote_of(peer.bus)?;
        Some(VoteRef { onward: cited.onward.filter(|_| peer.restarted_in >= own.session), ..cited })
    }

    fn recovery_reply(&self, port: Port) -> RecoveryReply {
        let Peer { released, side_released, .. } = self.peers[port];
        // The buses behind one that has been changed may have been in another tree with it.
        let is_changed =
            self.saved_commit.is_some() && self.commit_record.is_before(self.membership.revision);
        let side_released = if is_changed { Default::default() } else { side_released };
        let own = self.outcomes.commit.zip(self.commit_record.tree);
        let own = own
            .map(|(commit, tree)| KnownCommits { newest: (commit.session, tree), revision: commit.revision });
        let commits = self.membership.commits.and(own.unwrap_or_default());
        let reply = self.reply_on_votes(port);
        let joined = reply.joined.max(self.membership.revision);
        let watermark = reply.watermark.into_iter().chain(self.inherited).min();
        // A relay does not recall the fate of a decision that a bus beyond it may have taken and forgotten.
        let unsure = self.peers[port].refused.filter(|refusal| !refusal.is_sure);
        let watermark = watermark.max(unsure.map(|refusal| refusal.commit.session));
        RecoveryReply {
            released,
            side_released,
            commits,
            peak: self.membership.peak,
            joined,
            watermark,
            ..reply
        }
    }

    fn reply_on_votes(&self, port: Port) -> RecoveryReply {
        let Some(watermark) = self.recovery.watermark() else {
            let replies = self.peers_except(Some(port)).filter_map(|peer| peer.recovery_reply);
            let border = self.peers_except(Some(port)).map(Peer::border_watermark).max().unwrap_or_default();
            let searches = replies.clone().filter_map(|reply| reply.searched);
            let searched = searches.clone().min();
            // Sides that searched different trees cannot all be right.
            let border = if searched == searches.max() { border } else { SessionId::MAX };
            return RecoveryReply {
                border,
                searched,
                ..RecoveryReply::relayed(self.votes.session(), replies)
            };
        };
        let reply = watermark.reply(self.votes.session().max(self.peers[port].voted));
        let shared_tree = self.membership.seen_tree(&self.forecasts.trees);
        let own = self.own_boot(true).zip(shared_tree.or(self.membership.disk.tree));
        let own = own.map(|(boot, tree)| Informant { booted: boot.latest, tree });
        let older = reply.informant.filter(|older| own.is_none_or(|own| own.tree.has_buses_of(older.tree)));
        RecoveryReply {
            shared_tree,
            informant: own.into_iter().chain(older).min(),
            searched: reply.unknown_up_to.is_none().then_some(self.membership.view),
            ..reply
        }
    }
}
