//! The primal half: an enclosure of the exact AC power flow that the frozen setpoints cause.
//!
//! `docs/develop/certificate-limits.md` derives it step by step.
//!
//! For a bus with squared voltage `v`, whose line of impedance `z = (r, x)` delivers `S = (P, Q)` to it:
//!
//! ```text
//! l = |S|² / v        sent = S + z l        parent's v = v + 2 z·S + |z|² l
//! ```
//!
//! Losses are what the source supplies beyond the net loads, so the cost of a tree is
//!
//! ```text
//! Σ buses (device costs + energy_price * solar available - loss_price * net load)
//!     + (energy_price + loss_price) * P at the source + what the limits that give way cost
//! ```

mod downstream;
mod equivalent_load;
mod limits;
mod taylor;
mod upstream;
mod voltage_range;

pub use downstream::Downstream;
pub use upstream::Upstream;

use crate::Frozen;
use crate::limit::{DeclaredLimit, Parabola};
use crate::plane::impedance;
use feederwide_model::{Estimate, Limit, Line};
use taylor::{FlowModel, TaylorModel};

/// A line's two equations, from its far end to its near end.
struct LineFlow {
    /// The flow into the line at the parent.
    sent: FlowModel,
    /// The parent's `v` less this bus's.
    drop: TaylorModel,
    /// The squared current.
    l: TaylorModel,
}

impl LineFlow {
    /// `None` if `v` may not be positive.
    fn new(line: &Line, delivered: &FlowModel, v: TaylorModel) -> Option<Self> {
        let z = impedance(line);
        let l = delivered.norm_squared() * v.reciprocal()?;
        Some(Self {
            sent: FlowModel { p: delivered.p + l * z.x, q: delivered.q + l * z.y },
            drop: delivered.dot(&(2.0 * z)) + l * z.norm_squared(),
            l,
        })
    }
}

fn declared(own: &Frozen, kind: Limit) -> Option<DeclaredLimit> {
    let Estimate { v, inflow, declared, .. } = own.estimate;
    let estimated = if kind == Limit::Current { (inflow.p.powi(2) + inflow.q.powi(2)) / v } else { v };
    DeclaredLimit::new(own, declared, kind, estimated)
}

/// At least what the rating of the bus's line costs at the squared current `l`, if it gives way.
fn rating_charge(own: &Frozen, l: TaylorModel, likely_l: f64) -> Option<TaylorModel> {
    Some(declared(own, Limit::Current)?.charge(likely_l)?.at(l))
}

impl Parabola {
    fn at(&self, x: TaylorModel) -> TaylorModel {
        let offset = x + -self.centre;
        offset * offset * self.curvature + offset * self.slope + self.value
    }
}

/// A quantity that is positive if a rated line's current is out of tolerance.
fn overload(own: &Frozen, delivered: &FlowModel, v: TaylorModel) -> Option<TaylorModel> {
    let i_max = declared(own, Limit::Current)?.bound();
    Some(delivered.norm_squared() - v * (i_max * i_max))
}
