//! A device's term of the Lagrangian, `min cost(s) - price·s`, bounded below by a quadratic in the price (section 2).
//!
//! Its range says `(p - low) (p - high) <= 0` and its circle `p² + q² - s_max² <= 0`. Adding any positive
//! multiples of those to the cost, and then letting `p` and `q` go anywhere, can only lower the minimum, and
//! makes it exactly quadratic in the price. The multiples are chosen so that nothing is lost at the estimated
//! price, unless the response jumps there: then a little is, to keep the quadratic from being too sharp.

use super::algebra::{Affine, Quadratic};
use crate::plane::{Vec2, outer};
use crate::tuning::BISECTIONS;
use feederwide_model::{Device, DeviceRange, Power};

/// A quantity `y` between two limits, at a cost of `linear * y + square * y²`.
#[derive(Clone, Copy, Debug)]
pub struct BoxQuadratic {
    pub low: f64,
    pub high: f64,
    pub linear: f64,
    pub square: f64,
}

impl BoxQuadratic {
    /// The best `y` when each unit earns `price`.
    fn response(&self, price: f64) -> f64 {
        let gain = price - self.linear;
        if gain <= 2.0 * self.square * self.low {
            self.low
        } else if gain >= 2.0 * self.square * self.high {
            self.high
        } else {
            gain / (2.0 * self.square)
        }
    }

    /// A lower bound on `min cost(y) - price * y`, tight where the price is `estimated` unless a jump in the
    /// response is within `smoothing` of that.
    pub fn bound(&self, price: Affine, estimated: f64, smoothing: f64) -> Quadratic {
        let (gain, width) = (estimated - self.linear, self.high - self.low);
        let (y, multiplier, concavity) = if width > 0.0 {
            let limit_multiplier = (gain - 2.0 * self.square * self.response(estimated)).abs();
            let multiplier = limit_multiplier.max(smoothing - self.square * width) / width;
            let square = self.square + multiplier;
            ((gain + multiplier * (self.low + self.high)) / (2.0 * square), multiplier, 0.25 / square)
        } else {
            (self.low, 0.0, 0.0)
        };
        let least = (self.square * y - gain) * y + multiplier * (y - self.low) * (y - self.high);
        let mismatch = price.value - estimated;
        Quadratic {
            value: least - (y + concavity * mismatch) * mismatch,
            slope: -(y + 2.0 * concavity * mismatch) * price.slope,
            concavity: outer(price.slope, price.slope) * concavity,
        }
    }
}

/// The bound for one device, as a function of the price's offset from `estimated`.
pub fn bound(device: &Device, range: &DeviceRange, mut estimated: Vec2, smoothing: f64) -> Quadratic {
    let direction = Vec2::new(1.0, device.q_per_p.unwrap_or(0.0));
    let p_max = device.s_max_mva / direction.norm();
    let mut real = BoxQuadratic {
        low: range.p_min.clamp(-p_max, p_max),
        high: range.p_max.clamp(-p_max, p_max),
        linear: device.cost_p - 2.0 * device.cost_pp * range.p_ref,
        square: device.cost_pp + device.cost_qq * direction.y * direction.y,
    };
    let mut rest =
        Quadratic::from(Affine::constant((device.cost_pp * range.p_ref - device.cost_p) * range.p_ref));
    if device.q_per_p.is_none() {
        let least_p = real.low.max(0.0).max(-real.high);
        let (low, high) = device.q_range(least_p);
        let mut reactive = BoxQuadratic { low, high, linear: 0.0, square: device.cost_qq };
        if let Some(cone) = device.cone {
            let shift = cone.price_shift(|shift| {
                let price = estimated + Vec2::new(shift.p, shift.q);
                response(
                    &real,
                    &reactive,
                    price,
                    circle_multiplier(&real, &reactive, price, device.s_max_mva),
                )
            });
            estimated += Vec2::new(shift.p, shift.q);
        }
        let multiplier = circle_multiplier(&real, &reactive, estimated, device.s_max_mva);
        real.square += multiplier;
        reactive.square += multiplier;
        rest.value -= multiplier * device.s_max_mva.powi(2);
        rest = rest + reactive.bound(Affine { value: estimated.y, slope: Vec2::y() }, estimated.y, smoothing);
    }
    let price = estimated.dot(&direction);
    rest + real.bound(Affine { value: price, slope: direction }, price, smoothing)
}

