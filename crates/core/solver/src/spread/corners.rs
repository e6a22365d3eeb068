//! What the exact power flow does at the two corners of the ranges: where they draw the most, and where they draw the least.
//!
//! The linear circuit holds each current still as its voltage moves. But devices and loads hold their power, so a voltage rises
//! by less than it says and falls by more, and the losses take a part of an export. The optimum is credited with the room that
//! it must keep, so that has to be the true one.
//!
//! ```text
//! V' = V + δV + (D + δV) (conj(V / V') - 1)          D_j = N_j D_parent - Z_j I_j, the whole drop from the source
//! δP_parent = δP + Re(Jᴴ Z J) - Re(Iᴴ Z I)           J = (I + δI) |V / V'|
//! ```
//!
//! The first is exact if all that causes the drop has voltages which move like the bus's own.

use super::sole::Sole;
use super::{Child, Circuit, LegBoxes, OperatingPoint, PLAUSIBLE_SHARE, SpreadMessage};
use feederwide_model::padded::{self, Vector};
use feederwide_model::{Complex, Leg, Zonotope};

/// Each gains a factor of about the swing. Near collapse they come to no end.
const SWEEPS: usize = 8;
/// No true swing is taken to differ from the linear one by a greater factor.
const GREATEST_FACTOR: f64 = 1.6;
/// A change of current belongs to neither corner if less than this share of it carries real power.
const LEAST_REAL_SHARE: f64 = 0.2;

/// What the ranges beyond some point do there.
#[derive(Clone, Copy, Default)]
pub(super) struct Below {
    /// By how much the real power rises and falls at the corners.
    pub flow_mw: [f64; 2],
    /// How far the voltages at those devices can move, on average.
    pub voltage_pu: f64,
}

impl Below {
    /// It travels as so many.
    pub const NUMBERS: usize = 3;

    /// From [a child's numbers](Corners::for_parent).
    pub fn told(numbers: &[f64]) -> Option<Self> {
        let &[rise, fall, voltage_pu] = numbers.first_chunk()?;
        Some(Self { flow_mw: [rise, fall], voltage_pu: voltage_pu.clamp(0.0, 1.0) })
    }

    /// Of some `parts`, each with its size.
    pub fn together(parts: impl Iterator<Item = (f64, Self)>) -> Self {
        let (mut sum, mut whole) = (Self::default(), f64::MIN_POSITIVE);
        for (size, part) in parts {
            sum.flow_mw = [0, 1].map(|way| sum.flow_mw[way] + part.flow_mw[way].max(0.0));
            sum.voltage_pu += size * part.voltage_pu;
            whole += size;
        }
        Self { voltage_pu: sum.voltage_pu / whole, ..sum }
    }
}

/// One fed bus, with what the linear circuit says of its `currents` and its `voltages`.
pub(super) struct Corners<'a> {
    pub point: &'a OperatingPoint,
    currents: &'a Zonotope,
    voltages: &'a LegBoxes,
    /// The same more exactly.
    sole: Sole,
    below: Below,
    /// `D_j`.
    drop: Vector,
}

impl<'a> Corners<'a> {
    /// For a bus that has heard this from `above`.
    pub fn new(
        above: &SpreadMessage,
        circuit: &Circuit,
        point: &'a OperatingPoint,
        (currents, voltages, sole): (&'a Zonotope, &'a LegBoxes, Sole),
        below: Below,
    ) -> Self {
        let above = above.for_corners(point.parent_voltage.len());
        let above = Vector::from_fn(|at, _| above.get(at).copied().unwrap_or_default());
        let drop = circuit.ratio * above - circuit.impedance * padded::vector(point.current.as_slice());
        Self {
            point,
            currents,
            voltages,
            sole,
            below,
            drop: drop.cap_magnitude(PLAUSIBLE_SHARE * point.voltage.norm()),
        }
    }

    /// How far the magnitudes of a `leg` move towards each of [`Limit::ALL`](feederwide_model::Limit::ALL). A balanced bus knows
    /// the extents that its voltage has by the ranges `of_others`, outside its subtree.
    pub fn swings(&self, leg: &Leg, of_others: Option<[f64; Zonotope::BOX_NUMBERS]>) -> [f64; 3] {
        let [up, down] = self.voltage_swings(leg).map(|swing| swing / leg.nominal);
        [up, down, self.current_swing(leg.from, of_others)]
    }

