//! How far one magnitude can move in the linear circuit, and how much more room the proof needs.
//!
//! [The exact swing](super::swings) is only estimated, and the proof gives a little away. `journal/ranges.md` has the
//! measurements behind these constants.

use super::OperatingPoint;
use feederwide_model::{Leg, Limit, Site, Zonotope};

/// The errors are about this share of the way that a phasor can go...
const SHARE: f64 = 0.03;
/// ...and this much more of it for each pu that the bus's voltages can move, on a balanced and on an unbalanced feeder.
/// A voltage falls faster than the linear circuit says, and rises slower, so the first has one for each of [`Limit::ALL`].
const BALANCED_SHARES_PER_PU: [f64; 3] = [0.7, 2.0, 1.0];
const UNBALANCED_SHARE_PER_PU: f64 = 1.0;
/// There the outward part of the way counts twice, and so do the first so many pu. Declaring more for a wide range would only
/// lower the voltages for which its errors must be bounded.
const DOUBLED_PU: f64 = 0.05;
/// The balanced proof is nearly exact at the expected point. So no more of the way counts than this many times its outward part.
const BALANCED_WAYS: f64 = 2.0;
/// But a voltage is off by this share of the whole way, times the square of how far the voltages can move.
const BEND_PER_PU2: f64 = 2.0;

/// How far a phasor may move.
pub struct Move {
    /// Its magnitude, towards a limit.
    pub outward: f64,
    /// In any direction.
    farthest: f64,
    /// How much further a current may rise, since the same power takes more of it at a lower voltage.
    further: f64,
    kind: Limit,
}

impl Move {
    /// What the proof needs beyond the `exact` swing, where voltages can move by `voltage_pu`.
    pub fn allowance(&self, site: &Site, voltage_pu: f64, exact: f64) -> f64 {
        let of_errors = match site.wiring {
            Some(_) => {
                let ways =
                    (voltage_pu + voltage_pu.min(DOUBLED_PU)) * self.farthest + voltage_pu * self.outward;
                SHARE * self.farthest + UNBALANCED_SHARE_PER_PU * ways
            }
            None => {
                let way = self.farthest.min(BALANCED_WAYS * self.outward);
                (SHARE + BALANCED_SHARES_PER_PU[self.kind as usize] * voltage_pu) * way
            }
        };
        let of_bends =
            if self.kind == Limit::Current { 0.0 } else { BEND_PER_PU2 * voltage_pu.powi(2) * self.farthest };
        let further = (self.further - (exact - self.outward).max(0.0)).max(0.0);
        of_bends.max(of_errors) + further + given_away(site, self.outward, exact)
    }
}

/// The unbalanced proof is linear, so it needs the `linear` swing even where the `exact` one is less.
pub fn given_away(site: &Site, linear: f64, exact: f64) -> f64 {
    if site.wiring.is_some() { (linear - exact).max(0.0) } else { 0.0 }
}

/// For one limited `leg`, and each of [`Limit::ALL`].
pub fn moves(
    leg: &Leg,
    point: &OperatingPoint,
    voltage: [f64; Zonotope::BOX_NUMBERS],
    currents: &Zonotope,
) -> [Move; 3] {
    let voltage @ [up, down, ..] = voltage.map(|extent| extent / leg.nominal);
    let current = point.current[leg.from];
    let [more, less, one_side, other_side] = currents.extents(leg.from, current);
    let (magnitude, aside) = (current.norm(), one_side.max(other_side));
    let greatest = (magnitude + more).max(less - magnitude).hypot(aside);
    let farthest = farthest(&voltage);
    Limit::ALL.map(|kind| match kind {
        Limit::VoltageHigh => Move { kind, outward: up, farthest, further: 0.0 },
        Limit::VoltageLow => Move { kind, outward: down, farthest, further: 0.0 },
        _ => Move {
            kind,
            outward: greatest - magnitude,
            farthest: more.max(less).hypot(aside) + magnitude * farthest,
            further: magnitude * down,
        },
    })
}

/// The distance to the farthest corner of a box.
pub fn farthest(&[ahead, back, left, right]: &[f64; Zonotope::BOX_NUMBERS]) -> f64 {
    (ahead.max(back).powi(2) + left.max(right).powi(2)).sqrt()
}
