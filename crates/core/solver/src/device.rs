//! How devices answer prices: exactly, in closed form up to one scalar equation.
//!
//! A device minimises `cost(p, q) - price·(p, q)` over its range and circle. Where its own quadratic cost is too
//! flat, a proximal term about an anchor makes up the difference, so that even a purely linear device has a unique
//! best response and a finite slope.

use crate::response::{Matrix, Response, Vector, through_loop};
use crate::search::first_crossing;
use feederwide_model::{Cone, Device, DeviceRange, Power};
use nalgebra::{Matrix2, Vector2};

/// A device's problem in one session: minimise `Σ curvature x² - (linear + price)·x` over `x = (p, q)`.
#[derive(Clone, Copy, Debug)]
pub struct DeviceProblem {
    curvature: Vector2<f64>,
    linear: Vector2<f64>,
    p_min: f64,
    p_max: f64,
    q_min: f64,
    q_max: f64,
    s_max: f64,
    q_per_p: Option<f64>,
    cone: Option<Cone>,
}

/// An injection, and its derivative in the prices.
#[derive(Clone, Copy, Debug, Default)]
pub struct BestResponse {
    pub injection: Vector2<f64>,
    pub slope: Matrix2<f64>,
}

impl DeviceProblem {
    pub fn new(device: &Device, range: &DeviceRange, proximal_weight: f64, anchor: &Vector2<f64>) -> Self {
        let (s_max, proximal) = (device.s_max_mva, proximal_curvature(device, proximal_weight));
        let own = Vector2::new(device.cost_pp, device.cost_qq);
        let linear = Vector2::new(2.0 * device.cost_pp * range.p_ref - device.cost_p, 0.0)
            + 2.0 * proximal.component_mul(anchor);
        let reach = device.q_per_p.map_or(s_max, |ratio| s_max / (1.0 + ratio * ratio).sqrt());
        let p_min = range.p_min.max(-reach).min(reach);
        let p_max = range.p_max.min(reach).max(p_min);
        let (q_min, q_max) = (device.q_min_mvar.unwrap_or(f64::MIN), device.q_max_mvar.unwrap_or(f64::MAX));
        Self {
            curvature: own + proximal,
            linear,
            p_min,
            p_max,
            q_min,
            q_max,
            s_max,
            q_per_p: device.q_per_p,
            cone: device.cone,
        }
    }

    /// Whether `injection` is within the device's range and circle, up to rounding.
    fn allows(&self, injection: &Vector2<f64>) -> bool {
        (self.p_min..=self.p_max).contains(&injection.x)
            && injection.norm() <= self.s_max * (1.0 + 1e-6) + 1e-12
    }

    /// The gradient of its cost, proximal term included.
    pub fn marginal_cost(&self, injection: &Vector2<f64>) -> Vector2<f64> {
        2.0 * self.curvature.component_mul(injection) - self.linear
    }

    pub fn best_response(&self, price: &Vector2<f64>) -> BestResponse {
        let half_linear = (self.linear + price) / 2.0;
        match self.q_per_p {
            Some(ratio) => self.best_along(Vector2::new(1.0, ratio), &half_linear),
            None => self.best_within_cone(&half_linear),
        }
    }

    /// The injection that best answers `price`.
    pub fn setpoint(&self, price: &Vector2<f64>) -> Power {
        let injection = self.best_response(price).injection;
        assert!(self.allows(&injection), "a setpoint is in range, whatever the neighbours sent");
        Power { p: injection.x, q: injection.y }
    }

    fn best_along(&self, ray: Vector2<f64>, half_linear: &Vector2<f64>) -> BestResponse {
        let curvature = self.curvature_along(&ray);
        let free = half_linear.dot(&ray) / curvature;
        let p = free.clamp(self.p_min, self.p_max);
        let slope = if p == free { ray * ray.transpose() / (2.0 * curvature) } else { Matrix2::zeros() };
        BestResponse { injection: p * ray, slope }
    }

