//! A controller in a *block*: connected buses of one shard, which their host solves in sweeps and lets vote in waves.

use super::Controller;
use crate::corrections::CORRECTION_LANE;
use crate::iteration::{ITERATE_LANE, StepNeed};
use crate::overloads::OVERLOAD_LANE;
use crate::scenarios::SCENARIO_LANE;
use crate::tree_wide::TREE_WIDE_LANE;
use crate::voting::AGREEMENT_LANE;
use crate::{Action, BlockPace, CopiedVote, Slot, VoteId};
use feederwide_model::{Instant, Port, SessionId};
use std::time::Duration;

/// No heartbeat wakes a bus inside a block, so it looks this often at a message whose time has yet to come.
const EARLY_MESSAGE_CHECK: Duration = Duration::from_secs(1);

/// How the controllers of one shard talk to each other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum InnerLinks {
    /// They hand their values over as they are.
    #[default]
    Direct,
    /// By datagrams, as if each had a machine of its own.
    // Gains a test of a fleet with one bus to a machine, in few processes. Off since it costs many times the processor
    // time. The test bench turns it on to make every link slow. See journal/blocks.md.
    Datagrams,
}

/// How the votes stand at a bus through which they enter or leave its block, or at the centre.
#[derive(Clone, Copy, Debug, Default)]
pub struct Border {
    /// The minimum delay of its slowest link out of the block.
    pub slow_hop: Duration,
    /// Whether the block can cast no vote yet, for want of a word from outside.
    pub waits: bool,
    /// If the block's votes leave here, or end here, their slack.
    pub slack: Option<u16>,
    /// The least slack of the votes that enter here.
    pub entering_slack: Option<u16>,
    /// Likewise of those that wait for a wave.
    pub held_up_slack: Option<u16>,
}

impl Controller {
    /// Says whether it is in a block, and at what `pace`.
    pub fn set_block(&mut self, pace: Option<BlockPace>) {
        if std::mem::replace(&mut self.pace, pace) == pace {
            return;
        }
        self.iteration.set_swept(pace.is_some());
        self.voting.agreement.set_takes_turns(pace.is_some());
        for link in &mut self.links {
            link.sweep_interval = pace.map_or(Duration::ZERO, |pace| pace.interval);
            link.set_least_latency_budget(pace.map_or(Duration::ZERO, BlockPace::least_latency_budget));
            if let Some(direct) = link.direct() {
                direct.slow_hop = pace.map_or(Duration::ZERO, |pace| pace.slow_hop);
            }
        }
    }

    /// This controller or the one at the other end of the direct link on `port` has just booted, and both now run.
    pub fn connect(&mut self, port: Port, now: Instant) {
        if let Some(direct) = self.links[port].direct() {
            direct.connect();
            self.on_new_incarnation(port, now);
        }
    }

    /// The one at the other end has stopped.
    pub fn disconnect(&mut self, port: Port, now: Instant) {
        if let Some(direct) = self.links[port].direct() {
            direct.disconnect(now);
        }
    }

    /// Gives the `neighbour` on `port`, which has this bus on `their_port`, all that is new. It must then be polled.
    pub fn hand_over(&mut self, port: Port, neighbour: &mut Self, their_port: Port, now: Instant) {
        self.hand_over_iterate(port, neighbour, their_port, now);
        let Some(direct) = self.links[port].direct() else { return };
        let is_new = direct.take_all();
        if is_new[SCENARIO_LANE] {
            neighbour.iteration.hear_scenarios(their_port, direct.bytes());
        }
        if is_new[TREE_WIDE_LANE] {
            let before = neighbour.tree_wide.digest();
            neighbour.tree_wide.hear_direct(their_port, &self.tree_wide, port, now);
            if neighbour.tree_wide.digest() != before {
                neighbour.voting.agreement.on_setpoints_changed();
            }
        }
        if is_new[OVERLOAD_LANE] && neighbour.site.parent_port() == Some(their_port) {
            neighbour.overloads.hear_direct(&self.overloads, now);
        }
        if is_new[CORRECTION_LANE] {
            neighbour.corrections.hear_direct(&neighbour.site, their_port, &self.corrections, port, now);
        }
        if is_new[AGREEMENT_LANE] {
            neighbour.voting.hear_direct(their_port, &self.voting, port, now);
        }
        neighbour.pass_on(their_port, now);
    }

    /// Likewise only its iterate. If that was new, returns whether the neighbour must be polled, and not only swept.
    pub fn hand_over_iterate(
        &mut self,
        port: Port,
        neighbour: &mut Self,
        their_port: Port,
        now: Instant,
    ) -> Option<bool> {
        self.links[port].direct()?.take(ITERATE_LANE).then_some(())?;
        let value = self.iteration.on_link(port)?;
        let is_usual = value.iterate().is_some() && !neighbour.iteration.has_heard_pause(their_port);
        neighbour.iteration.hear(their_port, value, Duration::ZERO, now);
        neighbour.pass_on(their_port, now);
        Some(!is_usual || neighbour.iteration.has_early_message(their_port))
    }

    /// From when it has use for a sweep, and why.
    pub fn step_need(&self, now: Instant) -> Option<(Instant, StepNeed)> {
        let need = self.iteration.step_need(&self.links, self.voting.urgency(), self.is_committed(), now)?;
        let is_halted =
            self.rival.is_some() || self.voting.agreement.has_ring() || self.may_have_resumed_void(now);
        (!is_halted).then_some(need)
    }

