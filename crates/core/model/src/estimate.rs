//! What a solver hands to the certificate beside its setpoints, and what it reads from the votes of others.

use crate::{Declaration, Phasors, Power};
use nalgebra::{Matrix3, Vector3};

/// A bus's current estimate of the optimum around it.
///
/// These are hints. Poor ones make a certificate loose, and never make it wrong.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Estimate {
    /// The squared voltage at this bus.
    pub v: f64,
    /// The flow arriving at this bus over its line, after the line's loss.
    pub inflow: Power,
    /// The cost of consuming one more MW here.
    pub price_p: f64,
    /// The cost of consuming one more Mvar here.
    pub price_q: f64,
    /// The cost of raising `v` here, through all the limits at and below this bus.
    pub price_v: f64,
    /// The multiplier of `v <= v_max²` if positive, and minus that of `v >= v_min²` if negative.
    pub voltage_multiplier: f64,
    /// The multiplier of `l <= i_max²` on this bus's line; at least 0.
    pub current_multiplier: f64,
    /// The multiplier of a bound on import, or minus that of one on export. `price_p` leaves it out.
    pub toll: f64,
    /// The apparent power of all loads and devices at and below this bus: the natural scale of its flow.
    pub size_mva: f64,
    /// The tree's cost tolerance divided by the size of the tree: a price error that is just affordable if
    /// every device makes it. Always positive.
    pub price_resolution: f64,
    /// How far its limits give way. This alone is no hint, but part of what is proved.
    pub declared: Declaration,
}

/// What a child's vote says of its frozen subtree, as seen from this end of its line. It helps a bus to choose its own
/// vote, and no proof rests on it.
#[derive(Clone, Copy, Debug)]
pub struct SubtreeVote {
    /// What the subtree draws.
    pub flow: Power,
    /// The least and the greatest `v` at which it is proved to be within its limits.
    pub v_range: [f64; 2],
    /// The same, whatever its devices do within their ranges.
    pub v_range_for_ranges: [f64; 2],
    /// The gradient of its share of the lower bound, if it has one. That is the flow and the price of voltage
    /// `(P, Q, m)`, as an offset plus a matrix times `(price_p, price_q, v)`.
    pub gradient: Option<(Vector3<f64>, Matrix3<f64>)>,
}

/// The [`Estimate`] of an unbalanced bus. These too are only hints.
///
/// Prices leave out the energy price, which every bus accounts for by itself. A price `π` of a current or a voltage
/// means that a change `d` of that phasor costs `Re(conj(π) d)`.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PhaseEstimate {
    /// The voltages at this bus.
    pub voltage: Phasors,
    /// The price of drawing more current here.
    pub current_price: Phasors,
    /// The price of raising the voltages here, through all the loads and limits at and below this bus.
    pub voltage_price: Phasors,
    /// The voltages at the parent's end of the branch.
    pub parent_voltage: Phasors,
    /// The price of drawing more current there.
    pub parent_current_price: Phasors,
    /// The currents that each child's branch draws.
    pub outflows: Vec<Phasors>,
    /// For each of [`Wiring::limited`](crate::Wiring::limited), as [`Estimate::voltage_multiplier`].
    pub voltage_multipliers: Vec<f64>,
    /// For each phase, as [`Estimate::current_multiplier`].
    pub current_multipliers: Vec<f64>,
    /// As [`Estimate::toll`], but the prices at this bus include it.
    pub toll: f64,
    /// As [`Estimate::size_mva`], with the shunts.
    pub size_mva: f64,
    /// About how far all the loads and devices of its feeder could move this bus's voltage.
    pub swing_pu: f64,
    /// The size of the prices in this tree. Always positive.
    pub typical_price: f64,
    /// As [`Estimate::price_resolution`].
    pub price_resolution: f64,
    /// About how far the whole tree's cost may be above its lower bound.
    pub cost_tolerance: f64,
    /// As [`Estimate::declared`], for all phases alike.
    pub declared: Declaration,
}
