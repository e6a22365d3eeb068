//! The inputs. They only update what the bus knows; `advance` acts on it.

use super::Agreement;
use crate::peer::Peer;
use crate::survey::Survey;
use crate::timing::Start;
use crate::votes::News;
use crate::{
    Ballot, Commit, Intake, Link, Message, Outcomes, Payload, Receipt, Side, Timing, Vote, VoteId, VoteRef,
};
use feederwide_model::{Instant, Port, Session};
use std::time::Duration;

impl<P: Payload> Agreement<P> {
    /// A forecast has arrived as soon as it was issued.
    pub fn on_forecast(&mut self, now: Instant, session: Session) -> Intake {
        self.on_aged_forecast(now, session, Duration::ZERO)
    }

    /// A forecast has arrived that was issued `age` ago.
    ///
    /// One from before this incarnation does not date its session: only a bus that has been up since can. So a tree in
    /// which every bus has forgotten a session neither commits it a second time nor starts its deadline afresh.
    pub fn on_aged_forecast(&mut self, now: Instant, session: Session, age: Duration) -> Intake {
        let issued = Start::at(now).earlier_by(age);
        let is_fresh = issued >= self.booted_at;
        match self.received.insert(session) {
            Some(true) => {}
            Some(false) => return Intake::Repeated,
            None => return Intake::Outdated,
        }
        self.dirty = true;
        self.hear_of(session, now);
        if session != self.switch.released() {
            self.open_sessions.open(session, issued);
            self.open_sessions.receive(session, issued, is_fresh);
            self.open_sessions.learn(&self.outcomes);
        }
        if session == self.session {
            if is_fresh {
                self.inherit_start(issued);
            }
            self.votes.note(News::Own);
        }
        if session == self.received.newest() { Intake::Newest } else { Intake::Outdated }
    }

    /// A message has arrived. `sent_at` is the best guess, on this bus's clock, of when its `timing` was taken.
    pub fn hear(
        &mut self,
        port: Port,
        message: Message<P::Summary, P::Obstacle>,
        timing: Timing,
        sent_at: Instant,
    ) {
        self.dirty = true;
        self.hear_of(message.session, sent_at);
        self.hear_outcomes(&message.outcomes, message.chosen);
        self.hear_side(port, message.side);
        let (catching_up, peer) = (self.watermark.is_none(), &mut self.peers[port]);
        peer.note_incarnation(message.caught_up, self.session);
        peer.session = peer.session.max(message.session);
        peer.released = peer.released.max(message.released);
        peer.trouble = message.trouble;
        if catching_up && message.side.is_some() {
            peer.hear_recovery_reply(message.recovery_reply);
        }
        if message.caught_up {
            peer.reach = timing.reach;
        }
        if message.ballot.is_some() {
            peer.voted = peer.voted.max(message.session);
        }
        let is_current = message.session == self.session;
        // An age tells a bus that the session is new, so it must not outlive the witness that it came from.
        let is_witnessed =
            message.recovery_reply.is_some_and(|recovery_reply| recovery_reply.blind.is_some());
        let is_vouched_for = if catching_up { is_witnessed } else { message.caught_up };
        if let Some(age_ms) = timing.age_ms.filter(|_| is_current && is_vouched_for) {
            self.hear_start(port, Start::told(age_ms, sent_at));
        }
        if message.caught_up {
            self.hear_ballot(port, message.ballot.filter(|_| is_current));
        }
    }

    /// The neighbour has begun a new incarnation. Saying so lets this bus answer it without waiting to be asked.
    pub fn on_peer_restarted(&mut self, port: Port) {
        self.dirty = true;
        self.peers[port].note_incarnation(false, self.session);
    }

    /// The link layer has new measurements.
    pub fn set_link(&mut self, port: Port, link: Link) {
        self.dirty |= self.peers[port].link.silent != link.silent;
        self.peers[port].link = link;
    }

    /// The solver has moved enough for another vote to be worth casting.
    pub fn on_setpoints_changed(&mut self) {
        self.dirty |= self.votes.note(News::Own);
    }

    /// The disk or the devices have done as they were told.
    pub fn on_done(&mut self, receipt: Receipt) {
        self.dirty = true;
        self.receipts.push(receipt);
    }

    /// Moves on to `session` if it is the newest yet.
    pub(super) fn hear_of(&mut self, session: Session, now: Instant) {
        if session <= self.session {
            return;
        }
        (self.session, self.heard_at) = (session, Start::at(now));
        (self.own_start, self.start, self.obstacle) = (None, None, None);
        self.peers.iter_mut().for_each(Peer::begin_session);
        self.votes.begin_session();
        let reported = self.ledger.failure.map_or(Session(0), |failure| failure.session);
        if session > reported.max(self.switch.released()) {
            self.open_sessions.open(session, self.heard_at);
        }
    }

    /// Adds to the outcomes, and looks up this bus's `chosen` vote in their commit.
    pub(super) fn hear_outcomes(&mut self, outcomes: &Outcomes<P::Obstacle>, chosen: Option<VoteRef>) {
        self.outcomes.merge(outcomes);
        self.open_sessions.learn(&self.outcomes);
        if self.ledger.commit != self.outcomes.commit {
            (self.ledger.commit, self.ledger.chosen, self.onward) = (self.outcomes.commit, None, None);
            self.ledger_unsaved = true;
        }
        if let Some(commit) = self.ledger.commit.filter(|_| self.ledger.chosen.is_none()) {
            let chosen = chosen.filter(|_| outcomes.commit == Some(commit));
            self.ledger.chosen = self.find_chosen(commit, chosen.map(|cited| cited.id)).cloned();
            self.onward = self.onward.or(chosen.and_then(|cited| cited.onward));
            self.ledger_unsaved |= self.ledger.chosen.is_some();
        }
    }

    /// The centre is told no number: its vote is the candidate, and the only vote without a summary.
    fn find_chosen(&self, commit: Commit, chosen: Option<VoteId>) -> Option<&Vote<P::Summary, P::Setpoints>> {
        match chosen {
            Some(id) => self.votes.find(commit.session, id),
            None => self.votes.find(commit.session, commit.candidate).filter(|vote| vote.summary.is_none()),
        }
    }

    fn hear_side(&mut self, port: Port, side: Option<Side>) {
        if side.is_some() && side != self.peers[port].side {
            self.peers[port].side = side;
            self.survey = Survey::new(self.bus, self.peers.iter().map(|peer| (peer.bus, peer.side)));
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

    fn inherit_start(&mut self, start: Start) {
        self.own_start = Some(self.own_start.map_or(start, |own| own.min(start)));
    }

    fn hear_ballot(&mut self, port: Port, ballot: Option<Ballot<P::Summary>>) {
        let id = |ballot: &Option<Ballot<_>>| ballot.as_ref().map(|ballot| ballot.vote);
        let before = std::mem::replace(&mut self.peers[port].ballot, ballot);
        match id(&self.peers[port].ballot) {
            now if now == id(&before) => {}
            None => self.votes.withdraw(),
            Some(_) => {
                let is_tallest = self.survey.tallest_outer() == Some(port);
                self.votes.note(if is_tallest { News::Tallest } else { News::Lateral });
            }
        }
    }
}
