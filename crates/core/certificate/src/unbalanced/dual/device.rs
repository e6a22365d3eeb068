//! A device's term of the Lagrangian, as a convex quadratic function of its injection.
//!
//! The term is `cost(g) - price·g`. The device lies within its circle, and within some *slabs* `low <= n·g <= high`. So any
//! multiples of `|g|² - s_max²` and of `(n·g - low) (n·g - high)` may be added, and `g` may then be left free. They are chosen
//! to keep the least value at the device's best response. A bound that holds it back there thus makes it stiffer.

use crate::tuning::{LEAST_SLAB_SHARE, UNBALANCED_BISECTIONS};
use feederwide_model::{Complex, Device, DeviceRange, Power};
use nalgebra::{Matrix2, Vector2};

pub struct DeviceTerm<'a> {
    pub device: &'a Device,
    pub range: DeviceRange,
    /// What it earns for real and for reactive power.
    pub price: Complex,
}

/// The function `least + (g - best)ᵀ softness⁻¹ (g - best)` of an injection `g`. For several devices, the least sum at a
/// given total injection is the sum of theirs, field by field.
#[derive(Clone, Copy, Debug, Default, derive_more::AddAssign)]
pub struct Bowl {
    pub least: f64,
    pub best: Vector2<f64>,
    pub softness: Matrix2<f64>,
}

/// `low <= normal·g <= high`.
#[derive(Clone, Copy)]
struct Slab {
    normal: Vector2<f64>,
    low: f64,
    high: f64,
}

/// `value + slope·d + dᵀ curvature d`, where `d = g - about`.
#[derive(Clone, Copy)]
struct Quadratic {
    about: Vector2<f64>,
    value: f64,
    slope: Vector2<f64>,
    curvature: Matrix2<f64>,
}

impl Quadratic {
    /// Adds `weight (n·g - low) (n·g - high)`.
    fn add(&mut self, Slab { normal, low, high }: Slab, weight: f64) {
        let [from_low, from_high] = [low, high].map(|end| normal.dot(&self.about) - end);
        self.value += weight * from_low * from_high;
        self.slope += weight * (from_low + from_high) * normal;
        self.curvature += weight * normal * normal.transpose();
    }

    /// Adds a slab so that one end has the slope `multiplier`. The other end is moved out to the `least_width`.
    fn hold(&mut self, slab: Slab, multiplier: f64, least_width: f64) {
        let width = least_width.max(slab.high - slab.low);
        let low = if multiplier > 0.0 { slab.high - width } else { slab.low };
        self.add(Slab { low, high: low + width, ..slab }, multiplier.abs() / width);
    }

    /// Adds a slab so that it takes a change of `price` to move across it.
    fn stiffen(&mut self, slab: Slab, price: f64, least_width: f64) {
        let own = slab.normal.dot(&(self.curvature * slab.normal));
        self.add(slab, (price / (2.0 * least_width.max(slab.high - slab.low)) - own).max(0.0));
    }

    fn bowl(&self) -> Option<Bowl> {
        let softness = self.curvature.cholesky()?.inverse();
        let step = -softness * self.slope / 2.0;
        Some(Bowl { least: self.value + self.slope.dot(&step) / 2.0, best: self.about + step, softness })
    }
}

