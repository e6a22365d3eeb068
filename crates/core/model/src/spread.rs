//! How far the devices that cannot be commanded may move a feeder from its expected point.

use crate::padded::{self, Matrix, PerPhasor, Vector};
use crate::{Complex, Declaration, InjectionRange, Leg, Legs, Limit, MOST_PHASES, Power};
use std::ops::Add;

/// A bus's estimate of how far the [ranges](InjectionRange) of its feeder may move its voltages and its line's currents.
///
/// The solver keeps that far from the limits, and the certificate makes that much room. No proof rests on it.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Spread {
    /// For each [place](Leg::place) of a limited voltage, how far each magnitude may move towards its [`Limit`], per
    /// unit. A balanced bus has only the first.
    pub towards_limits: [[f64; 3]; Leg::PLACES],
    /// By how much the real power that arrives may rise, and fall.
    pub flow_mw: [f64; 2],
    /// The farthest that a voltage phasor may move, in any direction.
    pub voltage_pu: f64,
    /// The same for a current.
    pub current_pu: f64,
    /// How far beyond its limits the bus lets the ranges take it, for want of room. Unlike the rest, this is proved.
    pub exposure: Declaration,
}

impl Spread {
    /// The farthest that any of the bus's magnitudes may move towards this kind of limit.
    pub fn towards(&self, kind: Limit) -> f64 {
        self.towards_limits.iter().map(|of_leg| of_leg[kind as usize]).fold(0.0, f64::max)
    }

    /// Whether no range moves the bus.
    pub fn is_none(&self) -> bool {
        self.voltage_pu == 0.0 && self.current_pu == 0.0
    }
}

impl Leg {
    /// A bus has no more legs than this.
    pub const PLACES: usize = 2 * MOST_PHASES;

    /// The one leg of a balanced bus.
    pub const BALANCED: Self = Self { from: 0, to: None, nominal: 1.0 };

    /// Its place among the legs to ground, and then those between phases.
    pub fn place(&self) -> usize {
        self.to.map_or(self.from, |to| MOST_PHASES + self.from + to - 1)
    }
}

/// A set of changes of some phasors: the sums `Σ t_k g_k` of its generators `g_k`, with each `t_k` from 0 to 1.
///
/// It holds 0, and a linear map or a sum of such sets is exactly another.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Zonotope(Vec<Vector>);

impl Zonotope {
    /// The numbers that a [box](Self::boxed) has for each phasor.
    pub const BOX_NUMBERS: usize = 4;

    /// How the currents that a bus draws at this `voltage` change, as each device in `ranges` leaves its `origin`.
    pub fn of_devices(
        legs: &Legs,
        voltage: &[Complex],
        ranges: &[(usize, InjectionRange)],
        origin: impl Fn(usize, &InjectionRange) -> Power,
    ) -> Self {
        let mut generators = Vec::new();
        for (device, range) in ranges {
            let own = &legs.of_device[*device];
            for step in range.steps_from(origin(*device, range)) {
                let mut drawn = [Complex::ZERO; MOST_PHASES];
                for leg in own.iter().map(|&leg| legs.all[leg]) {
                    let current = -(Complex::from(step) / own.len() as f64 / leg.voltage(voltage)).conj();
                    drawn[leg.from] += current;
                    leg.to.into_iter().for_each(|to| drawn[to] -= current);
                }
                generators.push(padded::vector(&drawn));
            }
        }
        Self(generators)
    }

    /// Whether it has no generator.
    pub fn is_zero(&self) -> bool {
        self.0.is_empty()
    }

    /// `matrix` times each change.
    pub fn mapped(&self, matrix: &Matrix) -> Self {
        Self(self.0.iter().map(|generator| matrix * generator).collect())
    }

    /// The point about which it is symmetric.
    pub fn middle(&self) -> Vector {
        self.0.iter().sum::<Vector>() / 2.0
    }

    /// The most that `direction · change` can differ from its value at the [`middle`](Self::middle).
    pub fn half_width(&self, direction: &Vector) -> f64 {
        self.0.iter().map(|generator| generator.dot(direction).abs()).sum::<f64>() / 2.0
    }

    /// For each phasor, a bound on how far its change lies from the [`middle`](Self::middle).
    pub fn radii(&self) -> PerPhasor {
        self.of_own_box(|[ahead, back, left, right]| Complex::new(ahead + back, left + right) / 2.0)
    }

