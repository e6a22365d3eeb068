//! A least power factor, which confines an inverter to the cone `-absorbing p <= q <= injecting p`.
//!
//! The cone is convex, and a point with `p >= 0` can be beyond only one of its edges. So if the best answer to a price
//! is beyond an edge when the cone is ignored, the best within it lies on that edge.

use crate::Power;
use serde::{Deserialize, Serialize};

/// The most reactive power for each unit of real power, either way. Both are at least 0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Cone {
    /// That it injects.
    pub injecting: f64,
    /// That it absorbs.
    pub absorbing: f64,
}

impl Cone {
    /// Of the least power factors at which a device injects and absorbs reactive power. One stands for both.
    pub fn of_factors(factors: [Option<f64>; 2]) -> Option<Self> {
        let [injecting, absorbing] = factors.map(|factor| factor.and_then(Self::q_per_p));
        Some(Self { injecting: injecting.or(absorbing)?, absorbing: absorbing.or(injecting)? })
    }

    /// The size of `q / p` at a power factor of either sign.
    pub fn q_per_p(power_factor: f64) -> Option<f64> {
        let factor = power_factor.abs();
        (factor > 0.0 && factor <= 1.0).then(|| (1.0 - factor * factor).sqrt() / factor)
    }

    /// The least and the greatest `q` at the real power `p`.
    pub fn q_range(self, p: f64) -> (f64, f64) {
        (-self.absorbing * p.max(0.0), self.injecting * p.max(0.0))
    }

    /// Those of a range of `q` that it allows at `p`.
    pub(crate) fn narrow(self, (least, most): (f64, f64), p: f64) -> (f64, f64) {
        let (low, high) = self.q_range(p);
        (least.max(low), most.min(high))
    }

    /// The `q / p` of the edge that a point is beyond, if any.
    pub fn edge_before(self, Power { p, q }: Power) -> Option<f64> {
        let (least, most) = self.q_range(p);
        (q > most).then_some(self.injecting).or((q < least).then_some(-self.absorbing))
    }

    /// What to add to a price, so that a device which ignores the cone just keeps to it. `answer` is its best answer to
    /// the price with such an addition.
    ///
    /// This is a multiple, at least 0, of an edge's inward normal. It earns every point of the cone something. So with
    /// it, the least of `cost - price·s` without the cone is a lower bound on the least within it, however inexact it is.
    pub fn price_shift(self, answer: impl Fn(Power) -> Power) -> Power {
        const STEPS: usize = 40;
        let free = answer(Power::default());
        let Some(ratio) = self.edge_before(free) else { return Power::default() };
        let side = free.q.signum();
        let shift = |multiplier: f64| Power { p: multiplier * side * ratio, q: -multiplier * side };
        let is_beyond = |multiplier| {
            let Power { p, q } = answer(shift(multiplier));
            side * (q - ratio * p) > 0.0
        };
        let doubled =
            (0..STEPS).map(|step| 2_f64.powi(step as i32)).find(|&multiplier| !is_beyond(multiplier));
        let (mut low, mut high) = (0.0, doubled.unwrap_or_default());
        for _ in 0..STEPS {
            let middle = f64::midpoint(low, high);
            *(if is_beyond(middle) { &mut low } else { &mut high }) = middle;
        }
        shift(low)
    }
}
