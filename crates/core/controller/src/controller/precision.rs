//! How finely a tree of blocks solves and votes.
//!
//! Most sessions can be proved long before the iterate has come to rest. So an unbalanced block begins each session *coarse*: it
//! holds small news back, and a bus votes again only after a drift. That can keep a hard session from its proof. So a bus whose
//! proof goes on failing for a round trip *refines* the session, and the agreement tells that to the whole tree.
//! `journal/needless-work.md` has the measurements.

use super::Controller;
use feederwide_model::Instant;

/// The coarseness after each number of refinements. Any more leave it at 0.
const COARSENESS: [f64; 3] = [1.0, 0.25, 0.0625];

impl Controller {
    /// How much news and drift the bus lets pass, from 1 down to 0.
    pub(super) fn coarseness(&self) -> f64 {
        let refinements = usize::from(self.voting.agreement.refinements());
        let is_coarse = self.pace.is_some() && self.may_have_coarse_blocks();
        COARSENESS.get(refinements).copied().filter(|_| is_coarse).unwrap_or(0.0)
    }

    /// A deep tree has no time for refinements to cross it.
    fn may_have_coarse_blocks(&self) -> bool {
        self.voting.agreement.has_instant_links()
            && self.site.wiring.is_some()
            && !self.iteration.is_deep()
            && self.iteration.strategy().takes_advice
    }

    /// Refines the session if the bus's proof has failed for too long. Returns when to come back.
    pub(super) fn refine_if_due(&mut self, now: Instant) -> Option<Instant> {
        let agreement = &self.voting.agreement;
        let stage = (agreement.session(), agreement.refinements());
        let is_coarse =
            usize::from(agreement.refinements()) < COARSENESS.len() && self.may_have_coarse_blocks();
        let former = self.failing_since.take().filter(|&(then, _)| then == stage);
        self.failing_since = agreement.is_obstructed().then(|| former.unwrap_or((stage, now)));
        let (_, since) = self.failing_since.filter(|_| is_coarse)?;
        let due = since + self.iteration.time_left().answering()?;
        if due <= now {
            self.voting.agreement.refine();
        }
        Some(due.max(now))
    }
}
