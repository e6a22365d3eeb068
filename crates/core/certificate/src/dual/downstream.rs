//! A subtree's share of the bound, as a function of the prices at its top.

use super::algebra::{Affine, AffineMap, Quadratic};
use super::line::{LineTerms, TangentShift};
use super::{DualLine, MIN_SMOOTHING, Totals, device, estimated_price, smoothing};
use crate::Frozen;
use crate::plane::{Disc, Mat2, Vec2, vector};
use crate::wire::{ROUNDING, Reader, Writer, nearest_vector};
use feederwide_model::DeviceKind;

/// To steer its price, a line touches its cone at a flow that is off by up to this share of the subtree's size.
const MAX_RESTORATION_SHARE: f64 = 0.25;

/// A line's safe prices are a disc with a radius of at least this share of the price of its losses, even if that
/// leaves out the estimated price. The lines above then steer the price into it.
const MIN_RADIUS_SHARE: f64 = 0.1;

/// A larger disc than this is of no use, and its centre could wander so far that rounding would cost dearly.
const MAX_RADIUS_SHARE: f64 = 10.0;

/// For every price `prices.centre + d` in the disc, and every point of the relaxation,
///
/// ```text
/// the subtree's cost + price·(flow into it) >= floor(d) + price_v(d) * (v at its top - 1)
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Downstream {
    /// Prices at which no `kappa` in the subtree is negative.
    pub(super) prices: Disc,
    pub(super) bound: Quadratic,
    pub(super) price_v: Affine,
    pub(super) totals: Totals,
}

impl Downstream {
    /// The bus alone.
    pub fn own(own: &Frozen) -> Self {
        let Frozen { site, forecast, estimate, .. } = own;
        let energy_price = Vec2::new(forecast.energy_price, 0.0);
        let copper_plate = bus_bound(own, energy_price, MIN_SMOOTHING);
        let totals = Totals { copper_plate: copper_plate.value, fictitious_gain: 0.0 };
        let any_price = |centre| Disc { centre, radius: f64::INFINITY };
        if site.line.is_none() {
            return Self {
                prices: any_price(energy_price),
                bound: copper_plate,
                price_v: Affine::default(),
                totals,
            };
        }
        let (estimated, mu) = (estimated_price(estimate), estimate.voltage_multiplier);
        let mut bound = bus_bound(own, estimated, smoothing(estimate));
        bound.value += mu * (1.0 - if mu > 0.0 { site.v_max_pu } else { site.v_min_pu }.powi(2));
        Self { prices: any_price(estimated), bound, price_v: Affine::constant(mu), totals }
    }

    /// Has any gap in the cost blamed on an inexact relaxation.
    pub fn suspect_fictitious_losses(&mut self) {
        self.totals.fictitious_gain = f64::INFINITY;
    }

    /// Adds a subtree that hangs from the bus `own`, as read from the wire.
    pub fn join(&mut self, other: &Self, own: &Frozen) {
        let mut other = other.allowing_for_rounding(own.site.v_min_pu, own.site.v_max_pu);
        if own.site.line.is_none() {
            // Price and voltage are known here, so each feeder can give the better of its two bounds.
            let (price, v) = (self.prices.centre, own.site.v_max_pu.powi(2));
            other.totals.copper_plate = other.totals.copper_plate.max(other.bound_at(price, v));
        } else {
            *self = self.over(self.prices.inside_both(other.prices));
            other = other.over(self.prices);
            self.bound = self.bound + other.bound;
            self.price_v = self.price_v + other.price_v;
        }
        self.totals = self.totals.plus(other.totals);
    }

    /// The same subtree as its parent sees it through `line`.
    pub fn across(&self, line: &DualLine, own: &Frozen) -> Self {
        let estimated = estimated_price(&own.estimate);
        let line = line.restoring_feasibility(
            estimated,
            self.prices,
            MAX_RESTORATION_SHARE * own.estimate.size_mva.abs(),
        );
        let scale = (estimated + Vec2::x() * own.forecast.loss_price).norm();
        let (least, most) = (MIN_RADIUS_SHARE * scale, MAX_RADIUS_SHARE * (1.0 + scale));
        let eliminate = |shift| line.eliminate(AffineMap::shift(self.prices.centre), self.price_v, shift);
        let feasible = |terms: &LineTerms, d| {
            terms
                .slack
                .disc_where_positive(d, least, most)
                .inside_both(Disc { centre: Vec2::zeros(), ..self.prices })
        };

        // Giving way takes some of the room round the estimated price, so it is done only where there is plenty.
        let (mut terms, estimated) = (eliminate(TangentShift::NONE), estimated - self.prices.centre);
        let parent_price = terms.price.at(estimated);
        if feasible(&terms, estimated).margin_at(estimated) > least {
            let flow = self.bound.gradient() - self.price_v.slope * (1.0 - own.estimate.v);
            terms = eliminate(line.shift(flow, own));
        }

        let totals = self.totals.plus(line.totals);
        let Some(back) = terms.price.inverse() else { return Self::infeasible(totals) };
        let likely = back.at(parent_price);
        let feasible = feasible(&terms, likely).inside_image(terms.price.matrix, likely);
        let centre = nearest_vector(terms.price.value + feasible.centre);
        let radius = Disc { centre: terms.price.value + feasible.centre, ..feasible }.margin_at(centre);
        let back = AffineMap { value: back.matrix * (centre - terms.price.value), ..back };
        let (bound, price_v) = ((self.bound + terms.bound).after(&back), terms.price_v.after(&back));
        if radius >= 0.0 {
            Self { prices: Disc { centre, radius }, bound, price_v, totals }
        } else {
            Self::infeasible(totals)
        }
    }

