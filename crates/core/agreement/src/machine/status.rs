//! What a bus shows its operator.

use super::Agreement;
use crate::{Commit, Failure, Payload, Phase, Reason, Status};
use feederwide_model::{BusId, Instant, SessionId};

impl<P: Payload> Agreement<P> {
    /// Where this bus stands, as of the last poll.
    pub fn status(&self, now: Instant) -> Status<P::Obstacle> {
        let phase = if self.is_caught_up() { self.phase(now) } else { self.joining_phase(now) };
        let reason = match phase {
            Phase::Failed => {
                self.outcomes.why_failed(self.session).map(|why| why.in_hindsight(self.blocker()))
            }
            Phase::InDoubt if !self.is_caught_up() => self.silence().or(Some(Reason::OutOfTouch)),
            Phase::Solving | Phase::Voted | Phase::InDoubt => self.blocker(),
            _ => self.standing_blocker(),
        };
        Status {
            session: self.session,
            phase,
            age: self.start.map(|start| start.age(now)),
            reason,
            votes: self.votes.count(self.session),
            commit: self.outcomes.commit,
            applying: self.switch.applying(),
            is_centre: self.is_centre(),
            lead: self.path_delay().lead(),
        }
    }

    /// The newest failure that this bus knows of, unless a commit has followed it.
    pub fn failure(&self) -> Option<Failure<P::Obstacle>> {
        self.outcomes.failure
    }

    /// The committed setpoints that this incarnation has told the devices to follow.
    pub fn applying(&self) -> Option<(Commit, &P::Setpoints)> {
        let vote = self.applicable_vote().filter(|vote| Some(vote.session) == self.switch.applying())?;
        Some((self.commit_record.commit?, &vote.setpoints))
    }

    /// This bus's part in the newest commit, whether or not it applies that.
    pub fn own_part(&self) -> Option<(Commit, &P::Setpoints)> {
        Some((self.commit_record.commit?, &self.applicable_vote()?.setpoints))
    }

    /// Whether the newest session has ended here. An apply has, once the devices have confirmed it, and a failure at the
    /// deadline, when it is reported. A buffer has nothing to wait for.
    pub fn is_between_sessions(&self, now: Instant) -> bool {
        match self.phase(now) {
            Phase::Applied => self.switch.confirmed() == self.session,
            Phase::Released => self.is_buffer() && self.buffering().is_some(),
            phase => matches!(phase, Phase::Idle | Phase::LocalControl | Phase::Failed),
        }
    }

    /// The bus that holds up the newest commit: this one by its devices, or else a neighbour by its own or by not hearing this one.
    pub fn awaited_release(&self) -> Option<BusId> {
        let committed = self.outcomes.committed();
        let neighbour =
            self.peers.iter().find(|peer| peer.released < committed || peer.awaits_release_for(committed));
        (self.switch.released() < committed).then_some(self.bus).or(neighbour.map(|peer| peer.bus))
    }

    /// A bus that is catching up still says how a session stands once its deadline has passed. It takes nobody's word for a failure.
    fn joining_phase(&self, now: Instant) -> Phase {
        let session = self.session;
        if session <= self.outcomes.committed() {
            Phase::Joining
        } else if self.reported_failure() == session
            && !self.open_sessions.may_be_committed_elsewhere(session)
        {
            Phase::Failed
        } else if self.open_sessions.looks_overdue(session, self.calendar, now) {
            Phase::InDoubt
        } else {
            Phase::Joining
        }
    }

    fn phase(&self, now: Instant) -> Phase {
        let session = self.session;
        // A centre that has given up early can restart, find the links faster, and commit after all.
        let is_withheld = self.open_sessions.is_in_time(session, now)
            || (self.sole.is_some() && self.open_sessions.contains(session))
            || self.open_sessions.may_be_committed_elsewhere(session);
        if !self.is_caught_up() {
            Phase::Joining
        } else if session == SessionId(0) {
            Phase::Idle
        } else if self.switch.applying() == Some(session) {
            Phase::Applied
        } else if self.switch.has_abandoned() && self.switch.ordered() == session {
            Phase::LocalControl
        } else if self.switch.confirmed() == session {
            Phase::Idle
        } else if self.outcomes.committed() == session {
            let is_changing_over = self.switch.makes_way_for(session) || self.can_apply();
            if self.applicable_vote().is_some() && is_changing_over {
                Phase::Released
            } else {
                Phase::LocalControl
            }
        } else if self.outcomes.why_failed(session).is_some() && !is_withheld {
            Phase::Failed
        } else if self.open_sessions.is_overdue(session) {
            Phase::InDoubt
        } else if self.votes.session() == session {
            Phase::Voted
        } else {
            Phase::Solving
        }
    }
}