    fn best_within_cone(&self, half_linear: &Vector2<f64>) -> BestResponse {
        let free = self.best_within_q_limits(half_linear);
        let edge =
            self.cone.and_then(|cone| cone.edge_before(Power { p: free.injection.x, q: free.injection.y }));
        let Some(ratio) = edge else { return free };
        let most_q = if free.injection.y > 0.0 { self.q_max } else { -self.q_min };
        let reach = (self.s_max / ratio.hypot(1.0)).min((most_q / ratio.abs()).next_down());
        Self { p_max: self.p_max.min(reach).max(self.p_min), ..*self }
            .best_along(Vector2::new(1.0, ratio), half_linear)
    }

    /// The problem is convex, so a limit that the best answer without it exceeds holds with equality.
    fn best_within_q_limits(&self, half_linear: &Vector2<f64>) -> BestResponse {
        let unlimited = self.best_in_circle(half_linear);
        let q = unlimited.injection.y.min(self.q_max).max(self.q_min);
        if q == unlimited.injection.y {
            return unlimited;
        }
        let (free, room) = (half_linear.x / self.curvature.x, self.room_beside(q));
        let p = free.clamp(-room, room).clamp(self.p_min, self.p_max);
        let p_slope = if p == free { 0.5 / self.curvature.x } else { 0.0 };
        BestResponse { injection: Vector2::new(p, q), slope: Matrix2::new(p_slope, 0.0, 0.0, 0.0) }
    }

    fn best_in_circle(&self, half_linear: &Vector2<f64>) -> BestResponse {
        let in_circle = self.best_without_range(half_linear);
        let p = in_circle.injection.x.clamp(self.p_min, self.p_max);
        if p == in_circle.injection.x {
            return in_circle;
        }
        let room = self.room_beside(p);
        let free = half_linear.y / self.curvature.y;
        let q_slope = if free.abs() < room { 0.5 / self.curvature.y } else { 0.0 };
        BestResponse {
            injection: Vector2::new(p, free.clamp(-room, room)),
            slope: Matrix2::new(0.0, 0.0, 0.0, q_slope),
        }
    }

    /// `x = half_linear / (curvature + e)`, with `e >= 0` the circle's multiplier. As in a trust-region step,
    /// `1 / |x(e)|` is concave and nearly linear, so Newton's method rises to the root in a few steps.
    fn best_without_range(&self, half_linear: &Vector2<f64>) -> BestResponse {
        if self.s_max == 0.0 {
            return BestResponse::default();
        }
        let mut multiplier = (half_linear.abs() / self.s_max - self.curvature).max().max(0.0);
        let mut steps = 0;
        loop {
            steps += 1;
            let compliance = self.curvature.map(|curvature| 1.0 / (curvature + multiplier));
            let injection = half_linear.component_mul(&compliance);
            let (length, give) = (injection.norm(), injection.component_mul(&compliance));
            let free_slope = Matrix2::from_diagonal(&compliance) / 2.0;
            let excess = length / self.s_max - 1.0;
            if excess > 1e-9 && steps < 20 {
                multiplier += excess * length * length / injection.dot(&give);
            } else if multiplier > 0.0 {
                let slope = free_slope - give * give.transpose() / (2.0 * injection.dot(&give));
                return BestResponse { injection: injection * (self.s_max / length), slope };
            } else {
                return BestResponse { injection, slope: free_slope };
            }
        }
    }