    /// Takes its step in a sweep. Returns whether it must be polled afterwards.
    pub fn step_in_sweep(&mut self, now: Instant) -> bool {
        let Some(pace) = self.pace.filter(|_| self.misled_since().is_none()) else { return false };
        let before = (self.checkpoint_due, self.objection());
        self.iteration.begin_sweep(pace.time_scale());
        self.iterate_if_due(now);
        self.iteration.set_swept(true);
        self.voting.agreement.has_turn()
            || !self.links.iter().all(|link| link.is_direct())
            || before != (self.checkpoint_due, self.objection())
    }

    /// Between two rounds of a sweep: lets its solver's time pass. Returns whether it has use for another round.
    ///
    /// Some balanced sessions can be proved only while their multipliers rise, so those are not hurried.
    pub fn skip_ahead(&mut self, now: Instant) -> bool {
        self.site.wiring.is_some() && self.iteration.skip_ahead(self.voting.urgency(), now)
    }

    /// Whether it has something new to vote for.
    pub fn wants_turn(&self) -> bool {
        self.voting.agreement.wants_turn()
    }

    /// From when it has a slot for another vote.
    pub fn can_afford_turn_at(&self) -> Instant {
        self.voting.agreement.can_afford_turn_at()
    }

    /// Lets it vote once, if it [wants to](Self::wants_turn). Returns whether it does, and so must be polled.
    pub fn give_turn(&mut self) -> bool {
        self.voting.agreement.give_turn()
    }

    /// How one of its votes stands to the neighbours', if its votes stay in the process, and so are saved without summaries.
    pub fn inner_vote(&self, session: SessionId, id: VoteId) -> Option<CopiedVote> {
        let agreement = Some(&self.voting.agreement).filter(|agreement| agreement.votes_within_process())?;
        agreement.own_vote(session, id).map(CopiedVote::of)
    }

    /// Where one of its votes is saved.
    pub fn slot_of_vote(&self, session: SessionId, id: VoteId) -> Option<Slot> {
        Slot::numbered(self.voting.agreement.own_vote(session, id)?.slot.into())
    }

    /// Just after the boot: the slots that a takeover could need, apart from votes that stay in the shard.
    pub fn slots_for_standbys(&self) -> impl Iterator<Item = Slot> {
        let votes =
            self.voting.agreement.votes_for_standbys().filter_map(|vote| Slot::numbered(vote.slot.into()));
        votes.chain([Slot::Commit, Slot::Iterate])
    }

    /// The port towards the centre, once that is known.
    pub fn inward(&self) -> Option<Port> {
        self.voting.agreement.inward()
    }

    /// The age of its newest session, if that is known.
    pub fn session_age(&self, now: Instant) -> Option<Duration> {
        self.voting.agreement.age(now)
    }

    /// What its links out of the block have to say of the next wave.
    pub fn border(&self) -> Border {
        let agreement = &self.voting.agreement;
        let ports = || (0..self.links.len()).filter(|&port| !self.links[port].is_direct());
        let slack = |port| agreement.slack(port);
        let (leaving, entering) = (ports().find(|&port| Some(port) == agreement.inward()), || {
            ports().filter(|&port| Some(port) != agreement.inward())
        });
        Border {
            slow_hop: ports().filter_map(|port| self.links[port].min_delay()).max().unwrap_or_default(),
            waits: ports().any(|port| agreement.waits_for(port)),
            slack: if agreement.is_centre() { Some(0) } else { leaving.map(slack) },
            entering_slack: entering().map(slack).min(),
            held_up_slack: entering().filter(|&port| agreement.holds_up_vote_from(port)).map(slack).min(),
        }
    }

    /// A vote that stays in the process is passed on before it is durable. The bus through which it leaves, or the
    /// centre, waits for a later write of its own, and writes become durable in order.
    pub(super) fn vote_and_pass_on(&mut self, now: Instant, out: &mut Vec<Action>) -> Option<Instant> {
        let known = out.len();
        let wake = self.vote_if_due(now, out);
        let saved_vote = out[known..].iter().find_map(|action| match action {
            Action::Save { ticket, slot: Slot::Vote(_), .. } => Some(*ticket),
            _ => None,
        });
        // The session's iterate is written before its first vote counts, and a slow disk may still have the last one.
        let may_pass_on =
            self.voting.agreement.votes_within_process() && self.checkpoint_due.is_none_or(|due| now < due);
        let Some(ticket) = saved_vote.filter(|_| may_pass_on) else { return wake };
        self.on_done(ticket);
        self.vote_if_due(now, out)
    }

    pub(super) fn look_again_at(&self, now: Instant) -> Option<Instant> {
        let has_early = |port| self.voting.has_early_message(port) || self.iteration.has_early_message(port);
        (self.pace.is_some() && (0..self.links.len()).any(has_early)).then(|| now + EARLY_MESSAGE_CHECK)
    }

    /// Whether the iterate that was saved as the session began will do until the next begins. After a restart, a few sweeps take
    /// it to where it is now. That does not hold for a cold one, nor for what steppers have learnt.
    pub(super) fn can_spare_checkpoint(&self) -> bool {
        self.pace.is_some()
            && self.is_committed()
            && self.site.steppers().is_empty()
            && !self.iteration.is_deep()
            && !self.iteration.solver().began_cold()
    }

    pub(super) fn is_committed(&self) -> bool {
        self.voting.agreement.committed() == self.session()
    }
}