    /// For each phasor, a bound on the magnitude of its change.
    pub fn reach(&self) -> PerPhasor {
        self.of_own_box(|[ahead, back, left, right]| Complex::new(ahead.max(back), left.max(right)))
    }

    /// The length of a `diagonal` in a box about each phasor, which lies along its longest generator.
    fn of_own_box(&self, diagonal: impl Fn([f64; 4]) -> Complex) -> PerPhasor {
        PerPhasor::from_fn(|phasor, _| {
            let longest = self.changes(phasor).max_by(|a, b| a.norm_sqr().total_cmp(&b.norm_sqr()));
            diagonal(self.extents(phasor, longest.unwrap_or_default())).norm_sqr().sqrt()
        })
    }

    fn changes(&self, phasor: usize) -> impl Iterator<Item = Complex> {
        self.0.iter().map(move |generator| Complex::new(generator[2 * phasor], generator[2 * phasor + 1]))
    }

    /// How far one phasor can move along `axis`, against it, and at right angles to its left and its right.
    pub fn extents(&self, phasor: usize, axis: Complex) -> [f64; Self::BOX_NUMBERS] {
        let to_axis = unit(axis).conj();
        self.changes(phasor).map(|change| change * to_axis).fold(
            [0.0; 4],
            |mut extents, Complex { re, im }| {
                extents[usize::from(re < 0.0)] += re.abs();
                extents[2 + usize::from(im < 0.0)] += im.abs();
                extents
            },
        )
    }

    /// The [`extents`](Self::extents) of each phasor along its own one of the `axes`. That is what travels.
    pub fn boxed(&self, axes: &[Complex]) -> Vec<f64> {
        axes.iter().enumerate().flat_map(|(phasor, &axis)| self.extents(phasor, axis)).collect()
    }

    /// All the changes within such a box.
    pub fn from_box(extents: &[f64], axes: &[Complex]) -> Self {
        let turns = [Complex::ONE, -Complex::ONE, Complex::I, -Complex::I];
        let generator = |(at, &extent): (usize, &f64)| {
            let (phasor, mut change) = (at / Self::BOX_NUMBERS, [Complex::ZERO; MOST_PHASES]);
            change[phasor] = extent * turns[at % Self::BOX_NUMBERS] * unit(axes[phasor]);
            padded::vector(&change)
        };
        let sides = extents.iter().enumerate().filter(|(_, extent)| **extent != 0.0);
        Self(sides.map(generator).collect())
    }
}

/// Any direction will do for a phasor that has none.
fn unit(phasor: Complex) -> Complex {
    if phasor.norm_sqr().is_normal() { phasor / phasor.norm_sqr().sqrt() } else { Complex::ONE }
}

/// Each change of one set, plus each of the other.
impl Add for Zonotope {
    type Output = Self;

    fn add(mut self, other: Self) -> Self {
        self.0.extend(other.0);
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    proptest! {
        #[test]
        fn every_bound_holds_for_every_change(
            entries in prop::collection::vec(-1.0..1.0f64, 20),
            shares in prop::array::uniform5(prop_oneof![Just(0.0), Just(1.0), 0.0..1.0]),
            numbers in prop::array::uniform4(-1.0..1.0f64),
        ) {
            let pad = |four: &[f64]| Vector::from_fn(|at, _| four.get(at).copied().unwrap_or(0.0));
            let set = Zonotope(entries.chunks(4).map(pad).collect());
            let change: Vector = set.0.iter().zip(shares).map(|(generator, share)| share * generator).sum();
            let (direction, axes) = (pad(&numbers), padded::phasors(&pad(&numbers)));
            for outer in [Zonotope::from_box(&set.boxed(&axes), &axes), set.clone()] {
                let off_middle = change - outer.middle();
                prop_assert!(off_middle.dot(&direction).abs() <= outer.half_width(&direction) + 1e-12);
                for phasor in 0..2 {
                    prop_assert!(change.rows(2 * phasor, 2).norm() <= outer.reach()[phasor] + 1e-12);
                    prop_assert!(off_middle.rows(2 * phasor, 2).norm() <= outer.radii()[phasor] + 1e-12);
                }
            }
        }
    }
}
