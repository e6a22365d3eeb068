//! A line as a two-port between its parent's bus `i` and its own bus `j`.
//!
//! With `S = (P, Q)` the flow that arrives at `j` and `z = (r, x)`, the branch-flow equations are
//!
//! ```text
//! S_i = S + z l,      v_j = v_i - 2 z·S - |z|² l,      l = |S|² / v_j
//! ```
//!
//! The rating is written `|S|² <= i_max² v_j`, with multiplier `ν`, which keeps it quadratic. The line's share
//! of the Lagrangian is then
//!
//! ```text
//! Ψ(y_j, u_i) = price_i·S + m' (v_i - 2 z·S) + κ l + ν |S|²
//! m' = m - ν i_max²,      κ = r loss_price + z·price_i - |z|² m'
//! ```
//!
//! and `u_j = ∂Ψ/∂y_j`, `y_i = ∂Ψ/∂u_i`. The cone `l v >= |S|²` is tight while `κ > 0`. Where it is negative
//! the relaxation invents losses, which a feeder cannot do. The bus keeps to the physics there, and only the
//! curvature, which would be concave, is left out.
//!
//! The problem is then not convex. An inverter can come to rest at its rating, with a reactive current whose losses lower
//! its voltage a little, where the opposite current would lower it far more. Its multiplier runs away, although the session
//! is feasible. So once prices have run away, or a limit seems out of reach, losses earn nothing: `κ` counts as at least 0.

use super::{Response, Triple};
use crate::response::closed_loop;
use feederwide_model::Line;
use nalgebra::{Matrix2x3, Matrix3, Vector2};

/// The squared current, with its gradient in the arriving flow and in the parent's voltage.
struct Current {
    l: f64,
    by_flow: Vector2<f64>,
    by_v: f64,
    /// The squared voltage at the line's own bus.
    v: f64,
    /// `v - |z|² l`, which falls to 0 at the point of collapse.
    root: f64,
}

impl Current {
    /// Takes the high-voltage root of the branch-flow equations.
    fn new(z: &Vector2<f64>, flow: &Vector2<f64>, v_parent: f64) -> Self {
        const NEAR_COLLAPSE: f64 = 0.2;
        let lossless = (v_parent - 2.0 * z.dot(flow)).max(NEAR_COLLAPSE);
        let discriminant = lossless * lossless - 4.0 * z.norm_squared() * flow.norm_squared();
        let root = discriminant.max(NEAR_COLLAPSE * NEAR_COLLAPSE).sqrt();
        let v = f64::midpoint(lossless, root);
        let l = flow.norm_squared() / v;
        Self { l, by_flow: 2.0 * (flow + z * l) / root, by_v: -l / root, v, root }
    }
}

/// How a line's losses count, besides the power that they take.
#[derive(Clone, Copy)]
pub struct Losses {
    pub price: f64,
    /// Whether `κ` may be negative.
    pub may_earn: bool,
}

/// `Ψ` to second order: `u_j = own(y_j) + cross u_i` and `y_i = parent(u_i) + crossᵀ y_j`.
pub struct TwoPort {
    own: Response,
    parent: Response,
    cross: Matrix3<f64>,
}

impl TwoPort {
    /// Expands the line about `demand` at its own bus and `supply` at the parent's.
    pub fn new(line: &Line, losses: Losses, demand: &Triple, supply: &Triple, nu: f64) -> Self {
        let (z, flow) = (Vector2::new(line.r_pu, line.x_pu), demand.xy());
        let Current { l, by_flow, by_v, v, root } = Current::new(&z, &flow, supply.z);
        let m = demand.z - nu * line.i_max_pu.unwrap_or(0.0).powi(2);
        let kappa = line.r_pu * losses.price + z.dot(&supply.xy()) - z.norm_squared() * m;
        let kappa = if losses.may_earn { kappa } else { kappa.max(0.0) };

        let own = (supply.xy() + kappa * by_flow + 2.0 * (nu * flow - m * z))
            .push(supply.z - 2.0 * z.dot(&flow) - z.norm_squared() * l);
        let parent = (flow + z * l).push(m + kappa * by_v);

        // The Hessian of `l` is `2 |dS - S dv_j / v_j|² / root`, and these are that vector's two derivatives.
        let v_by_own = (-2.0 * z - z.norm_squared() * by_flow).push(0.0);
        let v_by_parent = (1.0 - z.norm_squared() * by_v) * Triple::z();
        let own_part = Matrix2x3::identity() - flow * v_by_own.transpose() / v;
        let parent_part = -flow * v_by_parent.transpose() / v;
        let curvature = 2.0 * kappa.max(0.0) / root;
        let both_ways = |a: Triple, b: Triple| a * b.transpose() + b * a.transpose();
        let own_slope = curvature * own_part.tr_mul(&own_part)
            + Matrix3::from_diagonal(&Triple::new(2.0 * nu, 2.0 * nu, 0.0))
            + both_ways(v_by_own, Triple::z());
        let cross = curvature * own_part.tr_mul(&parent_part)
            + Matrix3::from_diagonal(&Triple::new(1.0, 1.0, v_by_parent.z))
            + by_flow.push(0.0) * z.push(0.0).transpose();
        let parent_slope =
            curvature * parent_part.tr_mul(&parent_part) + both_ways(z.push(0.0), by_v * Triple::z());
        Self {
            own: Response::through(demand, own - cross * supply, own_slope),
            parent: Response::through(supply, parent - cross.tr_mul(demand), parent_slope),
            cross,
        }
    }

