//! The margin: all limits are moved inwards, as far as a share of the cost tolerance can pay for.
//!
//! In a deep tree the far buses vote before the last news has reached them, so the true power flow misses its limits by
//! a little for hundreds of hops, while none of the cost tolerance is spent. Moving a limit inwards costs its multiplier
//! times the distance. Those costs are among the [totals](crate::scale::Totals) that every bus knows, so each can tell how
//! much margin the tree can afford:
//!
//! ```text
//! units = BUDGET × cost tolerance / the cost of one unit on every limit,      but at most MOST_UNITS
//! ```
//!
//! Only the solver has a margin. The certificate proves the true limits.

use feederwide_model::{knob, tolerance};
use serde::{Deserialize, Serialize};

/// The share of the cost tolerance that is spent.
const BUDGET: f64 = 0.7;
const MOST_UNITS: f64 = 4.0;
/// A unit is one tolerance of voltage, and this many of current.
const CURRENT_TOLERANCES: f64 = 0.55;
/// Nobody can move a voltage beside the source. So its unit is at most what this share of the tree's size would drop.
const SHARE_IN_DOUBT: f64 = 0.004;
/// The margin follows what is affordable with this lag, and rests within this share of it.
const LAG_S: f64 = 2.0;
const DEAD_BAND: f64 = 0.04;

/// A bus's margin.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Margin {
    units: f64,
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
    /// The units that a tree can afford, if one costs `price`. The cap is a smooth one.
    pub fn affordable(cost_tolerance: f64, price: f64) -> f64 {
        let per_unit = price.max(0.0) / (knob!("budget", 0.3) * cost_tolerance);
        (per_unit.powi(4) + knob!("units", MOST_UNITS).powi(-4)).sqrt().sqrt().recip()
    }

    /// How much the affordable margin has changed because its `price` has `moved`; 0 if this bus keeps none.
    pub fn relative_change(self, cost_tolerance: f64, price: f64, moved: f64) -> f64 {
        let [new, old] = [price, price - moved].map(|price| Self::affordable(cost_tolerance, price));
        if self.units > 0.0 { (new - old) / new.max(0.1) } else { 0.0 }
    }

    /// Moves towards `wanted` units. Returns whether it has further to go.
    pub fn follow(&mut self, wanted: f64, elapsed_s: f64) -> bool {
        let missing = wanted - self.units;
        if missing.abs() <= DEAD_BAND * self.units + 1e-3 {
            if wanted == 0.0 {
                self.units = 0.0;
            }
            return false;
        }
        self.units += missing * (elapsed_s / knob!("lag", LAG_S)).min(1.0);
        true
    }

    /// For a bus at `impedance` from the source of a tree of this size.
    pub fn inset(self, tree_size: f64, impedance: f64) -> Inset {
        Inset {
            units: self.units,
            unit_pu: tolerance::VOLTAGE_PU.min(SHARE_IN_DOUBT * tree_size * impedance),
            unit_share: knob!("cur", CURRENT_TOLERANCES) * tolerance::CURRENT_SHARE,
        }
    }
}
