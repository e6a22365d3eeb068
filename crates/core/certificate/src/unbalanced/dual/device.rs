//! A device's term of the Lagrangian, and the curvature that it can lend to the currents of its legs.
//!
//! The term is the least of `cost(g) - price·g - lent |g - frozen|²` over all that the device may inject. Up to the
//! curvature that the device has anyway, lending costs nothing: the least is still at its best response to the price.

use crate::tuning::{SPENT_SHARE, UNBALANCED_BISECTIONS};
use feederwide_model::{Complex, Device, DeviceRange, Power};

pub struct DeviceTerm<'a> {
    pub device: &'a Device,
    pub range: DeviceRange,
    pub frozen: Power,
    /// What it earns for real and for reactive power.
    pub price: Complex,
}

impl DeviceTerm<'_> {
    /// The curvature that it can lend for nothing, if it is frozen at its best response. That is its own, and more
    /// where a bound holds it back. A limit on `q` counts only `with_q_limits`, since that spoils some bounds.
    pub fn free_curvature(&self, with_q_limits: bool) -> f64 {
        let Device { cost_p, cost_pp, cost_qq, s_max_mva, .. } = *self.device;
        let Some(ratio) = self.device.q_per_p else {
            let held = if with_q_limits { self.held_by_q_limit() } else { 0.0 };
            return cost_pp.min(cost_qq + held) + self.circle_multiplier(0.0);
        };
        let (Power { p, q }, (low, high)) = (self.frozen, self.real_range());
        let gradient = cost_p + 2.0 * cost_pp * (p - self.range.p_ref) - self.price.re
            + ratio * (2.0 * cost_qq * q - self.price.im);
        let is_held = if gradient > 0.0 { p <= low } else { p >= high };
        let held = if is_held { gradient.abs() / (high - low).max(1e-3 * s_max_mva) } else { 0.0 };
        (cost_pp + cost_qq * ratio * ratio + held) / (1.0 + ratio * ratio)
    }

    /// The curvature in `q` that a limit on it adds, by holding the device back.
    fn held_by_q_limit(&self) -> f64 {
        let Device { cost_qq, s_max_mva, q_min_mvar, q_max_mvar, .. } = *self.device;
        let gradient = 2.0 * cost_qq * self.frozen.q - self.price.im;
        let limit = if gradient > 0.0 { q_min_mvar } else { q_max_mvar };

        let edge = self
            .device
            .cone
            .map(|cone| cone.q_range(self.frozen.p))
            .map(|(least, most)| if gradient > 0.0 { least } else { most });
        let is_held = [limit, edge]
            .into_iter()
            .flatten()
            .any(|limit| (self.frozen.q - limit).abs() <= SPENT_SHARE * s_max_mva);
        let (least, most) = self.device.q_range(0.0);
        if is_held { gradient.abs() / (most - least).max(1e-3 * s_max_mva) } else { 0.0 }
    }

    /// A lower bound on the term. The circle is relaxed with a multiplier, and the rest is minimised exactly.
    pub fn least(&self, lent: f64) -> f64 {
        let multiplier = self.circle_multiplier(lent);
        let at = self.minimiser(lent, multiplier);
        let injection = Complex::from(at);
        self.device.cost(self.range.p_ref, at)
            - (self.price.conj() * injection).re
            - lent * (injection - Complex::from(self.frozen)).norm_sqr()
            + multiplier * (injection.norm_sqr() - self.device.s_max_mva.powi(2))
    }

    /// The values of `p` that its range and circle allow.
    fn real_range(&self) -> (f64, f64) {
        let reach = self.device.s_max_mva / self.device.q_per_p.unwrap_or(0.0).hypot(1.0);
        (self.range.p_min.clamp(-reach, reach), self.range.p_max.clamp(-reach, reach))
    }

    /// The term's slopes in `p` and `q` at the origin.
    fn slopes(&self, lent: f64) -> Complex {
        let own = self.device.cost_p - 2.0 * self.device.cost_pp * self.range.p_ref;
        own - self.price + 2.0 * lent * Complex::from(self.frozen)
    }

    /// Where the term plus `multiplier (p² + q²)` is least, within a rectangle that holds all that the device may do, and any cone.
    fn minimiser(&self, lent: f64, multiplier: f64) -> Power {
        let (slopes, (low, high)) = (self.slopes(lent), self.real_range());
        let [in_p, in_q] = [self.device.cost_pp, self.device.cost_qq].map(|own| own - lent + multiplier);
        if let Some(ratio) = self.device.q_per_p {
            let p = least_on_interval(in_p + ratio * ratio * in_q, slopes.re + ratio * slopes.im, low, high);
            return Power { p, q: ratio * p };
        }
        let (least_q, most_q) = self.device.q_range(low.max(-high).max(0.0));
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
    fn circle_multiplier(&self, lent: f64) -> f64 {
        let s_max = self.device.s_max_mva;
        let is_outside =
            |multiplier| Complex::from(self.minimiser(lent, multiplier)).norm_sqr() > s_max * s_max;
        if self.device.q_per_p.is_some() || !is_outside(0.0) {
            return 0.0;
        }
        let (mut low, mut high) = (0.0, lent + self.slopes(lent).norm() / s_max);
        for _ in 0..UNBALANCED_BISECTIONS {
            let middle = f64::midpoint(low, high);
            *(if is_outside(middle) { &mut low } else { &mut high }) = middle;
        }
        low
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
        #[test]
        fn no_point_within_a_least_power_factor_is_below_the_bound(
            [injecting, absorbing, p_min, width, most_q] in [(); 5].map(|()| prop_oneof![Just(0.0), 0.0..0.7]),
            [cost_pp, cost_qq, lent] in [0.0..5.0, 0.0..5.0, 0.0..5.0],
            [re, im] in [-5.0..5.0, -5.0..5.0],
        ) {
            let (cone, plain) = (Some(Cone { injecting, absorbing }), Device::new(DeviceId(0), DeviceKind::Solar, 1.0));
            let device = &Device { cone, cost_pp, cost_qq, q_max_mvar: Some(most_q), ..plain };
            let range = DeviceRange { p_ref: 0.5, p_min, p_max: (p_min + width).min(1.0) };
            let frozen = Power { p: p_min, q: 0.0 };
            let least = DeviceTerm { device, range, frozen, price: Complex::new(re, im) }.least(lent);
            for (across, up) in (0..=20).flat_map(|across| (0..=20).map(move |up| (f64::from(across), f64::from(up)))) {
                let p = p_min + (range.p_max - p_min) * across / 20.0;
                let (low, high) = device.q_range_at(p);
                let q = low + (high - low) * up / 20.0;
                let term = device.cost(0.5, Power { p, q }) - re * p - im * q - lent * ((p - p_min).powi(2) + q * q);
                prop_assert!(least <= term + 1e-9);
            }
        }
    }
}
