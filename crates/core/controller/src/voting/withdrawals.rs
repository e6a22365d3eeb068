//! Keeps a vote that counts on a range from being committed beside one that has withdrawn it.
//!
//! A vote is credited for the room that it keeps for other buses' ranges, and may mark its limits for them. So it names the
//! [`Withdrawals`] that its spread takes account of, and the centre commits only if those are all that the votes have made.
//!
//! News of a withdrawal must go to the source and out to every bus, and their votes must come back. A tree that has
//! [no time for that](crate::strategy::Strategy::waits_for_answers) commits without the credit instead. So each vote also says how much that is.
//! Only the votes that the news has not reached lose theirs, unless a restart leaves it unknown what has been withdrawn.

use feederwide_solver::Withdrawals;

/// What some buses know to be withdrawn in the whole tree.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Known {
    /// No range moves any of them.
    #[default]
    Unmoved,
    These(Withdrawals),
    /// A neighbour has restarted and may have withdrawn more, or news is awaited.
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
    /// What their lower bound owes to the ranges that they know of. It is infinite if more than the
    /// bound rests on those.
    pub credit: f32,
    /// The same for those of them that know of other withdrawals. If there are any such, it is above 0.
    pub forfeited: f32,
}

impl RangeBasis {
    /// Of these buses, and some `further` out. News comes from the source, so where they differ it is those that are behind the times.
    pub fn join(self, further: Self) -> Self {
        let (known, credit, forfeited) = match (self.known, further.known) {
            (Known::Unsure, _) | (_, Known::Unsure) => (Known::Unsure, further.credit, further.forfeited),
            (Known::These(own), Known::These(theirs)) if own != theirs => {
                (self.known, 0.0, (further.credit + further.forfeited).next_up())
            }
            (Known::Unmoved, any) | (any, _) => (any, further.credit, further.forfeited),
        };
        Self {
            known,
            made: self.made + further.made,
            has_ranges: self.has_ranges || further.has_ranges,
            credit: sum(self.credit, credit.into()),
            forfeited: sum(self.forfeited, forfeited.into()),
        }
    }

    /// With so much `more` credit.
    pub fn credited(self, more: f64) -> Self {
        Self { credit: sum(self.credit, more), ..self }
    }

    /// What the bound must do without, unless no vote counts on a range that may be gone. Only a `whole` tree knows all that are.
    pub fn lost_credit(self, is_whole: bool) -> Option<f32> {
        let is_current = match self.known {
            Known::Unmoved => true,
            Known::These(known) => !is_whole || known == self.made,
            Known::Unsure => false,
        };
        match is_current {
            true => (self.forfeited > 0.0).then_some(self.forfeited),
            false => Some(sum(self.forfeited, self.credit.into())),
        }
    }
}

/// It is rounded up.
fn sum(before: f32, more: f64) -> f32 {
    if more == 0.0 { before } else { ((f64::from(before) + more) as f32).next_up() }
}