    /// Lets `ν` rise by `stiffness` for each unit that `|S|² - i_max² v_j` rises from `demand` and `supply`.
    pub fn add_rating_penalty(&mut self, line: &Line, stiffness: f64, demand: &Triple, supply: &Triple) {
        let most_l = line.i_max_pu.unwrap_or(0.0).powi(2);
        let by_own = 2.0 * (demand.xy() + most_l * Vector2::new(line.r_pu, line.x_pu)).push(0.0);
        let by_parent = -most_l * Triple::z();
        let level = by_own.dot(demand) + by_parent.dot(supply);
        let spring =
            |by: Triple| Response { offset: -stiffness * level * by, slope: stiffness * by * by.transpose() };
        self.own = self.own + spring(by_own);
        self.parent = self.parent + spring(by_parent);
        self.cross += stiffness * by_own * by_parent.transpose();
    }

    /// Adds a `toll` to the supply at this end, as a response to the demand here.
    pub fn add_toll(&mut self, toll: Response) {
        self.own = self.own + toll;
    }

    /// Carries the parent's supply over the line. Returns the supply at this end, then at the parent's,
    /// each as a response to the demand at this end.
    pub fn carry_down(&self, supply: &Response) -> (Response, Response) {
        let loaded = supply.loaded_with(&self.parent);
        let at_parent = Response { offset: loaded.offset, slope: loaded.slope * self.cross.transpose() };
        let carried = Response { offset: self.cross * at_parent.offset, slope: self.cross * at_parent.slope };
        (self.own + carried, at_parent)
    }

    /// How the supply at this end moves with the offset of the parent's `supply`.
    pub fn transfer(&self, supply: &Response) -> Matrix3<f64> {
        self.cross * closed_loop(supply.slope * self.parent.slope)
    }

    /// Carries this end's demand over the line, as a response to the supply at the parent's.
    pub fn carry_up(&self, demand: &Response) -> Response {
        let gain = self.cross.tr_mul(&closed_loop(demand.slope * self.own.slope));
        self.parent
            + Response { offset: gain * demand.at(&self.own.offset), slope: gain * demand.slope * self.cross }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY_LINE: Line = Line { r_pu: 0.1, x_pu: 0.3, i_max_pu: Some(0.9) };
    const LOSSES: Losses = Losses { price: 50.0, may_earn: true };

    /// The supply at the line's own bus and the demand at its parent's.
    fn far_ends(two_port: &TwoPort, demand: &Triple, supply: &Triple) -> [Triple; 2] {
        [
            two_port.own.at(demand) + two_port.cross * supply,
            two_port.parent.at(supply) + two_port.cross.tr_mul(demand),
        ]
    }

    #[test]
    fn values_obey_the_branch_flow_equations() {
        let (demand, supply) = (Triple::new(0.5, 0.1, 7.0), Triple::new(60.0, 3.0, 1.05));
        let [own, parent] =
            far_ends(&TwoPort::new(&HEAVY_LINE, LOSSES, &demand, &supply, 0.0), &demand, &supply);
        let l = parent.xy().norm_squared() / supply.z;
        assert!((parent.xy() - demand.xy() - Vector2::new(0.1, 0.3) * l).norm() < 1e-12);
        assert!((own.z - (supply.z - 2.0 * (0.1 * parent.x + 0.3 * parent.y) + 0.1 * l)).abs() < 1e-12);
    }

    #[test]
    fn slopes_are_exact_on_a_heavily_loaded_line() {
        let (demand, supply) = (Triple::new(0.5, 0.1, 7.0), Triple::new(60.0, 3.0, 1.05));
        let expansion = TwoPort::new(&HEAVY_LINE, LOSSES, &demand, &supply, 4.0);
        for nudge in Matrix3::from_diagonal_element(1e-6).column_iter() {
            for (demand, supply) in [(demand + nudge, supply), (demand, supply + nudge)] {
                let exact =
                    far_ends(&TwoPort::new(&HEAVY_LINE, LOSSES, &demand, &supply, 4.0), &demand, &supply);
                let predicted = far_ends(&expansion, &demand, &supply);
                assert!((exact[0] - predicted[0]).norm() + (exact[1] - predicted[1]).norm() < 1e-9);
            }
        }
    }
}
