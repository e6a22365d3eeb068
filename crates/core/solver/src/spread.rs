//! How far the devices that cannot be commanded may move each bus, found from what neighbours tell each other.
//!
//! The certificate proves the limits for all that those devices may do. An iterate that rested on a limit would fail that,
//! so each limit is moved inwards by as much as their [ranges](InjectionRange) can move its magnitude outwards. In the
//! linear circuit that takes one sum towards the source, and one away from it:
//!
//! ```text
//! δI_j = what the ranges at j can change + Σ over its children c of N_cᵀ δI_c
//! δV_j = N_j δV_parent - Z_j δI_j             and δV = 0 at the source
//! ```
//!
//! Each is a set, and travels as a box about each phasor, along the voltage at the cut. The boxes are not symmetric. An
//! inverter that is expected at all its sun can only lower the voltages, so it takes no room from their upper limits.
//! A balanced feeder counts as one phase. All this only steers the search: no proof rests on it.

use feederwide_model::padded::{self, Matrix};
use feederwide_model::{
    Complex, InjectionRange, Leg, Legs, Limit, Phasors, Port, Site, Spread, Tie, Zonotope,
};
use nalgebra::DMatrix;
use serde::{Deserialize, Serialize};
use std::f64::consts::SQRT_2;

/// A box that has changed by this share of its longest side is worth a message.
const LEAST_CHANGE: f64 = 0.02;

/// The linear circuit leaves out the losses, and how loads answer their voltages, and the proof gives a little away. So for
/// each unit of caution, a magnitude is taken to move farther by this share of the way that it can go...
const OUTWARD_SHARE: f64 = 0.08;
/// ...and by this share of the way that its phasor can go in any direction, on a balanced and on an unbalanced feeder.
const BALANCED_ASIDE_SHARE: f64 = 0.02;
const UNBALANCED_ASIDE_SHARE: f64 = 0.06;
/// There the errors of the tangents grow with the square of that way.
const ASIDE_SHARE_PER_PU: f64 = 3.0;

/// No honest extent comes near this.
const LARGEST: f32 = 1e6;

/// A set of changes as it travels: the extents of its box, each in the three highest bytes of an `f32`. Most are empty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SpreadMessage(Vec<[u8; 3]>);

impl SpreadMessage {
    fn of(changes: &Zonotope, axes: &[Complex]) -> Self {
        let shortened = |extent: f64| {
            let [_, high @ ..] = ((extent as f32).clamp(0.0, LARGEST).to_bits() + 0x80).to_le_bytes();
            high
        };
        Self(if changes.is_zero() {
            Vec::new()
        } else {
            changes.boxed(axes).into_iter().map(shortened).collect()
        })
    }

    /// Whether no range lies behind it.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn extents(&self) -> impl Iterator<Item = f64> {
        self.0.iter().map(|&[low, middle, high]| f32::from_le_bytes([0, low, middle, high]).into())
    }

    /// One that makes no sense for a cut with these voltages counts for nothing.
    fn changes(&self, axes: &[Complex]) -> Zonotope {
        let is_sane = self.0.len() == Zonotope::BOX_NUMBERS * axes.len()
            && self.extents().all(|extent| (0.0..=LARGEST.into()).contains(&extent));
        if is_sane { Zonotope::from_box(&Vec::from_iter(self.extents()), axes) } else { Zonotope::default() }
    }

    /// How much it has changed since `last_sent`. Below 1 it is not worth sending, and it is never urgent.
    pub fn news(&self, last_sent: &Self) -> f64 {
        let longest = self.extents().chain(last_sent.extents()).fold(f64::MIN_POSITIVE, f64::max);
        let changes = self.extents().zip(last_sent.extents()).map(|(new, old)| (new - old).abs() / longest);
        changes.fold(f64::from(self.0.len() != last_sent.0.len()), f64::max) / LEAST_CHANGE
    }
}

