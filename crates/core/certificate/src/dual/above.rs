//! The share of the bound on the source's side of a cut, as a function of the price of voltage at the cut.

use super::algebra::{Affine, Map, Quadratic};
use super::branch::Give;
use super::{Below, Branch, Sums};
use crate::Frozen;
use crate::wire::{Reader, Writer, nearest};
use feederwide_model::Beliefs;
use glam::{DMat2, DVec2};

/// For every price of voltage `m = reference + t` with `t` in `span`, and every point of the relaxation,
///
/// ```text
/// this side's cost + m * (v at the cut - 1) >= floor(t) + (price + t * price_per_m)·(flow through the cut)
/// ```
///
/// Functions of `t` are written as functions of the offset `(t, 0)`.
#[derive(Clone, Copy, Debug)]
pub struct Above {
    reference: f64,
    /// Where no `kappa` on this side is negative. It is empty if its ends are reversed.
    span: (f64, f64),
    floor: Quadratic,
    price: DVec2,
    price_per_m: DVec2,
    sums: Sums,
}

impl Above {
    /// The source, with `rest` hanging from it.
    pub fn source(own: &Frozen, rest: &Below) -> Self {
        let floor = Affine { value: rest.sums.plate, slope: DVec2::X * (own.site.v_max_pu.powi(2) - 1.0) };
        if floor.value == f64::NEG_INFINITY {
            return Self::void(rest.sums);
        }
        Self {
            reference: 0.0,
            span: (f64::NEG_INFINITY, f64::INFINITY),
            floor: floor.into(),
            price: rest.prices.centre,
            price_per_m: DVec2::ZERO,
            sums: rest.sums,
        }
    }

    /// Moves the cut past `branch` and the bus at its far end, from which `rest` hangs.
    pub fn across(&self, branch: &Branch, rest: &Below, beliefs: &Beliefs) -> Self {
        // No line but this one can still steer the price into those that are safe for `rest`.
        let price = self.solve(branch, rest, beliefs).price;
        self.solve(&branch.steered(price, rest.prices, f64::INFINITY), rest, beliefs)
    }

    fn solve(&self, branch: &Branch, rest: &Below, beliefs: &Beliefs) -> Self {
        let sums = self.sums.plus(branch.sums).plus(rest.sums);
        let reference = nearest(beliefs.price_v - rest.price_v.value);
        // The line's equations at the offset `d` from the middle of `rest`'s prices, and the new `t`.
        let cross = |d: Map, t: Affine| {
            let crossed =
                branch.cross(d - -rest.prices.centre, rest.price_v.after(&d) + t + reference, Give::NONE);
            let old_t = crossed.price_v + -self.reference;
            let mismatch = crossed.price + old_t.along(-self.price_per_m) - self.price;
            (crossed, old_t, mismatch)
        };
        let t = Affine { value: 0.0, slope: DVec2::X };
        let Some(cure) = cross(Map::shift(DVec2::ZERO), Affine::default()).2.inverse() else {
            return Self::void(sums);
        };
        let mismatch_per_t = cross(Map::ZERO, t).2.matrix.x_axis;
        let price_per_m = -(cure.matrix * mismatch_per_t);
        let d = Map::line(cure.value, price_per_m);
        let (crossed, old_t, _) = cross(d, t);

        let price = rest.prices.centre + d.value;
        let spans = [
            rest.prices.chord(price, price_per_m),
            preimage(old_t, self.span),
            preimage(crossed.headroom, (0.0, f64::INFINITY)),
        ];
        let span = spans.into_iter().fold(EVERYTHING, |a, b| (a.0.max(b.0), a.1.min(b.1)));
        let floor = self.floor.after(&old_t.along(DVec2::X)) + crossed.floor + rest.floor.after(&d);
        let is_sane =
            (floor.value + floor.droop.x_axis.x).abs() < f32::MAX.into() && self.span.0 <= self.span.1;
        if is_sane { Self { reference, span, floor, price, price_per_m, sums } } else { Self::void(sums) }
    }

    /// A side for which only the copper plate's bound holds.
    fn void(sums: Sums) -> Self {
        let floor = Affine::default().into();
        Self { reference: 0.0, span: NOTHING, floor, price: DVec2::ZERO, price_per_m: DVec2::ZERO, sums }
    }

    /// At most the optimum of the relaxation, if nothing lies beyond the cut.
    pub fn bound(&self) -> f64 {
        let t = -self.reference;
        let is_valid = (self.span.0..=self.span.1).contains(&t);
        if is_valid { self.sums.plate.max(self.floor.at(DVec2::X * t)) } else { self.sums.plate }
    }

    /// What the relaxation seems to gain by inventing losses.
    pub fn invented(&self) -> f64 {
        self.sums.invented
    }

    /// The slope and the prices go unrounded: they multiply `t` and the flow, neither of which need be bounded.
    pub fn write(&self, out: &mut Writer) {
        out.near(self.reference);
        out.up(self.span.0);
        out.down(self.span.1);
        out.down(self.floor.value);
        out.up(self.floor.droop.x_axis.x);
        out.exact(self.floor.slope.x);
        [self.price, self.price_per_m].iter().flat_map(DVec2::to_array).for_each(|number| out.exact(number));
        self.sums.write(out);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let (reference, span) = (input.finite()?, (input.extended()?, input.extended()?));
        let (value, droop, slope) = (input.finite()?, input.finite()?, input.exact()?);
        Some(Self {
            reference,
            span,
            floor: Quadratic {
                value,
                slope: DVec2::X * slope,
                droop: DMat2::from_diagonal(DVec2::X * droop),
            },
            price: DVec2::new(input.exact()?, input.exact()?),
            price_per_m: DVec2::new(input.exact()?, input.exact()?),
            sums: Sums::read(input)?,
        })
    }
}

const EVERYTHING: (f64, f64) = (f64::NEG_INFINITY, f64::INFINITY);
const NOTHING: (f64, f64) = (f64::INFINITY, f64::NEG_INFINITY);

/// The `t` for which `function` is between `low` and `high`.
fn preimage(function: Affine, (low, high): (f64, f64)) -> (f64, f64) {
    let (value, slope) = (function.value, function.slope.x);
    let (first, second) = ((low - value) / slope, (high - value) / slope);
    match slope {
        _ if !value.is_finite() => NOTHING,
        0.0 if (low..=high).contains(&value) => EVERYTHING,
        _ if slope > 0.0 => (first, second),
        _ if slope < 0.0 => (second, first),
        _ => NOTHING,
    }
}