/// The best answer to `price`, with this multiple of `p² + q²` added to the cost.
fn response(real: &BoxQuadratic, reactive: &BoxQuadratic, price: Vec2, multiplier: f64) -> Power {
    let best = |part: &BoxQuadratic, price| {
        BoxQuadratic { square: part.square + multiplier, ..*part }.response(price)
    };
    Power { p: best(real, price.x), q: best(reactive, price.y) }
}

/// The least multiple of `p² + q²` that, added to the cost, keeps the response to `price` in the circle.
fn circle_multiplier(real: &BoxQuadratic, reactive: &BoxQuadratic, price: Vec2, s_max: f64) -> f64 {
    let is_outside = |multiplier: f64| {
        let Power { p, q } = response(real, reactive, price, multiplier);
        p * p + q * q > s_max * s_max
    };
    if !is_outside(0.0) {
        return 0.0;
    }
    let (mut low, mut high) = (0.0, Vec2::new(price.x - real.linear, price.y).norm() / (2.0 * s_max));
    for _ in 0..BISECTIONS {
        let middle = (low + high) / 2.0;
        *(if is_outside(middle) { &mut low } else { &mut high }) = middle;
    }
    low
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Cone, DeviceId, DeviceKind};
    use proptest::prelude::*;
    use std::f64::consts::FRAC_PI_2;

    fn devices() -> impl Strategy<Value = (Device, DeviceRange)> {
        let maybe = |most: f64| prop_oneof![Just(0.0), 0.0..most];
        let costs = (-100.0..100.0, maybe(60.0), maybe(5.0));
        let limits = (prop::option::of(maybe(1.0).prop_map(|q: f64| -q)), prop::option::of(maybe(1.0)));
        let cone = prop::option::of(
            (maybe(1.0), maybe(1.0)).prop_map(|(injecting, absorbing)| Cone { injecting, absorbing }),
        );
        (costs, prop::option::of(-1.0..1.0), limits, cone, -0.7..0.7, maybe(2.0), -1.0..1.0).prop_map(
            |((cost_p, cost_pp, cost_qq), q_per_p, (q_min_mvar, q_max_mvar), cone, p_min, width, p_ref)| {
                let (id, kind) = (DeviceId(0), DeviceKind::Battery);
                let device = Device { q_per_p, cost_p, cost_pp, cost_qq, ..Device::new(id, kind, 1.0) };
                let device = Device { q_min_mvar, q_max_mvar, cone: cone.filter(|_| p_min >= 0.0), ..device };
                (device, DeviceRange { p_ref, p_min, p_max: p_min + width })
            },
        )
    }

    /// Tries many values of `p`, each with its best `q`.
    fn least_by_search(device: &Device, range: &DeviceRange, price: Vec2) -> f64 {
        let p_max = range.p_max.min(1.0 / device.q_per_p.unwrap_or(0.0).hypot(1.0));
        let term = |step: u32| {
            let p = range.p_min + (p_max - range.p_min) * (f64::from(step) / 2000.0 * FRAC_PI_2).sin();
            let room = (1.0 - p * p).max(0.0).sqrt();
            let free_q = (price.y / (2.0 * device.cost_qq + 1e-300)).clamp(-room, room);
            let free_q = free_q.clamp(device.q_min_mvar.unwrap_or(-1.0), device.q_max_mvar.unwrap_or(1.0));
            let free_q =
                device.cone.map_or(free_q, |cone| free_q.clamp(cone.q_range(p).0, cone.q_range(p).1));
            let q = device.q_per_p.map_or(free_q, |ratio| ratio * p);
            device.cost(range.p_ref, Power { p, q }) - price.dot(&Vec2::new(p, q))
        };
        (0..=2000).map(term).fold(f64::INFINITY, f64::min)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_bound_is_below_the_term_and_touches_it_at_the_estimated_price(
            (device, range) in devices(),
            estimated in [-150.0..150.0, -20.0..20.0].prop_map(Vec2::from),
            mismatch in [-10.0..10.0, -10.0..10.0].prop_map(Vec2::from),
            smoothing in 1e-3..1.0,
        ) {
            let bound = bound(&device, &range, estimated, smoothing);
            prop_assert!(bound.at(mismatch) <= least_by_search(&device, &range, estimated + mismatch) + 1e-9);
            prop_assert!(bound.value >= least_by_search(&device, &range, estimated) - smoothing - 1e-3);
        }
    }
}