/// Where an iterate has its bus.
pub struct OperatingPoint {
    /// The voltages at the bus.
    pub voltage: Phasors,
    /// Those at the parent's end of its line.
    pub parent_voltage: Phasors,
    /// The currents that arrive over the line.
    pub current: Phasors,
}

impl OperatingPoint {
    /// The real power that arrives.
    pub fn flow_mw(&self) -> f64 {
        self.voltage.dotc(&self.current).re
    }
}

/// One bus's part in those sums. It outlasts a session, and the solver's iterate.
#[derive(Clone, Debug)]
pub struct Spreads {
    heard: Vec<SpreadMessage>,
    to_tell: Vec<SpreadMessage>,
    own: Spread,
}

impl Spreads {
    /// For a bus that knows of no range.
    pub fn new(site: &Site) -> Self {
        let empty = vec![SpreadMessage::default(); site.neighbours.len()];
        Self { heard: empty.clone(), to_tell: empty, own: Spread::default() }
    }

    /// Takes a neighbour's newest message.
    pub fn hear(&mut self, port: Port, message: &SpreadMessage) {
        self.heard[port].clone_from(message);
    }

    /// What the neighbour on `port` should be told.
    pub fn message(&self, port: Port) -> &SpreadMessage {
        &self.to_tell[port]
    }

    /// How far the bus itself may be moved.
    pub fn own(&self) -> &Spread {
        &self.own
    }

    /// By how much the real power that arrives may rise and fall. The children's boxes lie along the voltages.
    fn flow_mw(&self, site: &Site, ranges: &[(usize, InjectionRange)], caution: f64) -> [f64; 2] {
        [0, 1].map(|way| {
            let own = ranges.iter().map(|(_, range)| (range.p_mw[way] - range.expected.p).abs());
            let below = self.heard[site.child_ports()]
                .iter()
                .flat_map(|message| message.extents().skip(way).step_by(Zonotope::BOX_NUMBERS))
                .filter(|extent| (0.0..=LARGEST.into()).contains(extent));
            own.chain(below).sum::<f64>() * (1.0 + caution * OUTWARD_SHARE)
        })
    }

    /// Works out the sums again, for the `ranges` of the bus's own devices. More `caution` keeps farther from the limits.
    pub fn update(
        &mut self,
        site: &Site,
        ranges: &[(usize, InjectionRange)],
        caution: f64,
        point: impl FnOnce() -> OperatingPoint,
    ) {
        if site.line.is_none() || (ranges.is_empty() && self.heard.iter().all(SpreadMessage::is_empty)) {
            self.to_tell.fill(SpreadMessage::default());
            // Nothing moves a source's voltage, but its votes must allow for what its feeders may draw.
            let drawn =
                self.heard.iter().flat_map(SpreadMessage::extents).filter(|extent| *extent <= LARGEST.into());
            self.own = Spread { current_pu: SQRT_2 * drawn.fold(0.0, f64::max), ..Spread::default() };
            self.own.flow_mw = self.flow_mw(site, ranges, caution);
            return;
        }
        let (circuit, point) = (Circuit::of(site), point());
        let (voltage, parent_voltage) = (point.voltage.as_slice(), point.parent_voltage.as_slice());
        let mut currents = match ranges {
            [] => Zonotope::default(),
            _ => Zonotope::of_devices(&legs(site), voltage, ranges, |_, range| range.expected),
        };
        let children = || {
            site.child_ports().zip(&circuit.selections).map(|(port, (selection, phases))| {
                (port, selection, padded::phasors(&(selection * padded::vector(voltage))), *phases)
            })
        };
        for (port, selection, picked, phases) in children() {
            currents = currents + self.heard[port].changes(&picked[..phases]).mapped(&selection.transpose());
        }
        let voltages = self.heard[0].changes(parent_voltage).mapped(&circuit.ratio)
            + currents.mapped(&-circuit.impedance);
        self.to_tell[0] = SpreadMessage::of(&currents.mapped(&circuit.ratio.transpose()), parent_voltage);
        for (port, selection, picked, phases) in children() {
            self.to_tell[port] = SpreadMessage::of(&voltages.mapped(selection), &picked[..phases]);
        }
        self.own = Spread {
            voltage_pu: voltages.reach().max(),
            current_pu: currents.reach().max(),
            flow_mw: self.flow_mw(site, ranges, caution),
            ..Spread::default()
        };
        let aside_share = match site.wiring {
            Some(_) => UNBALANCED_ASIDE_SHARE + ASIDE_SHARE_PER_PU * self.own.voltage_pu,
            None => BALANCED_ASIDE_SHARE,
        };
        let with_caution = |outward: f64, farthest: f64| {
            outward + caution * (OUTWARD_SHARE * outward + aside_share * farthest)
        };
        for leg in &circuit.limited {
            self.own.towards_limits[leg.place()] =
                towards_limits(leg, &point, &voltages, &currents, with_caution);
        }
    }
}