    /// A subtree for which only the copper plate's bound holds.
    fn infeasible(totals: Totals) -> Self {
        Self { prices: Disc::EMPTY, bound: Affine::default().into(), price_v: Affine::default(), totals }
    }

    fn bound_at(&self, price: Vec2, v: f64) -> f64 {
        let d = price - self.prices.centre;
        if self.prices.contains(price) {
            self.bound.at(d) + self.price_v.at(d) * (v - 1.0)
        } else {
            f64::NEG_INFINITY
        }
    }

    /// The same functions, on a disc within the present one.
    fn over(&self, prices: Disc) -> Self {
        let shift = AffineMap::shift(prices.centre - self.prices.centre);
        Self { prices, bound: self.bound.after(&shift), price_v: self.price_v.after(&shift), ..*self }
    }

    /// The sender cannot pay for rounding `price_v`, since only the receiver knows the limits of its `v`.
    fn allowing_for_rounding(&self, v_min_pu: f64, v_max_pu: f64) -> Self {
        let lever = (v_min_pu.powi(2) - 1.0).abs().max((v_max_pu.powi(2) - 1.0).abs());
        let most_price_v = self.price_v.value.abs() + self.price_v.slope.norm() * self.prices.radius;
        let value = self.bound.value - ROUNDING * most_price_v * lever;
        Self { bound: Quadratic { value, ..self.bound }, ..*self }
    }

    pub fn write(&self, out: &mut Writer) {
        out.vector(self.prices.centre);
        out.down(self.prices.radius);
        let rounding = out.vector(self.bound.slope) * self.prices.radius;
        out.down(self.bound.value - rounding);
        let rounding = out.near(self.bound.concavity.m21);
        out.up(self.bound.concavity.m11 + rounding);
        out.up(self.bound.concavity.m22 + rounding);
        out.near(self.price_v.value);
        out.vector(self.price_v.slope);
        self.totals.write(out);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let prices = Disc { centre: input.vector()?, radius: input.finite()? };
        let (slope, value, across, diagonal) =
            (input.vector()?, input.finite()?, input.finite()?, input.vector()?);
        let concavity = Mat2::new(diagonal.x, across, across, diagonal.y);
        let price_v = Affine { value: input.finite()?, slope: input.vector()? };
        Some(Self {
            prices,
            bound: Quadratic { value, slope, concavity },
            price_v,
            totals: Totals::read(input)?,
        })
    }
}

/// The terms of a bus's load and devices, as a function of the price's offset from `price`.
fn bus_bound(own: &Frozen, price: Vec2, smoothing: f64) -> Quadratic {
    let mut bound = Quadratic::from(AffineMap::shift(price).dot(&vector(own.forecast.load)));
    for (device, range) in own.site.devices.iter().zip(&own.forecast.ranges) {
        bound = bound + device::bound(device, range, price, smoothing);
        if device.kind == DeviceKind::Solar {
            bound.value += own.forecast.energy_price * range.p_ref;
        }
    }
    bound
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plane::outer;
    use proptest::prelude::*;

    fn vectors(most: f64) -> impl Strategy<Value = Vec2> {
        prop_oneof![Just(Vec2::zeros()), [-most..most, -most..most].prop_map(Vec2::from)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_wire_only_lowers_the_bound(
            [values, slope, bend, price_v_slope] in prop::array::uniform4(vectors(1e3)),
            price in vectors(100.0),
            v_pu in 0.9..1.1f64,
        ) {
            let sent = Downstream {
                prices: Disc { centre: Vec2::zeros(), radius: 150.0 },
                bound: Quadratic { value: values.x, slope, concavity: outer(bend, bend) },
                price_v: Affine { value: values.y, slope: price_v_slope },
                totals: Totals { copper_plate: 0.0, fictitious_gain: 0.0 },
            };
            let mut bytes = Vec::new();
            sent.write(&mut Writer(&mut bytes));
            let received = Downstream::read(&mut Reader(&bytes)).unwrap().allowing_for_rounding(0.9, 1.1);
            prop_assert!(received.bound_at(price, v_pu * v_pu) <= sent.bound_at(price, v_pu * v_pu) + 1e-9);
        }
    }
}
