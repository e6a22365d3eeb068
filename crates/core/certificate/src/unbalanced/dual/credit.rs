//! What one bus's part of the lower bound owes to the room that the optimum keeps for the ranges.
//!
//! A limit's term is `multiplier (|x|² - limit²)`, and a bound's on real power is `toll (P - bound)`. So room only adds a constant
//! to either. Less all such constants, the lower bound holds for the optimum without any room, whichever ranges the commit has.

use super::Multipliers;
use crate::flow::Toll;
use crate::unbalanced::bus::Bus;
use feederwide_model::{FlowBound, Kink, Leg, Limit, Phasors};

/// With these `multipliers`, and this `current` in its branch.
pub fn credit(bus: &Bus, multipliers: &Multipliers, current: &Phasors) -> f64 {
    let (own, estimate) = (&bus.own, bus.own.estimate);
    if own.spread.is_none() {
        return 0.0;
    }
    let of = |leg: &Leg, kind, estimated, multiplier: f64| {
        let Kink { at, slope } = own.limit_with_room(leg, kind, estimated)?.tangent(multiplier);
        Some(slope * (own.site.limit_cost(kind)?.tangent(slope).at.powi(2) - at * at).abs())
    };
    let of_voltages = bus.limited.iter().zip(&multipliers.voltage).map(|(leg, &multiplier)| {
        let kind = if multiplier > 0.0 { Limit::VoltageHigh } else { Limit::VoltageLow };
        of(leg, kind, leg.voltage(estimate.voltage.as_slice()).norm() / leg.nominal, multiplier.abs())
    });
    let of_currents = current.iter().zip(&multipliers.current).zip(0..).map(|((own, &multiplier), from)| {
        of(&Leg { from, ..Leg::BALANCED }, Limit::Current, own.norm(), multiplier)
    });
    of_voltages.chain(of_currents).flatten().sum::<f64>() + of_toll(bus)
}

/// Without its window, the real power is bounded only by the forecast, and by the rating at the highest voltage. That may be not at all.
fn of_toll(bus: &Bus) -> f64 {
    let Toll { price, rent } = Toll::new(&bus.own, bus.own.estimate.toll);
    if price == 0.0 {
        return 0.0;
    }
    let farthest = |kind| bus.own.site.limit_cost(kind).map_or(f64::INFINITY, |cost| cost.farthest());
    let nominal: f64 = bus.limited.iter().filter(|leg| leg.to.is_none()).map(|leg| leg.nominal).sum();
    let rated_mw = nominal * farthest(Limit::VoltageHigh) * farthest(Limit::Current);
    let is_priced = |bound: &FlowBound| bound.kind.sign() * price > 0.0;
    let bounds_mw = bus.own.forecast.flow_bounds().filter(is_priced).map(|bound| bound.most_mw);
    (price.abs() * bounds_mw.fold(rated_mw, f64::min) - rent).max(0.0)
}