/// How far the magnitudes of one limited `leg` may move towards each of [`Limit::ALL`].
fn towards_limits(
    leg: &Leg,
    point: &OperatingPoint,
    voltages: &Zonotope,
    currents: &Zonotope,
    with_caution: impl Fn(f64, f64) -> f64,
) -> [f64; 3] {
    let across = voltages.mapped(&(padded::incidence(leg) / leg.nominal));
    let [up, down, left, right] = across.extents(0, leg.voltage(point.voltage.as_slice()));
    let current = point.current[leg.from];
    let [more, less, one_side, other_side] = currents.extents(leg.from, current);
    let (magnitude, aside) = (current.norm(), one_side.max(other_side));
    let greatest = (magnitude + more).max(less - magnitude).hypot(aside);
    let farthest = up.max(down).hypot(left.max(right));
    Limit::ALL.map(|kind| match kind {
        Limit::VoltageHigh => with_caution(up, farthest),
        Limit::VoltageLow => with_caution(down, farthest),
        Limit::Import | Limit::Export => 0.0,
        // The same power takes more current at a lower voltage.
        Limit::Current => with_caution(greatest - magnitude + magnitude * down, more.max(less).hypot(aside)),
    })
}

/// Those of the bus's devices.
fn legs(site: &Site) -> Legs {
    match &site.wiring {
        Some(wiring) => wiring.legs(&site.devices, &[]),
        None => {
            Legs { all: vec![Leg::BALANCED], loads: Vec::new(), of_device: vec![vec![0]; site.devices.len()] }
        }
    }
}

/// A fed bus of either kind of feeder.
struct Circuit {
    ratio: Matrix,
    impedance: Matrix,
    /// They pick each child's phases, of which it has so many.
    selections: Vec<(Matrix, usize)>,
    limited: Vec<Leg>,
}

impl Circuit {
    fn of(site: &Site) -> Self {
        let Some((wiring, branch)) =
            site.wiring.as_ref().and_then(|wiring| Some((wiring, wiring.branch.as_ref()?)))
        else {
            let z = site.line.map_or(Complex::ZERO, |line| Complex::new(line.r_pu, line.x_pu));
            return Self {
                ratio: padded::identity(1),
                impedance: padded::matrix(&DMatrix::repeat(1, 1, z)),
                selections: vec![(padded::identity(1), 1); site.child_ports().len()],
                limited: vec![Leg::BALANCED],
            };
        };
        let selection =
            |tie: &Tie| (padded::matrix(&wiring.phases.selection(&tie.phases)), tie.phases.count());
        // Loads between any two phases may be forecast.
        let pairs = (0..wiring.phases.count()).flat_map(|to| (0..to).map(move |from| (from, Some(to))));
        let terminals = (0..wiring.phases.count()).map(|phase| (phase, None)).chain(pairs);
        Self {
            ratio: padded::matrix(&branch.ratio),
            impedance: padded::matrix(&branch.impedance),
            selections: wiring.children.iter().map(selection).collect(),
            limited: terminals.map(|(from, to)| wiring.leg(from, to)).collect(),
        }
    }
}
