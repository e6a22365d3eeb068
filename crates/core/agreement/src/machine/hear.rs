//! The inputs. They only update what the bus knows; `advance` acts on it.

use super::Agreement;
use crate::calendar::{Calendar, Clocks};
use crate::peer::Peer;
use crate::recovery::Recovery;
use crate::timing::Start;
use crate::topology::Topology;
use crate::votes::Change;
use crate::{
    Arrival, Commit, Intake, Link, Message, MessageTiming, OfferedVote, Outcomes, Payload, Receipt,
    RecoveryReply, Subtree, Versions, Vote, VoteId, VoteRef,
};
use feederwide_model::{Fingerprint, Instant, Port, SessionId, UnixTime};
use std::time::Duration;

/// A round trip on a usual link, and little enough for a report to be in time after it.
const COMPARED_WITHIN: Duration = Duration::from_millis(500);

impl<P: Payload> Agreement<P> {
    /// A forecast has come that is meant for these `trees`.
    pub fn on_forecast(
        &mut self,
        now: Instant,
        session: SessionId,
        trees: &[Fingerprint],
        arrival: Arrival,
    ) -> Intake {
        let intake = self.forecasts.intake(session);
        if intake == Intake::Newest {
            self.forecasts.trees = trees.to_vec();
        }
        match arrival {
            Arrival::Real(issued) => self.take_forecast(now, session, trees, issued),
            Arrival::Provisional(issued) => self.take_provisional(now, session, issued),
        }
        intake
    }

    /// A neighbour says when the forecast for `session` was issued. A bus that never gets its own can then still tell
    /// that it has been up since before that, and so answer for the session.
    pub fn hear_time_of_issue(&mut self, session: SessionId, issued: UnixTime) {
        self.dirty |= self.open_sessions.assume(session, issued);
    }

    /// Gives the time of day: before the first poll, and whenever it has changed other than by passing.
    pub fn set_clocks(&mut self, now: Instant, clocks: Clocks) {
        // More likely the monotonic clock has stood still. So the stamps move only while the bus has nothing else to go by:
        // it has no survivor, or has lost its disk and may have been moved.
        let may_be_moved = !self.membership.disk.has_vote && self.highest_revision() > 0;
        let may_move = !self.recovery.has_survivor() || may_be_moved;
        let before = self.calendar;
        // An old disk looks like a sound one.
        let may_be_moved = may_be_moved || (clocks.has_lone_stamp && self.highest_revision() > 0);
        self.calendar = Calendar::new(clocks, self.booted_at, may_be_moved, now).after(before, may_move);
        self.dirty |= before != self.calendar;
        if before.booted.is_none() {
            self.heard_undated = self.session;
        }
        // The centre does not decide without it.
        if !before.is_agreed() && self.calendar.is_agreed() && self.is_centre() {
            self.votes.note(Change::Tallest);
        }
    }

    /// A link has shown that a monotonic clock has jumped or stood still, and the clocks are being compared again.
    /// Setting a wall clock has no such effect.
    pub fn on_link_jump(&mut self) {
        self.calendar.has_link_jumped = true;
    }

    /// The monotonic clock has jumped forward by this `leap`, which has made no session older. Otherwise the bus would
    /// report a failure while a commit is still possible, and that report would not outlive its disk.
    pub fn on_clock_leap(&mut self, now: Instant, leap: Duration) {
        self.dirty = true;
        self.open_sessions.note_leap(now + COMPARED_WITHIN);
        let told = self.peers.iter_mut().map(|peer| &mut peer.start);
        let starts = told.chain([&mut self.own_start, &mut self.start]).flatten();
        for start in
            starts.chain([&mut self.heard_at, &mut self.booted_at]).chain(self.open_sessions.starts_mut())
        {
            *start = start.plus_micros(leap.as_micros().try_into().unwrap_or(i64::MAX)).min(Start::at(now));
        }
    }

    pub(super) fn take_provisional(&mut self, now: Instant, session: SessionId, issued: UnixTime) {
        self.dirty = true;
        self.forecasts.provisional.insert(session);
        self.hear_of(session, now);
        self.open_sessions.assume(session, issued);
        self.votes.note(Change::Own);
    }

    fn take_forecast(&mut self, now: Instant, session: SessionId, trees: &[Fingerprint], issued: UnixTime) {
        if !self.forecasts.real.insert(session) {
            return;
        }
        self.dirty = true;
        self.hear_of(session, now);
        let has_ended = !self.open_sessions.contains(session) || session == self.outcomes.committed();
        let may_have_voted =
            self.forecasts.provisional.contains(session) || self.recalled_vote == Some(session);
        if has_ended && may_have_voted {
            // Opened again, it would look like a session in which this bus never voted, and be reported as failed.
            self.forecasts.belated.extend(self.calendar.is_fresh(issued, now).then_some(session));
        } else if session != self.switch.released() {
            self.open_sessions.open(session, Start::at(now));
            self.open_sessions.receive(session, trees, issued);
            self.open_sessions.learn(&self.outcomes, self.membership.version, self.session);
        }
        if session == self.session {
            self.votes.note(Change::Own);
        }
    }

