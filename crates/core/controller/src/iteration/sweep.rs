//! The iteration of a bus in a block, which steps when its host sweeps that, and not by timers of its own.

use super::Iteration;
use crate::iterate_message::IterateMessage;
use crate::pace::Urgency;
use feederwide_link::Link;
use feederwide_model::{Instant, Port};

/// The diameter counts only slow hops, but a soft start needs its sweeps however few those are. It is as long as for so many more.
pub(super) const SOFT_START_HOPS: u16 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Stepping {
    Alone,
    BetweenSweeps,
    InSweep { time_scale: u32 },
}

impl Stepping {
    /// A sweep may pass a bus twice, and only its last word is worth a datagram.
    pub fn may_speak_on(self, link: &Link) -> bool {
        link.is_direct() || !matches!(self, Self::InSweep { .. })
    }
}

/// What waits for a bus's next step.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum StepNeed {
    /// An open session, or a bus that is catching up.
    Session,
    /// The next session, which may not be solved in time from the iterate as it is.
    WarmStart,
    /// Nothing: the iterate was good enough for a commit.
    Polish,
}

impl Iteration {
    pub fn set_swept(&mut self, is_swept: bool) {
        self.stepping = if is_swept { Stepping::BetweenSweeps } else { Stepping::Alone };
    }

    /// Lets it step until the next [`set_swept`](Self::set_swept).
    pub fn begin_sweep(&mut self, time_scale: u32) {
        self.stepping = Stepping::InSweep { time_scale };
    }

    /// Between two rounds of a sweep: lets the solver's time pass, unless it is at rest. Returns whether it has use for another round.
    ///
    /// Multipliers then rise against responses that other hosts have had no time to renew. That suits an easy session, and makes
    /// a hard one swing. So it ends at the first refinement, or with the rest of the session's [speed-up](crate::time_scale).
    pub fn skip_ahead(&mut self, urgency: Urgency, now: Instant) -> bool {
        let may_skip = self.coarse.share == 1.0 && self.time_scaler.may_speed_up(urgency, now);
        self.needs_step |= may_skip && self.solver.skip_ahead();
        may_skip && self.needs_step
    }

    pub(super) fn step_wanted(&self) -> Option<Instant> {
        if self.needs_step { Some(Instant::default()) } else { self.solver.next_step() }
    }

    /// From when it has use for a step, and why, given whether its session `is_committed`.
    pub fn step_need(
        &self,
        links: &[Link],
        urgency: Urgency,
        is_committed: bool,
        now: Instant,
    ) -> Option<(Instant, StepNeed)> {
        let wanted = self.step_wanted()?;
        if self.peers.iter().zip(links).any(|(peer, link)| peer.is_stale(link, now)) {
            return None;
        }
        let has_spoken = |port| self.said(port).is_some_and(|(session, _)| session == self.session);
        let need = if urgency == Urgency::SessionOpen || !self.is_current || !(0..links.len()).all(has_spoken)
        {
            StepNeed::Session
        } else if self.strategy.time.is_deep || !is_committed {
            StepNeed::WarmStart
        } else if self.coarse.share > 0.0 && self.resumed != Some(self.session) {
            // The next forecast moves the optimum by more than a coarse session has left undone.
            return None;
        } else {
            StepNeed::Polish
        };
        Some((wanted, need))
    }

    pub fn has_heard_pause(&self, port: Port) -> bool {
        self.peers[port].paused_since.is_some()
    }

    /// The value of the iterate lane on `port`, unless it has a number that no link would take.
    pub fn on_link(&self, port: Port) -> Option<IterateMessage> {
        let value = self.peers[port].on_link();
        value.iterate().is_none_or(|(_, message)| message.is_plausible()).then(|| value.clone())
    }
}
