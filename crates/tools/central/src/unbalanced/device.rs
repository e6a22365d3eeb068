//! A device in the search. Its power is counted in shares of its rating.

use super::bound::{Bound, Edge, Give, Target};
use feederwide_model::{Device, DeviceRange, Power};
use nalgebra::{Matrix2, Vector2};

/// A narrower range than this counts as a point.
const NARROW: f64 = 1e-7;

pub struct Injector {
    pub rating: f64,
    pub bounds: Vec<Bound>,
    pub power: Vector2<f64>,
    pub step: Vector2<f64>,
    /// Projects onto the directions in which it can move.
    freedom: Matrix2<f64>,
    /// The first derivative of its cost at no power.
    slope: Vector2<f64>,
    /// The second.
    curvature: Vector2<f64>,
    /// How far it moves against a force.
    pub compliance: Matrix2<f64>,
}

impl Injector {
    /// Without an energy price, it costs nothing.
    pub fn new(device: &Device, range: DeviceRange, start: Power, energy_price: Option<f64>) -> Self {
        let (rating, most) = (device.s_max_mva, device.most_p());
        let [low, p, high] = [range.p_min, start.p, range.p_max].map(|p| p.clamp(-most, most) / rating);
        let has_room = high - low > NARROW;
        let (least_q, most_q) = device.q_range(if has_room { 0.0 } else { p * rating });
        let has_free_q = device.q_per_p.is_none() && most_q - least_q > NARROW * rating;
        let mut edges = Vec::new();
        let mut freedom = Matrix2::zeros();
        if has_room {
            edges.extend([(low, -1.0), (high, 1.0)].map(|(end, side)| Edge::Wall {
                coordinate: 0,
                end,
                side,
            }));
            let along = Vector2::new(1.0, device.q_per_p.unwrap_or(0.0)).normalize();
            freedom += along * along.transpose();
        }
        if has_free_q {
            let ends = [(least_q / rating, -1.0), (most_q / rating, 1.0)].into_iter();
            let ends = ends.filter(|(end, _)| end.abs() < 1.0 || !has_room);
            edges.extend(ends.map(|(end, side)| Edge::Wall { coordinate: 1, end, side }));
            edges.extend(has_room.then_some(Edge::Circle { radius: 1.0, weight: 1.0 }));
            freedom.m22 = 1.0;
        }
        let (slope, curvature) = energy_price.map_or_else(Default::default, |price| {
            let slope = device.cost_p - price - 2.0 * device.cost_pp * range.p_ref;
            (Vector2::new(slope, 0.0), 2.0 * Vector2::new(device.cost_pp, device.cost_qq))
        });
        Self {
            rating,
            bounds: edges.into_iter().map(|edge| Bound::new(edge, Give::Never)).collect(),
            power: Vector2::new(p, device.q_per_p.map_or(start.q / rating, |ratio| ratio * p)),
            step: Vector2::zeros(),
            freedom,
            slope: slope * rating,
            curvature: curvature * rating * rating,
            compliance: Matrix2::zeros(),
        }
    }

    pub fn setpoint(&self) -> Power {
        Power { p: self.power.x * self.rating, q: self.power.y * self.rating }
    }

    /// The first derivative of its cost.
    pub fn gradient(&self) -> Vector2<f64> {
        self.slope + self.curvature.component_mul(&self.power)
    }

    /// Finds its compliance, if a move by its whole rating met this further `resistance` for each MW.
    pub fn factor(&mut self, resistance: f64) {
        let own = Matrix2::from_diagonal(&self.curvature.add_scalar(resistance * self.rating));
        let hessian = own + self.bounds.iter().map(Bound::hessian).sum::<Matrix2<f64>>();
        self.compliance = match self.freedom == Matrix2::identity() {
            true => hessian.try_inverse().unwrap_or_default(),
            false => self.freedom / self.freedom.dot(&hessian).max(f64::MIN_POSITIVE),
        };
    }

    /// Begins its step with the part that does not depend on the network's prices.
    pub fn begin_step(&mut self, target: Target) {
        let forces: Vector2<f64> = self.bounds.iter().map(|bound| bound.force(target)).sum();
        self.step = -self.compliance * (self.gradient() + forces);
    }
}