    /// A message has arrived. `sent_at` is the best guess, on this bus's clock, of when its `timing` was taken.
    pub fn hear(
        &mut self,
        port: Port,
        message: Message<P::Summary, P::Obstacle>,
        timing: MessageTiming,
        sent_at: Instant,
    ) {
        if self.is_refuted_by(&message) {
            self.recovery = Recovery::Refuted;
        }
        if self.refutes(&message) {
            return self.on_peer_restarted(port);
        }
        self.dirty = true;
        let outcomes = if self.is_in_namesake(&message) {
            message.outcomes.only_commit()
        } else {
            self.hear_of(message.session, sent_at);
            message.outcomes
        };
        self.hear_shape(port, message.subtree, message.versions);
        self.hear_outcomes(port, outcomes, message.chosen);
        // That a bus of another tree has not voted proves nothing about this one's sessions.
        let unproved = if self.shares_past_with(message.versions) { SessionId(0) } else { self.session };
        let reply =
            message.recovery_reply.map(|reply| RecoveryReply { voted: reply.voted.max(unproved), ..reply });
        self.hear_releases(port, &message);
        let (catching_up, peer) = (!self.is_caught_up(), &mut self.peers[port]);
        peer.note_incarnation(message.caught_up, self.session);
        peer.session = peer.session.max(message.session);
        peer.blocker = message.blocker;
        peer.verdict = message.verdict;
        (peer.is_lingering, peer.stake) = (message.is_lingering, message.stake);
        if catching_up && message.subtree.is_some() {
            peer.hear_recovery_reply(reply);
        }
        if message.caught_up {
            (peer.path_delay, peer.stance) = (timing.path_delay, message.stance);
        }
        if message.offered_vote.is_some() {
            peer.voted = peer.voted.max(message.session);
        }
        let is_current = message.session == self.session;
        if is_current {
            self.refinements = self.refinements.max(message.refinements);
        }
        // An age tells a bus that the session is new, so it must not outlive the survivor that it came from.
        let is_from_survivor =
            message.recovery_reply.is_some_and(|recovery_reply| recovery_reply.unknown_up_to.is_some());
        let is_vouched_for = if catching_up { is_from_survivor } else { message.caught_up };
        if let Some(age_ms) = timing.age_ms.filter(|_| is_current && is_vouched_for) {
            self.hear_start(port, Start::told(age_ms, sent_at));
        }
        if message.caught_up {
            self.hear_offered_vote(port, message.offered_vote.filter(|_| is_current));
        }
    }

    fn hear_releases(&mut self, port: Port, message: &Message<P::Summary, P::Obstacle>) {
        let peer = &mut self.peers[port];
        peer.released = peer.released.max(message.released);
        (peer.committed, peer.awaits_release) = (message.outcomes.committed(), message.awaits_release);
        if let Some(tree) = message.versions.commit.filter(|_| message.is_side_released) {
            peer.side_released = peer.side_released.max((message.outcomes.committed(), tree));
        }
        let Some(reply) = message.recovery_reply.filter(|_| !self.is_caught_up()) else { return };
        self.switch.recall(reply);
        self.membership.hear(reply);
        for (_, other) in self.peers.iter_mut().enumerate().filter(|&(other, _)| other != port) {
            other.side_released = other.side_released.max(reply.side_released);
        }
    }

    /// The neighbour has begun a new incarnation. Saying so lets this bus answer it without waiting to be asked.
    pub fn on_peer_restarted(&mut self, port: Port) {
        self.dirty = true;
        self.peers[port].note_incarnation(false, self.session);
        self.peers[port].verdict = None;
    }

    /// Says that a second copy of this bus may be running, and until when this one is sure to have been alone.
    ///
    /// "I never voted" proves nothing about the other copy. So until `None` takes that back, the bus reports and shows a
    /// session as failed only once it has caught up, and that time has reached its deadline. Until then it is in
    /// doubt, whether it has voted or not.
    pub fn set_sole(&mut self, until: Option<Instant>) {
        self.dirty |= std::mem::replace(&mut self.sole, until) != until;
    }

    /// Says whether the bus is known to have been switched out. It then releases its devices, and applies nothing meanwhile.
    pub fn set_unsupplied(&mut self, is_unsupplied: bool) {
        self.dirty |= std::mem::replace(&mut self.is_unsupplied, is_unsupplied) != is_unsupplied;
    }

    /// Says whether saves are overdue. That only gives the reason for a failure, since a slow disk may still do.
    pub fn set_lacks_disk(&mut self, lacks_disk: bool) {
        self.dirty |= std::mem::replace(&mut self.lacks_disk, lacks_disk) != lacks_disk;
    }

    /// The link layer has new measurements.
    pub fn set_link(&mut self, port: Port, link: Link) {
        self.dirty |= self.peers[port].link.silent != link.silent;
        self.peers[port].link = link;
    }

