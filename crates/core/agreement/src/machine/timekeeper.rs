//! The centre's decision becomes a commit only when a bus on another machine takes it in time.
//!
//! The clocks of a paused virtual machine stand still, so its centre can wake long after the deadline and believe that
//! there is time left. So can the other buses on that machine. They therefore pass the decision on as a *proposal*, and
//! do not act on it. The first bus on another machine is a *timekeeper*, and judges by its own clock:
//!
//! ```text
//! timekeeper | relay   centre   relay | timekeeper     one machine between the bars
//!       <----|--proposal--+--proposal-|---->           one that is in time takes it as the commit,
//!       -----|---commit-->+<--commit--|-----           and the wave goes on outward without waiting
//! ```
//!
//! One timekeeper that takes it is enough, and the commit then reaches the others however late. So a refusal decides
//! nothing by itself, and the outcome cannot split. Only when *every* timekeeper has refused, for good, does the centre
//! give the session up. It has failed, unless a timekeeper has restarted and may have forgotten that it took the proposal.
//!
//! The same timekeepers let a session outlive the centre's machine. The buses of the centre's *shard* die with it, so they
//! never take a proposal, whatever their clocks and however often they have restarted. If the buses just outside have
//! all stayed up and know of no commit, there is none, and the centre's next incarnation may decide again.

use super::Agreement;
use crate::peer::Peer;
use crate::{
    Commit, Event, Failure, MachineId, Outcomes, Output, Payload, Proposal, Reason, Refusal, Verdict, VoteId,
};
use feederwide_model::timings::{CLOCK_ERROR, DEADLINE};
use feederwide_model::{Fingerprint, Instant, Port, SessionId};

/// A decision that this bus has made or is passing on. It is kept until its fate is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Decision {
    pub commit: Commit,
    pub tree: Fingerprint,
    /// This bus's vote in it, if it has been told which.
    pub vote: Option<VoteId>,
    /// The port that it came over; `None` at the centre.
    pub from: Option<Port>,
    /// Whether this bus is in the centre's shard, and the tree reaches beyond that.
    pub is_inside: bool,
}

impl<P: Payload> Agreement<P> {
    /// Names the machine whose clocks this bus uses. Without a name, as on a tree that has no other machine, any
    /// neighbour is a timekeeper.
    pub fn set_machine(&mut self, machine: Option<MachineId>) {
        self.machine = machine;
    }

    /// Says whether a former copy of the host may run on, with no way to find out about this one. It would then vouch that it
    /// has taken no proposal. So this bus takes none meanwhile.
    pub fn set_unseen(&mut self, is_unseen: bool) {
        self.dirty |= std::mem::replace(&mut self.is_unseen, is_unseen) != is_unseen;
    }

    /// Whether the tree reaches beyond this bus's shard.
    pub(super) fn has_border(&self) -> bool {
        self.peers.iter().any(Peer::leads_to_border)
    }

    /// Takes, relays or refuses what the neighbours propose.
    pub(super) fn judge_proposals(&mut self, now: Instant) {
        // Until it has caught up, a bus knows neither the session's age nor whether the buses beyond it have the commit.
        if !self.is_caught_up() {
            return;
        }
        for port in 0..self.peers.len() {
            let Some(Verdict::Proposed(Proposal { commit, tree, chosen, machine, is_for_relay })) =
                self.peers[port].verdict
            else {
                continue;
            };
            if commit.session <= self.outcomes.committed()
                || self.peers[port].refused.is_some_and(|refusal| refusal.commit == commit)
            {
                continue;
            }
            let shares_clock = machine.is_some() && machine == self.machine;
            let vote =
                chosen.map(|cited| cited.id).filter(|&id| self.votes.find(commit.session, id).is_some());
            if is_for_relay || shares_clock {
                if commit.session > self.outcomes.forgotten {
                    let (from, is_inside) = (Some(port), is_for_relay);
                    self.decision.get_or_insert(Decision { commit, tree, vote, from, is_inside });
                }
            } else if !self.is_surely_in_time(commit.session, now) {
                self.peers[port].refused =
                    Some(Refusal { commit, is_sure: self.recovery.recalls(commit.session) });
            } else if !self.is_unseen {
                self.add_commit(commit, tree, chosen);
            }
        }
    }

