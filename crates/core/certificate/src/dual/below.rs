//! A subtree's share of the bound, as a function of the prices at its top.

use super::algebra::{Affine, Map, Quadratic};
use super::branch::{Crossed, Give};
use super::{Branch, LEAST_KINK, Sums, believed_price, device, kink_width};
use crate::Frozen;
use crate::plane::{Disc, vector};
use crate::wire::{ROUNDING, Reader, Writer, nearest_vector};
use feederwide_model::DeviceKind;
use glam::{DMat2, DVec2};

/// To steer its price, a line touches its cone at a flow that is off by up to this share of the subtree's size.
const STEERING_SHARE: f64 = 0.25;

/// A line's safe prices are a disc with a radius of at least this share of the price of its losses, even if that
/// leaves out the believed price. The lines above then steer the price into it.
const LEAST_SAFE_SHARE: f64 = 0.1;

/// A larger disc than this is of no use, and its centre could wander so far that rounding would cost dearly.
const MOST_SAFE_SHARE: f64 = 10.0;

/// For every price `prices.centre + d` in the disc, and every point of the relaxation,
///
/// ```text
/// the subtree's cost + price·(flow into it) >= floor(d) + price_v(d) * (v at its top - 1)
/// ```
#[derive(Clone, Copy, Debug)]
pub struct Below {
    /// Prices at which no `kappa` in the subtree is negative.
    pub(super) prices: Disc,
    pub(super) floor: Quadratic,
    pub(super) price_v: Affine,
    pub(super) sums: Sums,
}

impl Below {
    /// The bus alone.
    pub fn own(own: &Frozen) -> Self {
        let Frozen { site, forecast, beliefs, .. } = own;
        let energy_price = DVec2::new(forecast.energy_price, 0.0);
        let plate = bus_floor(own, energy_price, LEAST_KINK);
        let sums = Sums { plate: plate.value, invented: 0.0 };
        let any_price = |centre| Disc { centre, radius: f64::INFINITY };
        if site.line.is_none() {
            return Self { prices: any_price(energy_price), floor: plate, price_v: Affine::default(), sums };
        }
        let (believed, mu) = (believed_price(beliefs), beliefs.voltage_multiplier);
        let mut floor = bus_floor(own, believed, kink_width(beliefs));
        floor.value += mu * (1.0 - if mu > 0.0 { site.v_max_pu } else { site.v_min_pu }.powi(2));
        Self { prices: any_price(believed), floor, price_v: Affine::constant(mu), sums }
    }

    /// Has any gap in the cost blamed on an inexact relaxation.
    pub fn suspect_invented_losses(&mut self) {
        self.sums.invented = f64::INFINITY;
    }

    /// Adds a subtree that hangs from the bus `own`, as read from the wire.
    pub fn join(&mut self, other: &Self, own: &Frozen) {
        let mut other = other.allowing_for_rounding(own.site.v_min_pu, own.site.v_max_pu);
        if own.site.line.is_none() {
            // Price and voltage are known here, so each feeder can give the better of its two bounds.
            let (price, v) = (self.prices.centre, own.site.v_max_pu.powi(2));
            other.sums.plate = other.sums.plate.max(other.bound_at(price, v));
        } else {
            *self = self.over(self.prices.within(other.prices));
            other = other.over(self.prices);
            self.floor = self.floor + other.floor;
            self.price_v = self.price_v + other.price_v;
        }
        self.sums = self.sums.plus(other.sums);
    }

    /// The same subtree as its parent sees it through `branch`.
    pub fn across(&self, branch: &Branch, own: &Frozen) -> Self {
        let believed = believed_price(&own.beliefs);
        let branch = branch.steered(believed, self.prices, STEERING_SHARE * own.beliefs.size_mva.abs());
        let scale = (believed + DVec2::X * own.forecast.loss_price).length();
        let (least, most) = (LEAST_SAFE_SHARE * scale, MOST_SAFE_SHARE * (1.0 + scale));
        let cross = |give| branch.cross(Map::shift(self.prices.centre), self.price_v, give);
        let safe = |crossed: &Crossed, d| {
            crossed
                .headroom
                .disc_where_positive(d, least, most)
                .within(Disc { centre: DVec2::ZERO, ..self.prices })
        };

        // Giving way takes some of the room round the believed price, so it is done only where there is plenty.
        let (mut crossed, believed) = (cross(Give::NONE), believed - self.prices.centre);
        let parent_price = crossed.price.at(believed);
        if safe(&crossed, believed).room_round(believed) > least {
            let flow = self.floor.gradient() - self.price_v.slope * (1.0 - own.beliefs.v);
            crossed = cross(branch.give(flow, own));
        }

        let sums = self.sums.plus(branch.sums);
        let Some(back) = crossed.price.inverse() else { return Self::void(sums) };
        let likely = back.at(parent_price);
        let safe = safe(&crossed, likely).stretched(crossed.price.matrix, likely);
        let centre = nearest_vector(crossed.price.value + safe.centre);
        let radius = Disc { centre: crossed.price.value + safe.centre, ..safe }.room_round(centre);
        let back = Map { value: back.matrix * (centre - crossed.price.value), ..back };
        let (floor, price_v) = ((self.floor + crossed.floor).after(&back), crossed.price_v.after(&back));
        if radius >= 0.0 {
            Self { prices: Disc { centre, radius }, floor, price_v, sums }
        } else {
            Self::void(sums)
        }
    }

