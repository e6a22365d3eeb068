//! The centre's decision becomes a commit only when a bus on another machine takes it in time.
//!
//! The clocks of a paused virtual machine stand still, so its centre can wake long after the deadline and believe that
//! there is time left. So can the other buses on that machine. They therefore pass the decision on as a *proposal*, and
//! do not act on it. The first bus on another machine is a *witness*, and judges by its own clock:
//!
//! ```text
//! witness | relay   centre   relay | witness        one machine between the bars
//!    <----|--proposal--+--proposal-|---->           a witness that is in time takes it as the commit,
//!    -----|---commit-->+<--commit--|-----           and the wave goes on outward without waiting
//! ```
//!
//! One witness that takes it is enough, and the commit then reaches the others however late. So a refusal decides
//! nothing by itself, and the outcome cannot split. Only when *every* witness has refused, for good, does the centre
//! give the session up. A bus that may have taken the proposal in a former incarnation never refuses it.

use super::Agreement;
use crate::{
    Commit, Event, Failure, MachineId, Outcomes, Output, Payload, Proposal, Reason, Verdict, VoteId,
};
use feederwide_model::{Instant, Port};

/// A decision that this bus has made or is passing on. It is kept until its fate is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Decision {
    pub commit: Commit,
    /// This bus's vote in it.
    pub vote: VoteId,
    /// The port that it came over; `None` at the centre.
    pub from: Option<Port>,
}

impl<P: Payload> Agreement<P> {
    /// Names the machine whose clocks this bus uses. Without a name, as on a tree that has no other machine, any
    /// neighbour is a witness.
    pub fn set_machine(&mut self, machine: Option<MachineId>) {
        self.machine = machine;
    }

    /// Takes, relays or refuses what the neighbours propose.
    pub(super) fn judge_proposals(&mut self, now: Instant) {
        for port in 0..self.peers.len() {
            let Some(Verdict::Proposed(Proposal { commit, chosen, machine })) = self.peers[port].verdict
            else {
                continue;
            };
            if commit.session <= self.outcomes.committed() || self.peers[port].refused == Some(commit) {
                continue;
            }
            let recalls = self.watermark.is_some_and(|watermark| watermark.recalls(commit.session));
            let shares_clock = machine.is_some() && machine == self.machine;
            let vote =
                chosen.map(|cited| cited.id).filter(|&id| self.votes.find(commit.session, id).is_some());
            if let Some(vote) = vote.filter(|_| recalls && shares_clock) {
                self.decision.get_or_insert(Decision { commit, vote, from: Some(port) });
            } else if recalls && !self.open_sessions.is_in_time(commit.session, now) {
                self.peers[port].refused = Some(commit);
            } else {
                self.hear_outcomes(&Outcomes { commit: Some(commit), ..Outcomes::default() }, chosen);
            }
        }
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
        let mut beyond = self.peers.iter().enumerate().filter(|&(port, _)| Some(port) != from);
        if !beyond.all(|(_, peer)| peer.verdict == Some(Verdict::Refused(commit))) {
            return;
        }
        self.decision = None;
        match from {
            Some(port) => self.peers[port].refused = Some(commit),
            None => {
                let failure = Some(Failure { session: commit.session, reason: Reason::OutOfTime });
                self.hear_outcomes(
                    &Outcomes { closed: commit.session, failure, ..Outcomes::default() },
                    None,
                );
            }
        }
    }

    /// What to tell the neighbour on `port` of a decision that is not a commit yet.
    pub(super) fn verdict(&self, port: Port) -> Option<Verdict> {
        let Some(Decision { commit, vote, .. }) = self.open_decision().filter(|open| open.from != Some(port))
        else {
            let refused =
                self.peers[port].refused.filter(|commit| commit.session > self.outcomes.over_up_to());
            return refused.map(Verdict::Refused);
        };
        let chosen = self.votes.find(commit.session, vote).and_then(|own| self.cited(own, port));
        Some(Verdict::Proposed(Proposal { commit, chosen, machine: self.machine }))
    }

    /// Whether a decision that came over `port` may yet be taken. A new incarnation there could not be told for sure.
    pub(super) fn is_relaying_from(&self, port: Port) -> bool {
        self.open_decision().is_some_and(|decision| decision.from == Some(port))
    }

    fn open_decision(&self) -> Option<Decision> {
        self.decision.filter(|decision| decision.commit.session > self.outcomes.committed())
    }
}
