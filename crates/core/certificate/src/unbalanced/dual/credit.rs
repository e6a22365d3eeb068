//! What one bus's part of the lower bound owes to the room that the optimum keeps for the ranges.
//!
//! A limit's term is `multiplier (|x|² - limit²)`, and a bound's on real power is `toll (P - bound)`. So room only adds a constant
//! to either. Less all such constants, the lower bound holds for the optimum without any room, whichever ranges the commit has.

use super::Multipliers;
use crate::flow::Toll;
use crate::unbalanced::bus::Bus;
use feederwide_model::{FlowBound, Kink, Leg, Limit, Phasors};

/// That of one bus.
#[derive(Clone, Copy, Debug, Default)]
pub struct Credit {
    /// The sum of those constants.
    pub whole: f64,
    /// How much of it goes if each limit needs less room by its own size. Ranges outside a subtree move the limits in it only by
    /// its supply voltage, and so by a small share of that.
    pub per_pu: f64,
}

impl Credit {
    /// That of a vote of which more than the bound rests on the ranges.
    pub const ENDLESS: Self = Self { whole: f64::INFINITY, per_pu: f64::INFINITY };

    fn new(whole: f64, per_pu: f64) -> Self {
        if whole > 0.0 { Self { whole, per_pu } } else { Self::default() }
    }
}

/// With these `multipliers`, and this `current` in its branch.
pub fn credit(bus: &Bus, multipliers: &Multipliers, current: &Phasors) -> Credit {
    let (own, estimate) = (&bus.own, bus.own.estimate);
    if own.spread.is_none() {
        return Credit::default();
    }
    let of = |leg: &Leg, kind, estimated, multiplier: f64| {
        let Kink { at, slope } = own.limit_with_room(leg, kind, estimated)?.tangent(multiplier);
        let roomless = own.site.limit_cost(kind)?.tangent(slope).at.powi(2);
        Some(Credit::new(slope * (roomless - at * at).abs(), 2.0 * slope * roomless))
    };
    let of_voltages = bus.limited.iter().zip(&multipliers.voltage).map(|(leg, &multiplier)| {
        let kind = if multiplier > 0.0 { Limit::VoltageHigh } else { Limit::VoltageLow };
        of(leg, kind, leg.voltage(estimate.voltage.as_slice()).norm() / leg.nominal, multiplier.abs())
    });
    let of_currents = current.iter().zip(&multipliers.current).zip(0..).map(|((own, &multiplier), from)| {
        of(&Leg { from, ..Leg::BALANCED }, Limit::Current, own.norm(), multiplier)
    });
    let add = |sum: Credit, one: Credit| Credit::new(sum.whole + one.whole, sum.per_pu + one.per_pu);
    of_voltages.chain(of_currents).flatten().fold(of_toll(bus), add)
}

/// Without its window, the real power is bounded only by the forecast, and by the rating at the highest voltage. That may be not at all.
fn of_toll(bus: &Bus) -> Credit {
    let Toll { price, rent } = Toll::new(&bus.own, bus.own.estimate.toll);
    if price == 0.0 {
        return Credit::default();
    }
    let farthest = |kind| bus.own.site.limit_cost(kind).map_or(f64::INFINITY, |cost| cost.farthest());
    let nominal: f64 = bus.limited.iter().filter(|leg| leg.to.is_none()).map(|leg| leg.nominal).sum();
    let rated_mw = nominal * farthest(Limit::VoltageHigh) * farthest(Limit::Current);
    let is_priced = |bound: &FlowBound| bound.kind.sign() * price > 0.0;
    let bounds_mw = bus.own.forecast.flow_bounds().filter(is_priced).map(|bound| bound.most_mw);
    Credit::new(price.abs() * bounds_mw.fold(rated_mw, f64::min) - rent, price.abs() * rated_mw)
}
