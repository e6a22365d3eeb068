//! The floor under a leg's voltage, which bounds the errors of its current however far the ranges reach.
//!
//! It is a bound on the part of the voltage that lies along the centre of the bus's region. Most floors are conditions, which
//! the votes prove. But a range can be so wide that none is proved, or even that some choice within it has no power flow.
//!
//! Half of the voltage is where a load of constant power collapses it. A floor there is no condition. Below it, a leg is given
//! the errors that it has at the nearest voltage on the floor. They are then bounded and continuous throughout the region, so
//! Brouwer's argument goes through as before, and every other limit and mark is proved. The fixed point is a power flow if it
//! lies above those floors. The bus's [marks](super::Outlook) either show that it does, or take the voltage all the way to 0.

use super::super::bus::Bus;
use super::enclosure::Region;
use super::marks_afterwards;
use crate::frozen::{advised_pu, is_flat};
use crate::limit::DeclaredLimit;
use crate::tuning::{FLOOR_FALLS, FLOOR_FROM_PU, FLOOR_MARGIN_PU, WIDE_FLOOR_SPREADS};
use feederwide_model::padded::phasors;
use feederwide_model::{Complex, Leg, Limit};

/// The floor that is no condition, as a share of the estimated voltage.
const COLLAPSE_SHARE: f64 = 0.5;

#[derive(Clone, Copy, Debug)]
pub enum Floor {
    /// A condition holds the voltage above this, whatever the ranges do.
    Required(f64),
    /// The marks say whether it stays above this.
    Marked(f64),
}

impl Floor {
    pub fn of(bus: &Bus, leg: &Leg) -> Self {
        let is_same = |own: &&Leg| (own.from, own.to) == (leg.from, leg.to);
        let Some(leg) = bus.limited.iter().find(is_same) else { return Self::Required(0.0) };
        if !marks_afterwards(bus) {
            let limit = DeclaredLimit::new(&bus.own, bus.own.estimate.declared, Limit::VoltageLow, 0.0);
            return Self::Required(limit.map_or(0.0, |limit| limit.bound_for_ranges() * leg.nominal));
        }
        let (spread, tactics) = (bus.own.spread, bus.own.tactics);
        let estimated = leg.voltage(bus.own.estimate.voltage.as_slice()).norm();
        let swing = spread.of(leg, Limit::VoltageLow);
        let of_wide = f64::from(swing.linear) + WIDE_FLOOR_SPREADS * spread.voltage_pu;
        let fall = of_wide.min(FLOOR_FALLS * swing.with_allowance(3.0))
            + FLOOR_MARGIN_PU
            + advised_pu(spread, tactics);
        let (floor, lowest) = (estimated - leg.nominal * fall, COLLAPSE_SHARE * estimated);
        // It only bounds the errors of a current, for which a narrow region does as well.
        let is_needed = spread.voltage_pu > FLOOR_FROM_PU && bus.legs.all.iter().any(|own| is_same(&own));
        match is_needed && floor > lowest && !is_flat(spread, tactics) {
            true => Self::Required(floor),
            false => Self::Marked(lowest),
        }
    }

    pub fn level(self) -> f64 {
        let (Self::Required(level) | Self::Marked(level)) = self;
        level
    }
}

/// A floor that the marks must answer for.
#[derive(Clone, Debug)]
pub struct Brink {
    pub leg: Leg,
    /// The direction in which it is measured.
    pub axis: Complex,
    pub level: f64,
}

/// Those of a `bus` whose voltages are proved to stay in this `region`, as far as that reaches below them.
pub fn brinks(bus: &Bus, region: &Region) -> Vec<Brink> {
    let of_leg = |&leg: &Leg| {
        let Floor::Marked(level) = Floor::of(bus, &leg) else { return None };
        let (centre, radii) = (leg.voltage(&phasors(&region.centre)), region.widest());
        let least = centre.norm() - radii[leg.from] - leg.to.map_or(0.0, |to| radii[to]);
        (least < level).then(|| Brink { leg, axis: centre / centre.norm(), level })
    };
    bus.legs.all.iter().filter_map(of_leg).collect()
}
