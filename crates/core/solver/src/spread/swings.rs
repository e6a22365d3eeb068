//! How far the magnitudes of a fed bus move: as far as the linear circuit says, corrected by the [exact power flows](super::corners).

use super::corners::{Change, Corners};
use super::steps::Steps;
use super::{LegBoxes, OperatingPoint, PLAUSIBLE_SHARE};
use feederwide_model::padded::{self, Vector};
use feederwide_model::{Complex, Leg, Zonotope};

/// No true swing is taken to differ from the linear one by a greater factor.
const GREATEST_FACTOR: f64 = 1.6;
/// A corner says too little of a swing that is over this many times its own.
const MOST_SCALE: f64 = 2.0;

type Extents = [f64; Zonotope::BOX_NUMBERS];

pub(super) struct Swings<'a> {
    pub point: &'a OperatingPoint,
    /// What the linear circuit says of them...
    pub currents: &'a Zonotope,
    pub voltages: &'a LegBoxes,
    /// ...and the same more exactly.
    pub steps: &'a Steps,
    pub corners: &'a Corners,
}

impl Swings<'_> {
    /// Those of a `leg`, towards each of [`Limit::ALL`](feederwide_model::Limit::ALL). A balanced bus knows the extents that
    /// its voltage has by the ranges `of_others`, outside its subtree.
    pub fn of(&self, leg: &Leg, of_others: Option<Extents>) -> [f64; 3] {
        let [up, down] = self.of_voltage(leg).map(|swing| swing / leg.nominal);
        [up, down, self.of_current(leg.from, of_others)]
    }

    /// Up, and down.
    fn of_voltage(&self, leg: &Leg) -> [f64; 2] {
        let voltage = leg.voltage(self.point.voltage.as_slice());
        let of_steps = self.steps.voltages.as_ref().map(|own| own.extents_across(leg, voltage));
        let [ahead, back, ..] = of_steps.unwrap_or(self.voltages[leg.place()]);
        let rises = self.corners.voltages.map(|Change { linear, exact }| {
            let [linear, exact] = [linear, exact].map(|change| leg.voltage(&padded::phasors(&change)));
            [(linear * voltage.conj()).re / voltage.norm(), (voltage + exact).norm() - voltage.norm()]
        });
        [(ahead, 1.0), (back, -1.0)].map(|(extent, sign)| {
            let [linear, exact] = rises[usize::from(sign * rises[1][0] > sign * rises[0][0])];
            let scale = if sign * linear > 0.0 { (extent / linear.abs()).min(MOST_SCALE) } else { 0.0 };
            (extent + scale * sign * (exact - linear))
                .max(extent / GREATEST_FACTOR)
                .min(extent * GREATEST_FACTOR)
        })
    }

    fn of_current(&self, phase: usize, of_others: Option<Extents>) -> f64 {
        let (current, voltage) = (self.point.current[phase], self.point.voltage[phase]);
        let [up, down] = self.of_voltage(&Leg { from: phase, ..Leg::BALANCED });
        let of_others = of_others.or(self.steps.of_others().map(|theirs| theirs.extents(phase, voltage)));
        // The same power takes more current at a lower voltage.
        let at_rise = |change: Complex, rise: f64| {
            (current + change).norm() / (1.0 + rise / voltage.norm()).max(PLAUSIBLE_SHARE)
        };
        let own = |change: Vector| padded::phasors(&change)[phase];
        let misfits = [0, 1].map(|way| {
            let (Change { linear, exact }, moved) =
                (self.corners.currents[way], self.corners.voltages[way].exact);
            (current + own(exact)).norm()
                - at_rise(own(linear), (voltage + own(moved)).norm() - voltage.norm())
        });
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
            let way = usize::from(more_mw < 0.0);
            let moved = (voltage + own(self.corners.voltages[way].exact)).norm() - voltage.norm();
            // Among many boxes, this corner has little in common with that of the power flow.
            let share =
                if moved == 0.0 || of_others.is_none() { 0.0 } else { (rise / moved).clamp(0.0, 1.0) };
            at_rise(change, rise) + share * misfits[way]
        };
        let currents = self.steps.currents.as_ref().unwrap_or(self.currents);
        let corner = |direction: Complex| currents.corner(phase, direction);
        let farthest = |start: Complex| (0..2).fold(corner(start), |change, _| corner(current + change));
        let corners = [current, voltage, -voltage, Complex::I * voltage, -Complex::I * voltage].map(farthest);
        corners.map(at_corner).into_iter().fold(current.norm(), f64::max) - current.norm()
    }
}