    /// A bus that has restarted since it voted may know the session's age only from the centre. It has much of the tree's
    /// time from there too, so it goes by its own wall clock as well, as does one that lacks the tree's time.
    fn is_surely_in_time(&self, session: SessionId, now: Instant) -> bool {
        let may_be_old =
            self.open_sessions.has_missed(session) && !self.forecasts.provisional.contains(session);
        let has_restarted = session <= self.heard_undated || self.recovery.may_have_voted_in(session);
        let issued = self.open_sessions.issued(session).unwrap_or(session.issued());
        let is_old = (has_restarted || !self.calendar.is_agreed())
            && self.calendar.by_own_clock(issued).age(now) >= DEADLINE;
        self.open_sessions.is_in_time(session, now + CLOCK_ERROR) && !may_be_old && !is_old
    }

    /// Lets go of a decision whose fate is known.
    pub(super) fn settle_decision(&mut self, out: &mut Vec<Output<P>>) {
        let Some(Decision { commit, from, .. }) = self.decision else { return };
        if commit.session <= self.outcomes.committed() {
            if from.is_none() && self.saved_commit == Some(commit) {
                out.push(Output::Report(Event::Decided(commit)));
            }
            self.decision.take_if(|_| self.saved_commit == self.outcomes.commit);
            return;
        }
        // A bus with an empty disk can have taken a newer commit of another tree, and will then never answer.
        let mut foreign = self.peers.iter().filter_map(|peer| peer.foreign);
        if commit.session <= self.outcomes.forgotten
            || foreign.any(|(theirs, _)| theirs.committed() >= commit.session)
        {
            self.decision = None;
            return self.add_outcomes(&Outcomes::forgetting(commit.session), None);
        }
        let mut is_sure = from.is_none() || self.recovery.recalls(commit.session);
        for peer in self.peers_except(from) {
            match peer.verdict {
                Some(Verdict::Refused(refusal)) if refusal.commit == commit => is_sure &= refusal.is_sure,
                _ => return,
            }
        }
        self.decision = None;
        match from {
            Some(port) => self.peers[port].refused = Some(Refusal { commit, is_sure }),
            None if !is_sure => self.add_outcomes(&Outcomes::forgetting(commit.session), None),
            None => {
                let failure = Some(Failure { session: commit.session, reason: Reason::OutOfTime });
                self.add_outcomes(&Outcomes { closed: commit.session, failure, ..Outcomes::default() }, None);
            }
        }
    }

    /// What to tell the neighbour on `port` of a decision that is not a commit yet.
    pub(super) fn verdict(&self, port: Port) -> Option<Verdict> {
        let Some(Decision { commit, tree, vote, is_inside, .. }) =
            self.open_decision().filter(|open| open.from != Some(port))
        else {
            let refused = self.peers[port]
                .refused
                .filter(|refusal| refusal.commit.session > self.outcomes.over_up_to());
            return refused.map(Verdict::Refused);
        };
        let chosen = vote.and_then(|id| self.cited(self.votes.find(commit.session, id)?, port));
        let is_for_relay = is_inside && self.peers[port].is_in_shard;
        Some(Verdict::Proposed(Proposal { commit, tree, chosen, machine: self.machine, is_for_relay }))
    }

    /// Whether a decision that came over `port` may yet be taken. A new incarnation there could not be told for sure.
    pub(super) fn is_relaying_from(&self, port: Port) -> bool {
        self.open_decision().is_some_and(|decision| decision.from == Some(port))
    }

    fn open_decision(&self) -> Option<Decision> {
        self.decision.filter(|decision| decision.commit.session > self.outcomes.committed())
    }
}
