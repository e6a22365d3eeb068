//! Encloses what regulators and capacitors do to the linear network, wherever they stand in their ranges.
//!
//! A capacitor adds `t ΔY` to the shunt, for some `t` from 0 to 1, and so draws `t ΔY V` more. A regulator turns the ratio `N`
//! into `(1 + A) N`, where the diagonal `A` is a sum of such shares of its [steps](Wiring::tap_steps). That is the session's own
//! branch, with a further voltage `e` in series, and a further current `j` at the parent:
//!
//! ```text
//! V = N U - Z I + e          e = A N U - ΔZ I
//! J = Nᵀ I + j               j = Nᵀ A I
//! ```
//!
//! Each product is its value at the centre of a region, which is one generator of a spread, and a bounded rest. Like a leg's error,
//! the rest is assumed to be within its bound, and the votes prove that the phasors then stay where that bound holds.

use super::enclosure::{Enclosure, Region, gains};
use super::flat::around;
use feederwide_model::padded::{self, Matrix, PerPhasor, Vector, magnitudes};
use feederwide_model::{Branch, TapSide, Wiring, Zonotope};

/// What the capacitors of a bus may draw more, while its voltages are in this `region`.
pub fn capacitors(wiring: &Wiring, region: &Region) -> Zonotope {
    let steps = wiring.shunt_steps();
    if steps.is_empty() {
        return Zonotope::default();
    }
    let rest = steps.iter().map(|step| gains(step) * region.widest()).sum();
    Zonotope::from_iter(steps.iter().map(|step| step * region.centre)) + around(&rest, &region.centre)
}

/// The generators of `e` and of `j`, in pairs. One share moves both, so that a load of constant power keeps the parent's current still.
#[derive(Default)]
pub struct Taps(Vec<[Vector; 2]>);

/// Some phasors, and how far each can be from there.
pub type Discs = (Vector, PerPhasor);

impl Taps {
    /// The parent's voltages and the bus's currents are proved to stay `within` some discs. Those are asked for only if a regulator has a range.
    pub fn new(wiring: &Wiring, branch: &Branch, within: impl FnOnce(f64) -> [Discs; 2]) -> Self {
        let steps = wiring.tap_steps();
        if steps.is_empty() {
            return Self::default();
        }
        // Two regulators on one phase multiply.
        let farthest = || steps.iter().map(|[down, up]| up.sup(&-down));
        let turns = farthest().fold(PerPhasor::repeat(1.0), |turns, more| turns + turns.component_mul(&more));
        let most = turns.add_scalar(-1.0);
        let beyond_sum = most - farthest().sum::<PerPhasor>();
        let [(parent, parent_moved), (current, current_moved)] = within(most.max());
        let ratio = padded::matrix(&branch.ratio);
        let voltage = ratio * parent;
        let rest = |of: &Vector, moved: PerPhasor| {
            most.component_mul(&moved) + beyond_sum.component_mul(&magnitudes(of))
        };
        let mut in_series = rest(&voltage, gains(&ratio) * parent_moved);
        if branch.tap_side == TapSide::Secondary {
            let growth = (turns * turns.transpose()).add_scalar(-1.0);
            let impedance = gains(&padded::matrix(&branch.impedance));
            in_series += impedance.component_mul(&growth) * (magnitudes(&current) + current_moved);
        }
        let of_steps = (steps.iter().flatten().map(padded::scaling))
            .map(|step| [step * voltage, ratio.tr_mul(&(step * current))]);
        let boxes = [in_series, rest(&current, current_moved)].map(|radii| around(&radii, &voltage));
        let of_voltage = boxes[0].generators().iter().map(|&side| [side, Vector::zeros()]);
        let of_current = boxes[1].generators().iter().map(|side| [Vector::zeros(), ratio.tr_mul(side)]);
        Self(of_steps.chain(of_voltage).chain(of_current).collect())
    }

    /// Adds them to an `open_circuit` voltage, which has this slope in the current that the parent gives. They come first in its spread.
    pub fn driving(&self, mut open_circuit: Enclosure, by_drawn: &Matrix) -> Enclosure {
        if !self.0.is_empty() {
            let own = self.0.iter().map(|[in_series, at_parent]| in_series + by_drawn * at_parent);
            open_circuit.spread = Zonotope::from_iter(own) + open_circuit.spread;
        }
        open_circuit
    }

    /// Adds them to the current that is `drawn` from the parent. Its spread begins with what that voltage has driven.
    pub fn drawing(&self, mut drawn: Enclosure) -> Enclosure {
        if !self.0.is_empty() {
            let own =
                self.0.iter().map(|[_, at_parent]| *at_parent).chain(std::iter::repeat(Vector::zeros()));
            drawn.spread =
                drawn.spread.generators().iter().zip(own).map(|(driven, own)| driven + own).collect();
        }
        drawn
    }
}
