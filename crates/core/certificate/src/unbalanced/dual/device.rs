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
        let is_held = limit.is_some_and(|limit| (self.frozen.q - limit).abs() <= SPENT_SHARE * s_max_mva);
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

    /// Where the term plus `multiplier (p² + q²)` is least, within a rectangle that holds all that the device may do.
    fn minimiser(&self, lent: f64, multiplier: f64) -> Power {
        let (slopes, (low, high)) = (self.slopes(lent), self.real_range());
        let [in_p, in_q] = [self.device.cost_pp, self.device.cost_qq].map(|own| own - lent + multiplier);
        if let Some(ratio) = self.device.q_per_p {
            let p = least_on_interval(in_p + ratio * ratio * in_q, slopes.re + ratio * slopes.im, low, high);
            return Power { p, q: ratio * p };
        }
        let (least_q, most_q) = self.device.q_range(low.max(-high).max(0.0));
        Power {
            p: least_on_interval(in_p, slopes.re, low, high),
            q: least_on_interval(in_q, slopes.im, least_q, most_q),
        }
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