impl DeviceTerm<'_> {
    /// A function that is nowhere above the term, for all that the device may inject. It takes a change of price of at
    /// least `smoothing` to move its least point across the device's range.
    pub fn bowl(&self, smoothing: f64) -> Option<Bowl> {
        let (multiplier, slabs) = (self.circle_multiplier(), self.slabs());
        let (at, least_width) = (self.minimiser(multiplier), LEAST_SLAB_SHARE * self.device.s_max_mva);
        let (about, slopes) = (Vector2::new(at.p, at.q), self.slopes());
        let curvature = Vector2::new(self.device.cost_pp, self.device.cost_qq).add_scalar(multiplier);
        let free = Quadratic {
            about,
            value: self.device.cost(self.range.p_ref, at) - (self.price.conj() * Complex::from(at)).re
                + multiplier * (about.norm_squared() - self.device.s_max_mva.powi(2)),
            slope: Vector2::new(slopes.re, slopes.im) + 2.0 * curvature.component_mul(&about),
            curvature: Matrix2::from_diagonal(&curvature),
        };
        let held_by = |pair: [Slab; 2]| {
            let multipliers =
                Matrix2::from_columns(&pair.map(|slab| slab.normal)).try_inverse()? * -free.slope;
            let mut held = free;
            pair.iter().zip(&multipliers).for_each(|(slab, own)| held.hold(*slab, *own, least_width));
            slabs.iter().for_each(|slab| held.stiffen(*slab, smoothing, least_width));
            held.bowl()
        };
        let pairs = (1..slabs.len()).flat_map(|other| (0..other).map(move |one| [one, other]));
        pairs.filter_map(|pair| held_by(pair.map(|at| slabs[at]))).max_by(|a, b| a.least.total_cmp(&b.least))
    }

    /// Those of its real power, and of its reactive power or its power factor.
    fn slabs(&self) -> Vec<Slab> {
        let (low, high) = self.real_range();
        let (least_q, most_q) = self.reactive_range();
        let across = |ratio: f64| Vector2::new(-ratio, 1.0).normalize();
        let mut slabs = vec![Slab { normal: Vector2::x(), low, high }];
        if let Some(ratio) = self.device.q_per_p {
            slabs.push(Slab { normal: across(ratio), low: 0.0, high: 0.0 });
            return slabs;
        }
        slabs.push(Slab { normal: Vector2::y(), low: least_q, high: most_q });
        if let Some(cone) = self.device.cone {
            slabs.push(Slab { normal: across(cone.injecting), low: -self.device.s_max_mva, high: 0.0 });
            slabs.push(Slab { normal: across(-cone.absorbing), low: 0.0, high: self.device.s_max_mva });
        }
        slabs
    }

    /// The values of `q` that its limits and circle allow at any `p`.
    fn reactive_range(&self) -> (f64, f64) {
        let (low, high) = self.real_range();
        self.device.q_range(low.max(-high).max(0.0))
    }

    /// The values of `p` that its range and circle allow.
    fn real_range(&self) -> (f64, f64) {
        let reach = self.device.s_max_mva / self.device.q_per_p.unwrap_or(0.0).hypot(1.0);
        (self.range.p_min.clamp(-reach, reach), self.range.p_max.clamp(-reach, reach))
    }

    /// The term's slopes in `p` and `q` at the origin.
    fn slopes(&self) -> Complex {
        let own = self.device.cost_p - 2.0 * self.device.cost_pp * self.range.p_ref;
        own - self.price
    }

    /// Where the term plus `multiplier (p² + q²)` is least, within a rectangle that holds all that the device may do, and any cone.
    fn minimiser(&self, multiplier: f64) -> Power {
        let (slopes, (low, high)) = (self.slopes(), self.real_range());
        let [in_p, in_q] = [self.device.cost_pp, self.device.cost_qq].map(|own| own + multiplier);
        if let Some(ratio) = self.device.q_per_p {
            let p = least_on_interval(in_p + ratio * ratio * in_q, slopes.re + ratio * slopes.im, low, high);
            return Power { p, q: ratio * p };
        }
        let (least_q, most_q) = self.reactive_range();
        let q = least_on_interval(in_q, slopes.im, least_q, most_q);
        let Some(cone) = self.device.cone else {
            return Power { p: least_on_interval(in_p, slopes.re, low, high), q };
        };
        // For each `p`, the best `q` is on an edge of the cone, at a limit, or where it would be without the cone.
        let on_edges = [(-cone.absorbing, least_q), (cone.injecting, most_q)].map(|(ratio, limit)| {
            let last = if ratio == 0.0 { high } else { high.min(limit / ratio) };
            let p = least_on_interval(in_p + ratio * ratio * in_q, slopes.re + ratio * slopes.im, low, last);
            (low <= last).then_some(Power { p, q: ratio * p })
        });
        let level = [least_q, q, most_q].map(|q| {
            let first = low.max(q.abs() / if q < 0.0 { cone.absorbing } else { cone.injecting });
            (first <= high).then(|| Power { p: least_on_interval(in_p, slopes.re, first, high), q })
        });
        let term = |at: &Power| (in_p * at.p + slopes.re) * at.p + (in_q * at.q + slopes.im) * at.q;
        let best = on_edges.into_iter().chain(level).flatten().min_by(|a, b| term(a).total_cmp(&term(b)));
        best.unwrap_or(Power { p: least_on_interval(in_p, slopes.re, low, high), q })
    }

    /// About the least multiplier that keeps the minimiser within the circle.
    fn circle_multiplier(&self) -> f64 {
        let s_max = self.device.s_max_mva;
        let is_outside = |multiplier| Complex::from(self.minimiser(multiplier)).norm_sqr() > s_max * s_max;
        if self.device.q_per_p.is_some() || !is_outside(0.0) {
            return 0.0;
        }
        let (mut low, mut high) = (0.0, self.slopes().norm() / s_max);
        for _ in 0..UNBALANCED_BISECTIONS {
            let middle = f64::midpoint(low, high);
            *(if is_outside(middle) { &mut low } else { &mut high }) = middle;
        }
        high
    }
}

