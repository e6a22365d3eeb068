//! Keeps a vote that counts on a range from being committed beside one that has withdrawn it.
//!
//! A vote is credited for the room that it keeps for other buses' ranges, and may mark its limits for them. So it names the
//! [`Withdrawals`] that its spread takes account of, and the centre commits only if those are all that the votes have made.

use feederwide_solver::Withdrawals;

/// What some buses know to be withdrawn in the whole tree.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Known {
    /// No range moves any of them.
    #[default]
    Unmoved,
    These(Withdrawals),
    /// A neighbour has restarted, and may have withdrawn more. No vote may stand on this one.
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
}

impl RangeBasis {
    /// Of two sets of buses together, unless one knows more than the other.
    pub fn join(self, other: Self) -> Option<Self> {
        let known = match (self.known, other.known) {
            (Known::Unsure, _) | (_, Known::Unsure) => None,
            (Known::Unmoved, any) | (any, Known::Unmoved) => Some(any),
            (own, theirs) => (own == theirs).then_some(own),
        };
        Some(Self {
            known: known?,
            made: self.made + other.made,
            has_ranges: self.has_ranges || other.has_ranges,
        })
    }

    /// For a whole tree: whether no vote counts on a range that is gone.
    pub fn is_current(self) -> bool {
        [Known::Unmoved, Known::These(self.made)].contains(&self.known)
    }
}