    /// The slope of the answer, plus what a bound hides: about what the device would do if the price moved by
    /// `spread`. That is half its secant to the far end of its span, faded where the bound is held by more than `spread`.
    pub fn slope_over(&self, price: &Vector2<f64>, spread: f64) -> Matrix2<f64> {
        let BestResponse { injection, slope } = self.best_response(price);
        let held_by = self.linear + price - 2.0 * self.curvature.component_mul(&injection);
        let hidden_along = |ray: Vector2<f64>, span: f64| {
            let held_by = held_by.dot(&ray).abs();
            if held_by <= 1e-8 * spread {
                return Matrix2::zeros();
            }
            let secant = span / (2.0 * (self.curvature_along(&ray) * span + held_by) + spread);
            0.5 * secant * spread / (spread + held_by) * ray * ray.transpose()
        };
        let (p_span, room) = (self.p_max - self.p_min, self.room_beside(injection.x));
        let is_inside = |low: f64, at: f64, high: f64| low < at && at < high;
        slope
            + match self.q_per_p {
                Some(ratio) => hidden_along(Vector2::new(1.0, ratio), p_span),
                None if is_inside(self.p_min, injection.x, self.p_max)
                    && is_inside(self.q_min, injection.y, self.q_max) =>
                {
                    hidden_along(injection / self.s_max, self.s_max)
                }
                None => {
                    hidden_along(Vector2::x(), p_span)
                        + hidden_along(Vector2::y(), self.q_max.min(room) - self.q_min.max(-room))
                }
            }
    }

    fn curvature_along(&self, ray: &Vector2<f64>) -> f64 {
        self.curvature.dot(&ray.component_mul(ray))
    }

    /// What the circle leaves for one of `p` and `q`, given the `other`.
    fn room_beside(&self, other: f64) -> f64 {
        (self.s_max * self.s_max - other * other).max(0.0).sqrt()
    }
}

/// What has to be added to a device's own curvatures in `p` and `q`, so that a change of price of less than
/// `proximal_weight` cannot move it by its whole rating.
pub fn proximal_curvature(device: &Device, proximal_weight: f64) -> Vector2<f64> {
    let least = proximal_weight / (2.0 * device.s_max_mva.max(1e-9));
    Vector2::new(device.cost_pp, device.cost_qq).map(|own| (least - own).max(0.0))
}

/// The sum of all the answers to `price`.
pub fn total_best_response(devices: &[DeviceProblem], price: &Vector2<f64>) -> BestResponse {
    devices.iter().map(|problem| problem.best_response(price)).fold(BestResponse::default(), |sum, answer| {
        BestResponse { injection: sum.injection + answer.injection, slope: sum.slope + answer.slope }
    })
}

/// Finds the supply at which some devices and a `network` agree, and their demand there.
///
/// Newton's method on the dual, which is concave in the prices, from a `guess` of that demand. A step that
/// overshoots is cut back to the dual's maximum along it, so the kinks of the answers cannot make it cycle.
/// The last call of `demand_at` is for the answer.
pub fn clear<const D: usize>(
    network: &Response<D>,
    mut guess: Vector<D>,
    mut demand_at: impl FnMut(&Vector<D>) -> Vector<D>,
    slope_at: impl Fn(&Vector<D>) -> Matrix<D>,
    is_negligible: impl Fn(&Vector<D>) -> bool,
) -> (Vector<D>, Vector<D>) {
    const MOST_STEPS: usize = 20;
    let mut supply = network.at(&guess);
    let mut demand = demand_at(&supply);
    for _ in 0..MOST_STEPS {
        let excess = demand - guess;
        if is_negligible(&excess) {
            break;
        }
        let step = through_loop(&slope_at(&supply), &network.slope, excess);
        let supply_step = network.slope * step;
        let share = first_crossing(excess.dot(&supply_step), |share| {
            demand = demand_at(&(supply + share * supply_step));
            (demand - guess - share * step).dot(&supply_step)
        });
        guess += share * step;
        supply += share * supply_step;
    }
    (supply, demand)
}

/// A flow that is too small to matter to these devices.
pub fn precision(devices: &[DeviceProblem]) -> f64 {
    1e-6 * devices.iter().map(|problem| problem.s_max).sum::<f64>()
}