/// Where `square x² + linear x` is least between `low` and `high`.
fn least_on_interval(square: f64, linear: f64, low: f64, high: f64) -> f64 {
    match square > 0.0 {
        true => (-linear / (2.0 * square)).max(low).min(high),
        false if square * (low + high) + linear > 0.0 => low,
        false => high,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Cone, DeviceId, DeviceKind};
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn the_bowl_is_below_the_term_wherever_the_device_may_be_and_nearly_touches_it(
            [injecting, absorbing, p_min, width, most_q] in [(); 5].map(|()| prop_oneof![Just(0.0), 0.0..0.7]),
            [cost_pp, cost_qq] in [(); 2].map(|()| prop_oneof![Just(0.0), 0.0..5.0]),
            [re, im] in [-9.0..9.0, -9.0..9.0],
            kind in 0..4,
        ) {
            const SMOOTHING: f64 = 0.1;
            let plain = Device { cost_pp, cost_qq, ..Device::new(DeviceId(0), DeviceKind::Solar, 1.0) };
            let device = &match kind {
                0 => Device { cone: Some(Cone { injecting, absorbing }), q_max_mvar: Some(most_q), ..plain },
                1 => Device { q_per_p: Some(injecting - absorbing), ..plain },
                2 => Device { q_max_mvar: Some(most_q), ..plain },
                _ => plain,
            };
            let range = DeviceRange { p_ref: 0.5, p_min, p_max: (p_min + width).min(1.0) };
            let own = DeviceTerm { device, range, price: Complex::new(re, im) };
            let (bowl, mut least) = (own.bowl(SMOOTHING).unwrap(), f64::INFINITY);
            for (across, up) in (0..=40).flat_map(|across| (0..=40).map(move |up| (f64::from(across), f64::from(up)))) {
                let p = p_min + (own.real_range().1 - p_min) * across / 40.0;
                let (low, high) = device.q_per_p.map_or(device.q_range_at(p), |ratio| (ratio * p, ratio * p));
                let q = low + (high - low) * up / 40.0;
                let (term, offset) = (device.cost(0.5, Power { p, q }) - re * p - im * q, Vector2::new(p, q) - bowl.best);
                prop_assert!(bowl.least + offset.dot(&(bowl.softness.try_inverse().unwrap() * offset)) <= term + 1e-9);
                least = least.min(term);
            }
            prop_assert!(least - bowl.least < SMOOTHING, "{least} {bowl:?}");
        }
    }
}
