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

use super::Agreement;
use crate::{
    Commit, Event, Failure, MachineId, Outcomes, Output, Payload, Proposal, Reason, Refusal, Verdict, VoteId,
};
use feederwide_model::{Fingerprint, Instant, Port};

/// A decision that this bus has made or is passing on. It is kept until its fate is known.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Decision {
    pub commit: Commit,
    pub tree: Fingerprint,
    /// This bus's vote in it.
    pub vote: VoteId,
    /// The port that it came over; `None` at the centre.
    pub from: Option<Port>,
}

impl<P: Payload> Agreement<P> {
    /// Names the machine whose clocks this bus uses. Without a name, as on a tree that has no other machine, any
    /// neighbour is a timekeeper.
    pub fn set_machine(&mut self, machine: Option<MachineId>) {
        self.machine = machine;
    }

    /// Takes, relays or refuses what the neighbours propose.
    pub(super) fn judge_proposals(&mut self, now: Instant) {
        // Until it has caught up, a bus knows neither the session's age nor whether the buses beyond it have the commit.
        let Some(watermark) = self.watermark else { return };
        for port in 0..self.peers.len() {
            let Some(Verdict::Proposed(Proposal { commit, tree, chosen, machine })) =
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
            if let Some(vote) = vote.filter(|_| shares_clock) {
                if commit.session > self.outcomes.forgotten {
                    self.decision.get_or_insert(Decision { commit, tree, vote, from: Some(port) });
                }
            } else if !self.open_sessions.is_in_time(commit.session, now) {
                self.peers[port].refused =
                    Some(Refusal { commit, is_sure: watermark.recalls(commit.session) });
            } else {
                self.add_commit(commit, tree, chosen);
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
        // A bus with an empty disk can have taken a newer commit of another tree, and will then never answer.
        let mut foreign = self.peers.iter().filter_map(|peer| peer.foreign);
        if commit.session <= self.outcomes.forgotten
            || foreign.any(|(theirs, _)| theirs.committed() >= commit.session)
        {
            self.decision = None;
            return self.add_outcomes(&Outcomes::forgetting(commit.session), None);
        }
        let mut is_sure =
            from.is_none() || self.watermark.is_some_and(|watermark| watermark.recalls(commit.session));
        for (_, peer) in self.peers.iter().enumerate().filter(|&(port, _)| Some(port) != from) {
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
        let Some(Decision { commit, tree, vote, .. }) =
            self.open_decision().filter(|open| open.from != Some(port))
        else {
            let refused = self.peers[port]
                .refused
                .filter(|refusal| refusal.commit.session > self.outcomes.over_up_to());
            return refused.map(Verdict::Refused);
        };
        let chosen = self.votes.find(commit.session, vote).and_then(|own| self.cited(own, port));
        Some(Verdict::Proposed(Proposal { commit, tree, chosen, machine: self.machine }))
    }

    /// Whether a decision that came over `port` may yet be taken. A new incarnation there could not be told for sure.
    pub(super) fn is_relaying_from(&self, port: Port) -> bool {
        self.open_decision().is_some_and(|decision| decision.from == Some(port))
    }

    fn open_decision(&self) -> Option<Decision> {
        self.decision.filter(|decision| decision.commit.session > self.outcomes.committed())
    }
}
