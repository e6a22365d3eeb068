//! How far the magnitudes of a fed bus move: as far as the linear circuit says, corrected by the [exact power flows](super::corners).

use super::corners::{Change, Corners};
use super::steps::Steps;
use super::{LegBoxes, OperatingPoint, PLAUSIBLE_SHARE};
use feederwide_model::padded::{self, Vector};
use feederwide_model::{Complex, FlowBound, Leg, Limit, MOST_PHASES, Window, Zonotope};

/// No true swing is taken to differ from the linear one by a greater factor.
const GREATEST_FACTOR: f64 = 1.6;
/// A corner says too little of a swing that is over this many times its own.
const MOST_SCALE: f64 = 2.0;

/// A rating needs a window if the ranges can move its flow one way by more than this share of it.
const REVERSING_SHARE: f64 = 0.8;
/// A vote proves that its flow is within so many of the rating's tolerances from the window.
const WINDOW_TOLERANCES: f64 = 2.0;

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
        let magnitude = voltage.norm();
        let rises = self.corners.voltages.map(|Change { linear, exact }| {
            let [linear, exact] = [linear, exact].map(|change| leg.voltage(&padded::phasors(&change)));
            [(linear * voltage.conj()).re / magnitude, (voltage + exact).norm() - magnitude]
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
        let corner = |direction: Complex| self.current_corner(phase, direction);
        let farthest = |start: Complex| (0..2).fold(corner(start), |change, _| corner(current + change));
        let corners = [current, voltage, -voltage, Complex::I * voltage, -Complex::I * voltage].map(farthest);
        let magnitudes = corners.map(self.current_at(phase, of_others)).map(Reached::magnitude);
        let expected = current.norm();
        magnitudes.into_iter().fold(expected, f64::max) - expected
    }

    /// The window of a line with this `rating`, if it needs one and some flow lies in it.
    pub fn window(&self, rating: f64, of_others: Option<Extents>) -> Option<Window> {
        let OperatingPoint { voltage, current, .. } = self.point;
        let phases = || 0..voltage.len();
        let way = |phase: usize, kind: Limit| kind.sign() * voltage[phase] / voltage[phase].norm();
        let extent =
            |phase, kind| (self.current_corner(phase, way(phase, kind)) * way(phase, kind).conj()).re;
        let least_extent = |kind| phases().map(|phase| extent(phase, kind)).fold(f64::INFINITY, f64::min);
        let [kind, other] = match least_extent(Limit::Import) > least_extent(Limit::Export) {
            true => [Limit::Import, Limit::Export],
            false => [Limit::Export, Limit::Import],
        };
        if least_extent(kind) <= REVERSING_SHARE * rating {
            return None;
        }
        let reached = |phase: usize, kind| {
            let corner = |across| self.current_corner(phase, way(phase, kind) * Complex::new(1.0, across));
            [0.0, 1.0, -1.0].map(corner).map(self.current_at(phase, of_others))
        };
        let overshoot = |kind| {
            let each = |phase| reached(phase, kind).map(|at| at.overshoot(rating, way(phase, kind)));
            phases().flat_map(each).try_fold(f64::NEG_INFINITY, |most, own| Some(own?.max(most)))
        };
        let (overshoot, tolerance) =
            (overshoot(kind).zip(overshoot(other))?, Limit::Current.tolerance() * rating);
        let mw_per_pu: f64 = voltage.iter().map(|own| own.norm()).sum();
        let bound = FlowBound {
            kind,
            most_mw: kind.sign() * self.point.flow_mw() - overshoot.0 * mw_per_pu,
            tolerance_mw: WINDOW_TOLERANCES * tolerance * mw_per_pu,
            is_target: true,
        };
        let mut other_way = [0.0; MOST_PHASES];
        for phase in phases() {
            let growths = reached(phase, other).map(|at| at.magnitude() - current[phase].norm());
            other_way[phase] = growths.into_iter().fold(0.0, f64::max) as f32;
        }
        let width_pu = -(overshoot.0 + overshoot.1) as f32;
        (width_pu >= 0.0).then_some(Window {
            bound,
            rating_pu: rating,
            mw_per_pu,
            other_way,
            width_pu,
            retreat_mw: 0.0,
        })
    }

    fn current_corner(&self, phase: usize, direction: Complex) -> Complex {
        self.steps.currents.as_ref().unwrap_or(self.currents).corner(phase, direction)
    }

    /// What the current of a `phase` comes to, for each linear change of it.
    fn current_at(&self, phase: usize, of_others: Option<Extents>) -> impl Fn(Complex) -> Reached {
        let (current, voltage) = (self.point.current[phase], self.point.voltage[phase]);
        let [up, down] = self.of_voltage(&Leg { from: phase, ..Leg::BALANCED });
        let of_others = of_others.or(self.steps.of_others().map(|theirs| theirs.extents(phase, voltage)));
        let magnitude = voltage.norm();
        // The same power takes more current at a lower voltage.
        let at_rise = move |change: Complex, rise: f64| {
            (current + change) / (1.0 + rise / magnitude).max(PLAUSIBLE_SHARE)
        };
        let own = move |change: Vector| padded::phasors(&change)[phase];
        let rises = self.corners.voltages.map(|moved| (voltage + own(moved.exact)).norm() - magnitude);
        // Among many boxes, a corner has little in common with that of the power flow.
        let misfits = [0, 1].map(|way| {
            let Change { linear, exact } = self.corners.currents[way];
            of_others.map(|_| (current + own(exact)).norm() - at_rise(own(linear), rises[way]).norm())
        });
        move |change: Complex| {
            let [more_mw, mw] = [change, current].map(|own| (own * voltage.conj()).re);
            // Its own export raises the voltage, and the others may lower that meanwhile.
            let rise = match of_others {
                _ if more_mw > 0.0 => -down,
                Some([ahead, back, ..]) if more_mw < 0.0 => (up - ahead).max(0.0) - back,
                Some([_, back, ..]) => -back,
                // Where nothing behind the line can add to that flow, or nothing there moves at all, only the others lower it.
                None if more_mw == 0.0 && (mw > 0.0 || self.currents.is_zero()) => -down,
                None => 0.0,
            };
            let way = usize::from(more_mw < 0.0);
            let share = if rises[way] == 0.0 { 0.0 } else { (rise / rises[way]).clamp(0.0, 1.0) };
            Reached { phasor: at_rise(change, rise), misfit: misfits[way].map_or(0.0, |all| share * all) }
        }
    }
}

/// A current at one corner of the ranges.
#[derive(Clone, Copy)]
struct Reached {
    phasor: Complex,
    /// What the exact power flow adds to its magnitude.
    misfit: f64,
}

impl Reached {
    fn magnitude(self) -> f64 {
        self.phasor.norm() + self.misfit
    }

    /// How far it must go back against this `way` to keep a `rating`, if that is enough.
    fn overshoot(self, rating: f64, way: Complex) -> Option<f64> {
        let (turned, radius) = (self.phasor * way.conj(), rating - self.misfit);
        (radius > turned.im.abs()).then(|| turned.re - (radius * radius - turned.im * turned.im).sqrt())
    }
}
