//! What a bus leaves undone while its session is coarse, as `controller/precision.rs` decides.

use super::Iteration;
use crate::voting::RangeBasis;
use feederwide_link::Link;
use feederwide_model::Site;
use feederwide_solver::Snapshot;

/// The least news for a direct link and for a datagram: at a coarseness of 0, and of 1.
const LEAST_DIRECT_NEWS: [f64; 2] = [0.25, 3.0];
const LEAST_DISTANT_NEWS: [f64; 2] = [1.0, 10.0];

/// All that a vote rests on beside the iterate. Any change in it is worth another.
type Grounds = (RangeBasis, bool, [u8; 2]);

#[derive(Clone, Debug, Default)]
pub(super) struct Coarse {
    /// The coarseness, from 0 to 1.
    pub share: f64,
    /// What the last attempt to vote rested on, if that succeeded and the problem is still the same.
    pub voted: Option<Box<(Snapshot, Grounds)>>,
}

impl Iteration {
    /// At a lower coarseness than before, the next step takes up what has been left undone.
    pub fn set_coarseness(&mut self, share: f64) {
        self.needs_step |= share < std::mem::replace(&mut self.coarse.share, share);
    }

    /// Notes whether an attempt to vote with the present iterate `has_succeeded`.
    pub fn note_attempt(&mut self, has_succeeded: bool) {
        let snapshot = (has_succeeded && self.coarse.share > 0.0).then(|| self.solver.snapshot()).flatten();
        self.coarse.voted = snapshot.map(|snapshot| Box::new((snapshot, self.grounds())));
    }

    /// After a step: whether the iterate is worth another attempt.
    pub fn has_drifted(&self, site: &Site) -> bool {
        self.coarse.voted.as_deref().is_none_or(|(snapshot, grounds)| {
            *grounds != self.grounds() || self.solver.drift(site, snapshot) >= self.coarse.share
        })
    }

    fn grounds(&self) -> Grounds {
        (self.range_basis(), self.strategy.waits_for_answers(), self.strategy.steps_for_votes())
    }

    /// Whether some of the session's ranges have yet to reach its spread. Where the votes name them all, one that is cast now
    /// could not be committed.
    pub(super) fn awaits_whole_spread(&self) -> bool {
        let spread = self.solver.spread();
        let is_partial = !spread.is_none() && spread.up_to_date.iter().any(|&share| share < 1.0);
        is_partial && self.coarse.share > 0.0 && self.spreads.counts_growth() && !self.strategy.has_reviewed()
    }

    /// Whether this much `news` is worth a message on `link`. Coarseness holds back only the solver's, and no `other_news`.
    pub(super) fn is_worth_telling(&self, link: &Link, news: f64, other_news: f64) -> bool {
        let [least, if_coarse] = if link.is_direct() { LEAST_DIRECT_NEWS } else { LEAST_DISTANT_NEWS };
        other_news >= least || news >= least.max(self.coarse.share * if_coarse)
    }

    pub(super) fn rest_early_if_coarse(&mut self) {
        if self.coarse.share == 1.0 {
            self.solver.rest_early();
        }
    }
}