    /// The same as `below`, where the line begins.
    pub fn for_parent(&self, circuit: &Circuit) -> Vec<f64> {
        let [voltage, current] =
            [&self.point.voltage, &self.point.current].map(|own| padded::vector(own.as_slice()));
        let loss_mw = |current: Vector| current.dot(&(circuit.impedance * current));
        let [rise, fall] = [(0, 1.0), (1, -1.0)].map(|(way, sign)| {
            let arriving_mw = self.below.flow_mw[way];
            let change = self.currents().sum_towards(&(sign * voltage), LEAST_REAL_SHARE);
            let mut moved = current + change * near(1.0, sign * arriving_mw / voltage.dot(&change));
            for (from, own) in self.point.voltage.iter().enumerate().filter(|_| change != Vector::zeros()) {
                let fall = sign * self.voltage_swings(&Leg { from, ..Leg::BALANCED })[1 - way] / own.norm();
                moved.fixed_rows_mut::<2>(2 * from).unscale_mut(1.0 - fall.min(PLAUSIBLE_SHARE));
            }
            near(arriving_mw, arriving_mw + sign * (loss_mw(moved) - loss_mw(current)))
        });
        [
            vec![rise, fall, self.below.voltage_pu],
            self.sole.for_parent(circuit, self.point.parent_voltage.len()),
        ]
        .concat()
    }

    /// The whole drop on the phases of a `child`.
    pub fn for_child(&self, child: &Child) -> Vec<f64> {
        [&(child.selection * self.drop).as_slice()[..2 * child.phases], &self.sole.for_child(child)].concat()
    }

    fn currents(&self) -> &Zonotope {
        self.sole.currents.as_ref().unwrap_or(self.currents)
    }

    /// Up, and down.
    fn voltage_swings(&self, leg: &Leg) -> [f64; 2] {
        let voltage = leg.voltage(self.point.voltage.as_slice());
        let exact = self.sole.voltages.as_ref().map(|own| own.extents_across(leg, voltage));
        let [ahead, back, left, right] = exact.unwrap_or(self.voltages[leg.place()]);
        let magnitude = voltage.norm();
        let drop = leg.voltage(&padded::phasors(&self.drop)) * voltage.conj() / magnitude;
        [ahead, -back].map(|along| {
            // A box does not say which end has which side. If one end is the expected point, the other has all that does not cancel.
            let step = Complex::new(along, (left - right) * along.abs() / (ahead + back));
            let moved = (0..SWEEPS).fold(magnitude + step, |moved, _| {
                let least = PLAUSIBLE_SHARE * magnitude;
                let at = if moved.norm_sqr() > least * least { moved } else { least.into() };
                magnitude - drop + (drop + step) * magnitude / at.conj()
            });
            near(along.abs(), along.signum() * (moved.norm() - magnitude))
        })
    }

    fn current_swing(&self, phase: usize, of_others: Option<[f64; Zonotope::BOX_NUMBERS]>) -> f64 {
        let (current, voltage) = (self.point.current[phase], self.point.voltage[phase]);
        let [up, down] = self.voltage_swings(&Leg { from: phase, ..Leg::BALANCED });
        let is_sole = self.sole.voltages.is_some() && !self.currents().is_zero();
        let of_others = of_others.or(is_sole.then_some([0.0; Zonotope::BOX_NUMBERS]));
        let at_corner = |change: Complex| {
            let [more_mw, mw] = [change, current].map(|own| (own * voltage.conj()).re);
            // Its own export raises the voltage, and the others may lower that meanwhile.
            let rise = match of_others {
                _ if more_mw > 0.0 => -down,
                Some([ahead, back, ..]) if more_mw < 0.0 => (up - ahead).max(0.0) - back,
                Some([_, back, ..]) => -back,
                None if more_mw == 0.0 && mw > 0.0 => -down,
                None => 0.0,
            };
            (current + change).norm() / (1.0 + rise / voltage.norm()).max(PLAUSIBLE_SHARE)
        };
        let corner = |direction: Complex| self.currents().corner(phase, direction);
        let farthest = |start: Complex| (0..2).fold(corner(start), |change, _| corner(current + change));
        let corners = [current, voltage, -voltage, Complex::I * voltage, -Complex::I * voltage].map(farthest);
        corners.map(at_corner).into_iter().fold(current.norm(), f64::max) - current.norm()
    }
}

/// The `exact` swing, as far as that is plausible beside the `linear` one.
fn near(linear: f64, exact: f64) -> f64 {
    if exact.is_finite() { exact.max(linear / GREATEST_FACTOR).min(linear * GREATEST_FACTOR) } else { linear }
}