/// [`clear`] for devices that all have one price: finds that price and their injection, from a `guess` of the injection.
pub fn clear_at_one_price(
    devices: &[DeviceProblem],
    network: &Response<2>,
    guess: Vector2<f64>,
) -> (Vector2<f64>, Vector2<f64>) {
    let (answer, precision) = (|price: &_| total_best_response(devices, price), precision(devices));
    let is_negligible = |excess: &Vector2<f64>| excess.abs().sum() <= precision;
    let (price, demand) =
        clear(network, -guess, |price| -answer(price).injection, |price| -answer(price).slope, is_negligible);
    (price, -demand)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{DeviceId, DeviceKind};
    use proptest::prelude::*;

    prop_compose! {
        fn any_device()(
            s_max_mva in 1e-3..10.0,
            q_per_p in prop::option::of(-0.5..0.5),
            q_limits in (prop::option::of(-1.0..=0.0), prop::option::of(0.0..=1.0)),
            cost_p in -200.0..200.0,
            wear in prop::sample::select(vec![0.0, 1.0, 80.0]),
            ends in (-1.2..0.5, 0.0..1.5),
            cone in prop::option::of((0.0..1.0, 0.0..1.0)),
        ) -> DeviceProblem {
            let (cost_pp, cost_qq) = (wear / s_max_mva, wear / 30.0 / s_max_mva);
            let device = Device { q_per_p, cost_p, cost_pp, cost_qq, ..Device::new(DeviceId(0), DeviceKind::Battery, s_max_mva) };
            let [q_min_mvar, q_max_mvar] = [q_limits.0, q_limits.1].map(|share| share.map(|share: f64| share * s_max_mva));
            let cone = cone.filter(|_| ends.0 >= 0.0).map(|(injecting, absorbing)| Cone { injecting, absorbing });
            let device = Device { q_min_mvar, q_max_mvar, cone, ..device };
            let range = DeviceRange { p_ref: 0.0, p_min: ends.0 * s_max_mva, p_max: (ends.0 + ends.1) * s_max_mva };
            DeviceProblem::new(&device, &range, 0.1, &Vector2::zeros())
        }
    }

    fn any_price() -> impl Strategy<Value = Vector2<f64>> {
        (-300.0..300.0, -50.0..50.0).prop_map(|(p, q)| Vector2::new(p, q))
    }

    proptest! {
        #[test]
        fn no_allowed_injection_beats_the_answer(problem in any_device(), price in any_price(), other in any_price()) {
            let net_cost = |x: Vector2<f64>| problem.curvature_along(&x) - (problem.linear + price).dot(&x);
            let (answer, rival) = (problem.best_response(&price).injection, problem.best_response(&other).injection);
            prop_assert!(problem.allows(&answer) && answer.norm() <= problem.s_max + 1e-12);
            prop_assert!(problem.q_per_p.is_some() || (problem.q_min..=problem.q_max).contains(&answer.y));
            let (least, most) = problem.cone.map_or((f64::MIN, f64::MAX), |cone| cone.q_range(answer.x));
            prop_assert!(problem.q_per_p.is_some() || (least..=most).contains(&answer.y));
            for share in [1.0, 0.01] {
                prop_assert!(net_cost(answer) <= net_cost(answer.lerp(&rival, share)) + 1e-6 * problem.s_max);
            }
        }

        #[test]
        fn clearing_finds_the_price_that_the_network_charges(
            devices in prop::collection::vec(any_device(), 1..6),
            idle_price in any_price(),
            stiffness in 0.0..50.0,
        ) {
            let stiffness = Matrix2::new(stiffness, stiffness / 2.0, stiffness / 2.0, stiffness);
            let (price, injection) = clear_at_one_price(&devices, &Response { offset: idle_price, slope: stiffness }, Vector2::zeros());
            prop_assert!((idle_price - stiffness * injection - price).norm() < 1e-2);
        }
    }
}
