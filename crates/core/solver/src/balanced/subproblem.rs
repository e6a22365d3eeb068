//! One bus's subproblem: its line, devices and limits, between the responses of its neighbours.
//!
//! One stuck bus would fail the whole tree, so there is no joint Newton iteration here, which can cycle. The
//! problem is convex, so the current falls as its multiplier rises, and so does the voltage. That gives three
//! nested searches, each monotone: the current's multiplier, the voltage's, and the devices' price. At a bus far
//! from its limits the outer two end at their first trial. A [toll](crate::toll) adds a fourth, around them all.

use super::line::{Losses, TwoPort};
use super::{Response, Triple};
use crate::device::{self, DeviceProblem};
use crate::limits::LimitPenalties;
use crate::response;
use crate::search::fixed_point;
use crate::toll::Toll;
use feederwide_model::Line;
use nalgebra::{Matrix2, Matrix3, Vector2};
use serde::{Deserialize, Serialize};

/// A solution, and the start of the next search.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Point {
    /// The demand of this bus and all below it.
    pub demand: Triple,
    /// The supply at this bus.
    pub supply: Triple,
    /// The supply at the other end of its line.
    pub parent_supply: Triple,
    /// The sum of its devices' setpoints.
    pub injection: Vector2<f64>,
    /// The line's current, to first order about its rating.
    pub current: f64,
    /// Of the upper voltage limit, less that of the lower.
    pub voltage_multiplier: f64,
    /// Of `|S|² <= i_max² v`.
    pub current_multiplier: f64,
    /// The part of the price here that is a [toll](crate::toll).
    #[serde(skip)]
    pub toll: f64,
}

impl Point {
    /// The magnitudes of the voltage and of the line's current.
    pub fn magnitudes(&self) -> (f64, f64) {
        let voltage = self.supply.z.max(0.25).sqrt();
        (voltage, self.demand.xy().norm() / voltage)
    }

    /// The tangent to `toll` at this point, as a supply.
    pub fn tangent(&self, toll: &Toll) -> Response {
        let slope = Matrix3::from_diagonal(&(toll.slope(self.demand.x) * Triple::x()));
        Response::through(&self.demand, self.toll * Triple::x(), slope)
    }

    /// No flow, and the same supply at both ends of the line.
    pub fn flat(supply: Triple) -> Self {
        Self { supply, parent_supply: supply, ..Self::default() }
    }

    /// Only a neighbour's absurd message can lead to a point that is not.
    pub fn is_sane(&self) -> bool {
        // A trial's multiplier can be vast on a line with a tiny rating. It is the prices that show whether that is absurd.
        let multipliers = 1e-6 * Vector2::new(self.voltage_multiplier, self.current_multiplier);
        let triples = [self.demand, self.supply, self.parent_supply, multipliers.push(self.current)];
        triples.iter().all(|triple| triple.norm() < 1e12) && self.supply.z.abs() < 1e3
    }
}

/// A bus's responses about its solution.
pub struct Expansion {
    /// The demand of the bus and all below it, seen from the parent's end of the line.
    pub demand_at_parent: Response,
    /// The same at this end.
    pub demand: Response,
    /// The supply that arrives over the line.
    pub supply: Response,
    /// How that moves with the price in the parent's supply.
    pub by_price: Triple,
}

#[derive(Clone, Copy)]
pub struct Subproblem<'a> {
    pub line: &'a Line,
    pub losses: Losses,
    pub devices: &'a [DeviceProblem],
    pub penalties: LimitPenalties,
    pub toll: Option<Toll>,
    /// The parent's supply.
    pub above: Response,
    /// The demand of the fixed load and the children.
    pub below: Response,
    /// The scale of the flow.
    pub size: f64,
}

