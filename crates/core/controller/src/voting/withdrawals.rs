//! Keeps a vote that counts on a range from being committed beside one that has withdrawn it.
//!
//! A vote is credited for the room that it keeps for other buses' ranges, and may mark its limits for them. So it names the
//! [`Withdrawals`] that its spread takes account of, and the centre commits only if those are all that the votes have made.

use feederwide_solver::Withdrawals;

/// Of all the buses behind a vote.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct RangeBasis {
    /// What they know to be withdrawn in the whole tree. Nothing if no range moves any of them.
    pub known: Option<Withdrawals>,
    /// What they have withdrawn themselves.
    pub made: Withdrawals,
}

impl RangeBasis {
    /// Of two sets of buses together, unless one knows more than the other.
    pub fn join(self, other: Self) -> Option<Self> {
        let joint = Self { known: self.known.or(other.known), made: self.made + other.made };
        other.known.is_none_or(|theirs| joint.known == Some(theirs)).then_some(joint)
    }

    /// For a whole tree: whether no vote counts on a range that is gone.
    pub fn is_current(self) -> bool {
        self.known.is_none_or(|known| known == self.made)
    }
}
