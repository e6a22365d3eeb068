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
mod flow_spread;
mod limits;
mod outlook;
mod taylor;
mod upstream;
mod voltage_range;

pub use downstream::Downstream;
pub use outlook::Outlook;
pub use upstream::Upstream;

use crate::Frozen;
use crate::limit::{DeclaredLimit, Parabola};
use crate::plane::{Mat2, impedance, outer};
use feederwide_model::{Estimate, Leg, Limit, Line};
use flow_spread::SpreadFlow;
use taylor::{FlowModel, TaylorModel};

/// A line's two equations, from its far end to its near end.
struct LineFlow {
    /// The flow into the line at the parent.
    sent: SpreadFlow,
    /// The parent's `v` less this bus's.
    drop: TaylorModel,
    /// The squared current, at the middle of any spread.
    l: TaylorModel,
}

impl LineFlow {
    /// `None` if `v` may not be positive.
    fn new(line: &Line, delivered: &SpreadFlow, v: TaylorModel) -> Option<Self> {
        let (z, per_v, middle) = (impedance(line), v.reciprocal()?, delivered.middle);
        // The spread `w` adds `gradient · w` to `l`, and some more where `v` is not at its middle.
        let gradient = 2.0 * per_v.value * middle.value();
        let l = (delivered.norm_squared() * per_v)
            .widened(delivered.linear_part_of_square() * per_v.max_deviation());
        Some(Self {
            sent: SpreadFlow {
                middle: FlowModel { p: middle.p + l * z.x, q: middle.q + l * z.y },
                spread: delivered.spread.map(|spread| spread.mapped(Mat2::identity() + outer(z, gradient))),
                ..*delivered
            },
            drop: (middle.dot(&(2.0 * z)) + l * z.norm_squared())
                .widened(delivered.half_width(2.0 * z + z.norm_squared() * gradient)),
            l,
        })
    }
}

fn declared(own: &Frozen, kind: Limit) -> Option<DeclaredLimit> {
    let Estimate { v, inflow, declared, .. } = own.estimate;
    let estimated = if kind == Limit::Current { (inflow.p.powi(2) + inflow.q.powi(2)) / v } else { v };
    let multiplier = match kind {
        Limit::Current => own.estimate.current_multiplier,
        _ => kind.sign() * own.estimate.voltage_multiplier,
    };
    Some(DeclaredLimit::new(own, declared, kind, estimated)?.priced(
        own,
        &Leg::BALANCED,
        estimated,
        multiplier,
    ))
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
fn overload(own: &Frozen, delivered: &SpreadFlow, v: TaylorModel) -> Option<TaylorModel> {
    let limit = declared(own, Limit::Current)?;
    let i_max = if delivered.spread.is_some() { limit.bound_for_ranges() } else { limit.bound() };
    Some(delivered.norm_squared().widened(delivered.linear_part_of_square()) - v * (i_max * i_max))
}

/// For each bound on the real power that is `delivered` to the bus, a quantity that is positive if that is out of tolerance.
fn flow_excesses(own: &Frozen, delivered: SpreadFlow) -> impl Iterator<Item = TaylorModel> {
    let flow = delivered.middle.p.widened(delivered.half_width(crate::plane::Vec2::x()));
    let bounds = own.flow_bounds().filter(move |bound| !bound.is_target || delivered.spread.is_none());
    bounds.map(move |bound| {
        flow * bound.kind.sign() + -crate::flow::proved_mw(own.spread, bound, delivered.spread.is_some())
    })
}
