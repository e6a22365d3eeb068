//! The margin: all limits are moved inwards, as far as a share of the cost tolerance can pay for.
//!
//! In a deep tree the far buses vote before the last news has reached them, so the true power flow misses its limits by
//! a little for hundreds of hops, while none of the cost tolerance is spent. Moving a limit inwards costs its multiplier
//! times the distance. Those costs are among the [totals](crate::scale::Totals) that every bus knows, so each can tell how
//! much margin the tree can afford:
//!
//! ```text
//! units = budget / the cost of one unit on every limit,      but at most MOST_UNITS
//! ```
//!
//! The *budget* is a share of the cost tolerance. Only the solver has a margin. The certificate proves the true limits.

use feederwide_model::tolerance;
use serde::{Deserialize, Serialize};

const MOST_UNITS: f64 = 4.0;
/// A unit is one tolerance of voltage, and this many of current.
const CURRENT_TOLERANCES: f64 = 0.55;
/// Nobody can move a voltage beside the source. So its unit is at most what this share of the tree's size would drop.
const SHARE_IN_DOUBT: f64 = 0.004;
/// The margin follows what is affordable with this lag, and rests within this share of it. Its price comes from all
/// over the tree, so with a shorter lag the margin swings, and moves every limit as it does.
const LAG_S: f64 = 6.0;
const DEAD_BAND: f64 = 0.04;

/// The buses behind a line vote on its price as it was two journeys earlier. So its unit grows by itself for so many hops below it.
const HOPS_PER_UNIT: f64 = 60.0;

/// The factor on the unit of a rating whose subtree has this `height`.
pub fn for_height(height: f64) -> f64 {
    (height / HOPS_PER_UNIT).max(1.0)
}

/// A bus's margin.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Margin {
    units: f64,
    /// What it may cost the whole tree.
    budget: f64,
}

/// A margin in the terms of one bus's limits.
#[derive(Clone, Copy, Debug, Default)]
pub struct Inset {
    pub units: f64,
    /// One unit of a voltage limit.
    pub unit_pu: f64,
    /// One unit of a rating, as a share of it.
    pub unit_share: f64,
}

impl Margin {
    /// The units that the budget pays for, if one costs `price`. The cap is a smooth one.
    fn affordable(self, price: f64) -> f64 {
        if self.budget == 0.0 {
            return 0.0;
        }
        ((price.max(0.0) / self.budget).powi(4) + MOST_UNITS.powi(-4)).sqrt().sqrt().recip()
    }

    /// The relative change in the affordable margin, if its price goes from `old` to `new`.
    pub fn relative_change(self, old: f64, new: f64) -> f64 {
        (self.affordable(new) - self.affordable(old)) / self.affordable(new).max(0.1)
    }

    /// Moves towards what this `budget` pays for. Returns whether it has further to go.
    pub fn follow(&mut self, budget: f64, price: f64, elapsed_s: f64) -> bool {
        self.budget = budget;
        let missing = self.affordable(price) - self.units;
        let is_moving = missing.abs() > DEAD_BAND * self.units + 1e-3;
        if is_moving {
            self.units += missing * (elapsed_s / LAG_S).min(1.0);
        }
        is_moving
    }

    /// For a bus at `impedance` from the source of a tree of this size, whose subtree has this `height`.
    pub fn inset(self, tree_size: f64, impedance: f64, height: f64) -> Inset {
        Inset {
            units: self.units,
            unit_pu: tolerance::VOLTAGE_PU.min(SHARE_IN_DOUBT * tree_size * impedance),
            unit_share: CURRENT_TOLERANCES * tolerance::CURRENT_SHARE * for_height(height),
        }
    }
}