    /// The controller knows, without waiting for a vote, why no session can be committed. `None` takes that back.
    ///
    /// This only gives the reason for a failure. It is for the controller's assessment to refuse the vote.
    pub fn set_objection(&mut self, objection: Option<P::Obstacle>) {
        self.dirty |= std::mem::replace(&mut self.objection, objection) != objection;
    }

    /// The solver has moved enough for another vote to be worth casting.
    pub fn on_setpoints_changed(&mut self) {
        self.dirty |= self.votes.note(Change::Own);
    }

    /// The disk or the devices have done as they were told.
    pub fn on_done(&mut self, receipt: Receipt) {
        self.dirty = true;
        self.receipts.push(receipt);
    }

    /// Moves on to `session` if it is the newest yet.
    pub(super) fn hear_of(&mut self, session: SessionId, now: Instant) {
        if session <= self.session {
            return;
        }
        (self.session, self.heard_at) = (session, Start::at(now));
        (self.own_start, self.start, self.obstacle, self.refinements) = (None, None, None, 0);
        self.peers.iter_mut().for_each(Peer::begin_session);
        self.votes.begin_session();
        if session > self.reported_failure().max(self.switch.released()) {
            self.open_sessions.open(session, self.heard_at);
        }
    }

    /// Adds to the outcomes, and looks up this bus's `chosen` vote in their commit.
    pub(super) fn add_outcomes(&mut self, outcomes: &Outcomes<P::Obstacle>, chosen: Option<VoteRef>) {
        self.outcomes.merge(outcomes);
        self.open_sessions.learn(&self.outcomes, self.membership.version, self.session);
        if self.commit_record.commit != self.outcomes.commit {
            (self.commit_record.commit, self.commit_record.chosen, self.onward) =
                (self.outcomes.commit, None, None);
            self.commit_record_unsaved = true;
        }
        if let Some(commit) = self.commit_record.commit.filter(|_| self.commit_record.chosen.is_none()) {
            let chosen = chosen.filter(|_| outcomes.commit == Some(commit));
            let relayed =
                self.decision.filter(|decision| decision.commit == commit).and_then(|decision| decision.vote);
            self.commit_record.chosen =
                self.find_chosen(commit, chosen.map(|cited| cited.id).or(relayed)).cloned();
            self.onward = self.onward.or(chosen.and_then(|cited| cited.onward));
            self.commit_record_unsaved |= self.commit_record.chosen.is_some();
        }
    }

    /// The centre is told no number: its vote is the candidate.
    fn find_chosen(&self, commit: Commit, chosen: Option<VoteId>) -> Option<&Vote<P::Summary, P::Setpoints>> {
        match chosen {
            Some(id) => self.votes.find(commit.session, id),
            None => self.votes.find(commit.session, commit.candidate).filter(|vote| vote.is_decision),
        }
    }

    fn hear_shape(&mut self, port: Port, subtree: Option<Subtree>, versions: Versions) {
        let before = self.peers[port].versions;
        let Versions { side, landmark, revision, .. } = if subtree.is_some() { versions } else { before };
        let first_fresh =
            before.first_fresh.filter(|_| side == before.side).into_iter().chain(versions.first_fresh).min();
        self.peers[port].versions = Versions { side, landmark, revision, first_fresh, ..versions };
        let told = self.peers[port].oldest_boot.filter(|_| side == before.side);
        self.peers[port].oldest_boot = versions.oldest_boot.map(|boot| boot.or_earlier(told)).or(told);
        if side != before.side {
            self.membership.view = self.membership.view.minus(before.side).plus(side);
            if let Recovery::CaughtUp(watermark) = &mut self.recovery
                && !side.has_buses_of(before.side)
            {
                watermark.note_change(self.session, revision);
            }
            self.votes.note(Change::Own);
        }
        if subtree.is_some() && subtree != self.peers[port].subtree {
            self.peers[port].subtree = subtree;
            self.topology = Topology::new(self.bus, self.peers.iter().map(|peer| (peer.bus, peer.subtree)));
        }
    }

    /// Ages flow inward. One from further in counts only if the bus has no other, or errors would go in circles.
    fn hear_start(&mut self, port: Port, start: Start) {
        if !self.is_caught_up() || self.own_start.is_none() {
            self.inherit_start(start);
        }
        let peer = &mut self.peers[port];
        peer.start = Some(peer.start.map_or(start, |earlier| earlier.revised(start)));
    }

    pub(super) fn inherit_start(&mut self, start: Start) {
        self.own_start = Some(self.own_start.map_or(start, |own| own.min(start)));
    }

    fn hear_offered_vote(&mut self, port: Port, offered_vote: Option<OfferedVote<P::Summary>>) {
        let id = |offered_vote: &Option<OfferedVote<_>>| {
            offered_vote.as_ref().map(|offered_vote| offered_vote.vote)
        };
        let before = std::mem::replace(&mut self.peers[port].offered_vote, offered_vote);
        match id(&self.peers[port].offered_vote) {
            now if now == id(&before) => {}
            None => self.votes.withdraw(),
            Some(_) => {
                let is_tallest = self.topology.tallest_outer() == Some(port);
                self.votes.note(if is_tallest { Change::Tallest } else { Change::Lateral });
            }
        }
    }
}