    /// A subtree for which only the copper plate's bound holds.
    fn void(sums: Sums) -> Self {
        Self { prices: Disc::EMPTY, floor: Affine::default().into(), price_v: Affine::default(), sums }
    }

    fn bound_at(&self, price: DVec2, v: f64) -> f64 {
        let d = price - self.prices.centre;
        if self.prices.contains(price) {
            self.floor.at(d) + self.price_v.at(d) * (v - 1.0)
        } else {
            f64::NEG_INFINITY
        }
    }

    /// The same functions, on a disc within the present one.
    fn over(&self, prices: Disc) -> Self {
        let shift = Map::shift(prices.centre - self.prices.centre);
        Self { prices, floor: self.floor.after(&shift), price_v: self.price_v.after(&shift), ..*self }
    }

    /// The sender cannot pay for rounding `price_v`, since only the receiver knows the limits of its `v`.
    fn allowing_for_rounding(&self, v_min_pu: f64, v_max_pu: f64) -> Self {
        let lever = (v_min_pu.powi(2) - 1.0).abs().max((v_max_pu.powi(2) - 1.0).abs());
        let most_price_v = self.price_v.value.abs() + self.price_v.slope.length() * self.prices.radius;
        let value = self.floor.value - ROUNDING * most_price_v * lever;
        Self { floor: Quadratic { value, ..self.floor }, ..*self }
    }

    pub fn write(&self, out: &mut Writer) {
        out.vector(self.prices.centre);
        out.down(self.prices.radius);
        let rounding = out.vector(self.floor.slope) * self.prices.radius;
        out.down(self.floor.value - rounding);
        let rounding = out.near(self.floor.droop.x_axis.y);
        out.up(self.floor.droop.x_axis.x + rounding);
        out.up(self.floor.droop.y_axis.y + rounding);
        out.near(self.price_v.value);
        out.vector(self.price_v.slope);
        self.sums.write(out);
    }

    pub fn read(input: &mut Reader) -> Option<Self> {
        let prices = Disc { centre: input.vector()?, radius: input.finite()? };
        let (slope, value, across, diagonal) =
            (input.vector()?, input.finite()?, input.finite()?, input.vector()?);
        let droop = DMat2::from_cols_array(&[diagonal.x, across, across, diagonal.y]);
        let price_v = Affine { value: input.finite()?, slope: input.vector()? };
        Some(Self { prices, floor: Quadratic { value, slope, droop }, price_v, sums: Sums::read(input)? })
    }
}

/// The terms of a bus's load and devices, as a function of the price's offset from `price`.
fn bus_floor(own: &Frozen, price: DVec2, kink_width: f64) -> Quadratic {
    let mut floor = Quadratic::from(Map::shift(price).dot(vector(own.forecast.load)));
    for (device, range) in own.site.devices.iter().zip(&own.forecast.ranges) {
        floor = floor + device::floor(device, range, price, kink_width);
        if device.kind == DeviceKind::Solar {
            floor.value += own.forecast.energy_price * range.p_ref;
        }
    }
    floor
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::plane::outer;
    use proptest::prelude::*;

    fn vectors(most: f64) -> impl Strategy<Value = DVec2> {
        prop_oneof![Just(DVec2::ZERO), [-most..most, -most..most].prop_map(DVec2::from)]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_wire_only_lowers_the_bound(
            [values, slope, bend, price_v_slope] in prop::array::uniform4(vectors(1e3)),
            price in vectors(100.0),
            v_pu in 0.9..1.1f64,
        ) {
            let sent = Below {
                prices: Disc { centre: DVec2::ZERO, radius: 150.0 },
                floor: Quadratic { value: values.x, slope, droop: outer(bend, bend) },
                price_v: Affine { value: values.y, slope: price_v_slope },
                sums: Sums { plate: 0.0, invented: 0.0 },
            };
            let mut bytes = Vec::new();
            sent.write(&mut Writer(&mut bytes));
            let received = Below::read(&mut Reader(&bytes)).unwrap().allowing_for_rounding(0.9, 1.1);
            prop_assert!(received.bound_at(price, v_pu * v_pu) <= sent.bound_at(price, v_pu * v_pu) + 1e-9);
        }
    }
}
