//! Keeps a vote that counts on a range from being committed beside one that has withdrawn it.
//!
//! A vote is credited for the room that it keeps for other buses' ranges, and may mark its limits for them. So it names the
//! [`Withdrawals`] that its spread takes account of, and the centre commits only if those are all that the votes have made.
//!
//! News of a withdrawal must go to the source and out to every bus, and their votes must come back. A tree that has
//! [no time for that](crate::strategy::Strategy::waits_for_answers) commits without the credit instead. So each vote also says how much that is.

use feederwide_solver::Withdrawals;

/// What some buses know to be withdrawn in the whole tree.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Known {
    /// No range moves any of them.
    #[default]
    Unmoved,
    These(Withdrawals),
    /// They differ, or a neighbour has restarted and may have withdrawn more.
    Unsure,
}

/// Of all the buses behind a vote.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RangeBasis {
    pub known: Known,
    /// What they have withdrawn themselves.
    pub made: Withdrawals,
    /// Whether any of their own devices may have a range.
    pub has_ranges: bool,
    /// What their lower bound owes to the ranges that they know of. It is infinite if more than the bound rests on those.
    pub credit: f32,
}

impl RangeBasis {
    /// Of two sets of buses together.
    pub fn join(self, other: Self) -> Self {
        let known = match (self.known, other.known) {
            (Known::Unsure, _) | (_, Known::Unsure) => Known::Unsure,
            (Known::Unmoved, any) | (any, Known::Unmoved) => any,
            (own, theirs) => {
                if own == theirs {
                    own
                } else {
                    Known::Unsure
                }
            }
        };
        let has_ranges = self.has_ranges || other.has_ranges;
        Self { known, made: self.made + other.made, has_ranges, ..self }.credited(other.credit.into())
    }

    /// With so much `more` credit. The sum is rounded up.
    pub fn credited(self, more: f64) -> Self {
        let credit =
            if more == 0.0 { self.credit } else { ((f64::from(self.credit) + more) as f32).next_up() };
        Self { credit, ..self }
    }

    /// For a whole tree: whether no vote counts on a range that is gone.
    pub fn is_current(self) -> bool {
        [Known::Unmoved, Known::These(self.made)].contains(&self.known)
    }
}