impl Subproblem<'_> {
    /// Only the line's loss is not quadratic. It is expanded about whole solutions and never about the trials of a
    /// search, which on a weak line can lie far beyond voltage collapse.
    pub fn solve(&self, point: &mut Point) {
        const MOST_EXPANSIONS: usize = 8;
        const SMALL_ERROR: f64 = 1e-4;
        for _ in 0..MOST_EXPANSIONS {
            let about = *point;
            self.solve_for_toll(&about, point);
            let moved = (point.demand - about.demand).xy().norm() / self.size
                + (point.supply.z - about.supply.z).abs();
            let drop = Vector2::new(self.line.r_pu, self.line.x_pu).norm() * point.demand.xy().norm();
            if !point.is_sane() || moved * (moved + 10.0 * drop) < SMALL_ERROR {
                break;
            }
        }
    }

    fn solve_for_toll(&self, about: &Point, point: &mut Point) {
        point.toll = 0.0;
        let Some(toll) = &self.toll else { return self.solve_for_current(about, point) };
        toll.settle(point.demand.x, |price| {
            point.toll = price;
            self.solve_for_current(about, point);
            if point.is_sane() { point.demand.x } else { f64::NAN }
        });
    }

    fn solve_for_current(&self, about: &Point, point: &mut Point) {
        let Some(penalty) = &self.penalties.current else {
            // A saved iterate can outlive its line's rating.
            point.current_multiplier = 0.0;
            return self.solve_for_voltage(about, point);
        };
        let multiplier_at = |current| penalty.multiplier(current) / (2.0 * penalty.limit.at);
        point.current = fixed_point(point.current, penalty.limit.width, multiplier_at, |multiplier| {
            point.current_multiplier = multiplier;
            self.solve_for_voltage(about, point);
            if !point.is_sane() {
                return f64::NAN;
            }
            penalty.limit.at
                + (point.demand.xy().norm_squared() - penalty.limit.at.powi(2) * point.supply.z)
                    / (2.0 * penalty.limit.at)
        });
    }

    fn solve_for_voltage(&self, about: &Point, point: &mut Point) {
        let LimitPenalties { high, low, .. } = &self.penalties;
        let line = self.two_port(&Point { current_multiplier: point.current_multiplier, ..*about });
        let mut supplies = line.carry_down(&self.above);
        supplies.0.offset.x += point.toll;
        let multiplier_at = |v| high.multiplier(v) + low.multiplier(v);
        fixed_point(point.supply.z, high.limit.width, multiplier_at, |multiplier| {
            point.voltage_multiplier = multiplier;
            self.solve_for_devices(&supplies, point);
            if point.is_sane() { point.supply.z } else { f64::NAN }
        });
    }

    fn solve_for_devices(&self, (arriving, at_parent): &(Response, Response), point: &mut Point) {
        let rest = self.below + Response::constant(Triple::new(0.0, 0.0, point.voltage_multiplier));
        let network = arriving.loaded_with(&rest);
        let prices =
            response::Response { offset: network.offset.xy(), slope: network.slope.fixed_resize(0.0) };
        let (price, injection) = device::clear_at_one_price(self.devices, &prices, point.injection);
        let own = -injection.push(0.0);
        let supply = price.push(network.at(&own).z);
        let demand = rest.at(&supply) + own;
        *point = Point { demand, supply, parent_supply: at_parent.at(&demand), injection, ..*point };
    }

    /// The responses about `point`, with slopes that allow for prices moving by `spread`.
    pub fn expand(&self, point: &Point, spread: f64) -> Expansion {
        let (price, v) = (point.supply.xy(), point.supply.z);
        let give: Matrix2<f64> = self.devices.iter().map(|problem| problem.slope_over(&price, spread)).sum();
        let mut slope: Matrix3<f64> = -give.fixed_resize(0.0);
        slope.m33 = self.penalties.high.multiplier_slope(v) + self.penalties.low.multiplier_slope(v);
        let own = Response::through(&point.supply, (-point.injection).push(point.voltage_multiplier), slope);
        let (mut two_port, demand) = (self.two_port(point), self.below + own);
        if let Some(penalty) = self.penalties.current {
            let stiffness = penalty.multiplier_slope(point.current) / (2.0 * penalty.limit.at).powi(2);
            two_port.add_rating_penalty(self.line, stiffness, &point.demand, &point.parent_supply);
        }
        if let Some(toll) = &self.toll {
            two_port.add_toll(point.tangent(toll));
        }
        Expansion {
            demand_at_parent: two_port.carry_up(&demand),
            demand,
            supply: two_port.carry_down(&self.above).0,
            by_price: two_port.transfer(&self.above) * Triple::x(),
        }
    }

    /// Iterates can pass through voltage collapse, where losses feed on each other. No answer lies there, so the
    /// line is expanded about the nearest plausible state instead.
    fn two_port(&self, point: &Point) -> TwoPort {
        const MOST_DROP_PU: f64 = 0.6;
        let impedance = Vector2::new(self.line.r_pu, self.line.x_pu).norm();
        let most_flow = (2.0 * self.size).min(MOST_DROP_PU / impedance);
        let demand = point.demand.xy().cap_magnitude(most_flow).push(point.demand.z);
        let supply = point.parent_supply.xy().push(self.plausible_v(point.parent_supply.z));
        TwoPort::new(self.line, self.losses, &demand, &supply, point.current_multiplier)
    }

    fn plausible_v(&self, v: f64) -> f64 {
        let (low, high) = (self.penalties.low.limit, self.penalties.high.limit);
        let least = if low.price.is_finite() { 0.0 } else { 0.7 * low.at };
        v.max(least).min(1.4 * high.at).max(0.25)
    }
}
