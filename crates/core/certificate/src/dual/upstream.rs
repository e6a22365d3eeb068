//! The share of the bound on the source's side of a cut, as a function of the price of voltage at the cut (section 9).

use super::algebra::{Affine, AffineMap, Quadratic};
use super::line::TangentShift;
use super::{Downstream, DualLine, Totals};
use crate::Frozen;
use crate::plane::{Mat2, Vec2, shown};
use crate::wire::{Reader, Writer, nearest};
use feederwide_model::Estimate;
use std::fmt;

/// For every price of voltage `m = reference + t` with `t` in `span`, and every point of the relaxation,
///
/// ```text
/// this side's cost + m * (v at the cut - 1) >= bound(t) + (price + t * price_per_m)·(flow through the cut)
/// ```
///
/// Functions of `t` are written as functions of the offset `(t, 0)`.
#[derive(Clone, Copy, Debug)]
pub struct Upstream {
    reference: f64,
    /// Where no `kappa` on this side is negative. It is empty if its ends are reversed.
    span: (f64, f64),
    bound: Quadratic,
    price: Vec2,
    price_per_m: Vec2,
    totals: Totals,
}

impl Upstream {
    /// The source, with `rest` hanging from it.
    pub fn source(own: &Frozen, rest: &Downstream) -> Self {
        let bound =
            Affine { value: rest.totals.copper_plate, slope: Vec2::x() * (own.site.v_max_pu.powi(2) - 1.0) };
        if bound.value == f64::NEG_INFINITY {
            return Self::infeasible(rest.totals);
        }
        Self {
            reference: 0.0,
            span: (f64::NEG_INFINITY, f64::INFINITY),
            bound: bound.into(),
            price: rest.prices.centre,
            price_per_m: Vec2::zeros(),
            totals: rest.totals,
        }
    }

    /// Moves the cut past `line` and the bus at its far end, from which `rest` hangs.
    pub fn across(&self, line: &DualLine, rest: &Downstream, estimate: &Estimate) -> Self {
        // No line but this one can still move the price into those that are feasible for `rest`.
        let price = self.solve(line, rest, estimate).price;
        self.solve(&line.restoring_feasibility(price, rest.prices, f64::INFINITY), rest, estimate)
    }

    fn solve(&self, line: &DualLine, rest: &Downstream, estimate: &Estimate) -> Self {
        let totals = self.totals.plus(line.totals).plus(rest.totals);
        let reference = nearest(estimate.price_v - rest.price_v.value);
        // The line's equations at the offset `d` from the middle of `rest`'s prices, and the new `t`.
        let eliminate = |d: AffineMap, t: Affine| {
            let terms = line.eliminate(
                d - -rest.prices.centre,
                rest.price_v.after(&d) + t + reference,
                TangentShift::NONE,
            );
            let old_t = terms.price_v + -self.reference;
            let mismatch = terms.price + old_t.along(-self.price_per_m) - self.price;
            (terms, old_t, mismatch)
        };
        let t = Affine { value: 0.0, slope: Vec2::x() };
        let Some(root) = eliminate(AffineMap::shift(Vec2::zeros()), Affine::default()).2.inverse() else {
            return Self::infeasible(totals);
        };
        let mismatch_per_t = eliminate(AffineMap::ZERO, t).2.matrix * Vec2::x();
        let price_per_m = -(root.matrix * mismatch_per_t);
        let d = AffineMap::line(root.value, price_per_m);
        let (terms, old_t, _) = eliminate(d, t);

        let price = rest.prices.centre + d.value;
        let spans = [
            rest.prices.chord(price, price_per_m),
            preimage(old_t, self.span),
            preimage(terms.slack, (0.0, f64::INFINITY)),
        ];
        let span = spans.into_iter().fold(EVERYTHING, |a, b| (a.0.max(b.0), a.1.min(b.1)));
        let bound = self.bound.after(&old_t.along(Vec2::x())) + terms.bound + rest.bound.after(&d);
        let is_sane =
            (bound.value + bound.concavity.m11).abs() < f32::MAX.into() && self.span.0 <= self.span.1;
        if is_sane {
            Self { reference, span, bound, price, price_per_m, totals }
        } else {
            Self::infeasible(totals)
        }
    }

    /// A side with no feasible price. Only the copper plate's bound is left.
    fn infeasible(totals: Totals) -> Self {
        let bound = Affine::default().into();
        Self {
            reference: 0.0,
            span: NOTHING,
            bound,
            price: Vec2::zeros(),
            price_per_m: Vec2::zeros(),
            totals,
        }
    }

    /// At most the optimum of the relaxation, if nothing lies beyond the cut.
    pub fn bound(&self) -> f64 {
        let t = -self.reference;
        let is_valid = (self.span.0..=self.span.1).contains(&t);
        if is_valid {
            self.totals.copper_plate.max(self.bound.at(Vec2::x() * t))
        } else {
            self.totals.copper_plate
        }
    }

    /// What the relaxation seems to gain from fictitious losses.
    pub fn fictitious_gain(&self) -> f64 {
        self.totals.fictitious_gain
    }

    /// The slope and the prices go unrounded: they multiply `t` and the flow, neither of which need be bounded.
    pub fn write(&self, out: &mut Writer) {
        out.near(self.reference);
        out.up(self.span.0);
        out.down(self.span.1);
        out.down(self.bound.value);
        out.up(self.bound.concavity.m11);
        out.exact(self.bound.slope.x);
        [self.price, self.price_per_m].iter().flatten().for_each(|number| out.exact(*number));
        self.totals.write(out);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let (reference, span) = (input.finite()?, (input.extended()?, input.extended()?));
        let (value, concavity, slope) = (input.finite()?, input.finite()?, input.exact()?);
        Some(Self {
            reference,
            span,
            bound: Quadratic {
                value,
                slope: Vec2::x() * slope,
                concavity: Mat2::new(concavity, 0.0, 0.0, 0.0),
            },
            price: Vec2::new(input.exact()?, input.exact()?),
            price_per_m: Vec2::new(input.exact()?, input.exact()?),
            totals: Totals::read(input)?,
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

impl fmt::Display for Upstream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Quadratic { value, slope, concavity } = self.bound;
        writeln!(
            f,
            "m                {:.4} + t,  {:.4} <= t <= {:.4}",
            self.reference, self.span.0, self.span.1
        )?;
        writeln!(f, "B(t)             {value:.4} + {:.4} t - {:.4} t²", slope.x, concavity.m11)?;
        writeln!(f, "λ(t)             {} + {} t", shown(self.price), shown(self.price_per_m))?;
        writeln!(f, "copper plate     {:.4}", self.totals.copper_plate)
    }
}
