//! The exact power flows at the two corners of the ranges: where they draw the most, and where they draw the least.
//!
//! The linear circuit holds every other current still as its voltage moves. But each load follows its own law, so a voltage can move
//! by more than that says or by less, and the losses take a part of an export. The optimum is credited with the room that it must
//! keep, so that has to be the true one. The messages therefore carry one backward and forward sweep for each corner:
//!
//! ```text
//! ΔI_j = what the legs and the shunt at j draw more at V_j + ΔV_j + Σ over its children c of N_cᵀ ΔI_c
//! ΔV_j = N_j ΔV_parent - Z_j ΔI_j
//! ```
//!
//! The same changes in the linear circuit travel beside them, so that a bus can [correct](super::swings) its swings by the difference.

use super::{Child, Circuit, OperatingPoint, PLAUSIBLE_SHARE, SpreadMessage};
use feederwide_model::padded::{self, Matrix, Vector};
use feederwide_model::{Complex, Consumption, InjectionRange, Legs, MOST_PHASES, Power, Site, Zonotope};
use nalgebra::DMatrix;

/// Each gains a factor of about the swing in the bus's own line. Near collapse they come to no end.
const MOST_SWEEPS: usize = 8;
const SETTLED_PU: f64 = 1e-6;
/// A step goes to the corner of its reactive power if less than this share of it is real.
const LEAST_REAL_SHARE: f64 = 0.2;
/// The two corners, by the sign of the power that they draw more.
const SIGNS: [f64; 2] = [1.0, -1.0];

/// A difference is worth a message once it has changed by this share of the linear change, and by this share of itself.
const NEWS_OF_LINEAR: f64 = 0.002;
const NEWS_OF_ITSELF: f64 = 0.02;
/// No lesser one matters.
const LEAST_NEWS: f64 = 1e-6;

/// What one corner changes of some phasors.
#[derive(Clone, Copy, Default)]
pub(super) struct Change {
    pub linear: Vector,
    pub exact: Vector,
}

impl Change {
    /// The two of a cut of so many `phases` travel as so many.
    fn numbers_for(phases: usize) -> usize {
        8 * phases
    }

    /// Those that a neighbour has `told` of.
    fn told(told: &SpreadMessage, phases: usize) -> Option<[Self; 2]> {
        let mut numbers = Some(told.corners.iter()).filter(|all| all.len() >= Self::numbers_for(phases))?;
        let mut next = || {
            let mut vector = Vector::zeros();
            vector.as_mut_slice()[..2 * phases].fill_with(|| numbers.next().unwrap_or_default());
            vector
        };
        Some(std::array::from_fn(|_| {
            let linear = next();
            Self { linear, exact: linear + next() }
        }))
    }

    fn numbers(both: [Self; 2], phases: usize) -> Vec<f64> {
        let parts = both.map(|Self { linear, exact }| [linear, exact - linear]);
        let mut numbers = Vec::with_capacity(Self::numbers_for(phases));
        parts.as_flattened().iter().for_each(|one| numbers.extend(&one.as_slice()[..2 * phases]));
        numbers
    }

    fn mapped(self, linear: &Matrix, exact: &Matrix) -> Self {
        Self { linear: linear * self.linear, exact: exact * self.exact }
    }
}

/// Whether the corners in a `message` have moved noticeably since the one that was `last_sent`.
pub(super) fn are_news(message: &SpreadMessage, last_sent: &SpreadMessage, phases: usize) -> bool {
    let Some((new, old)) = Change::told(message, phases).zip(Change::told(last_sent, phases)) else {
        return false;
    };
    new.into_iter().zip(old).any(|(new, old)| {
        let [more, before] = [new, old].map(|change| change.exact - change.linear);
        let least = (NEWS_OF_LINEAR * new.linear.norm()).max(NEWS_OF_ITSELF * more.norm());
        (more - before).norm() > least.max(LEAST_NEWS)
    })
}

/// One bus at both corners.
pub(super) struct Corners {
    pub voltages: [Change; 2],
    /// Those that arrive.
    pub currents: [Change; 2],
    /// A balanced bus takes its own voltage as real. This turns its parent's phasors to fit.
    turn: Matrix,
}

impl Corners {
    /// For a bus whose `legs` have their fixed loads, and whose devices have these `setpoints` and `ranges`.
    pub fn new(
        (site, circuit, heard): (&Site, &Circuit, &[SpreadMessage]),
        point: &OperatingPoint,
        (legs, setpoints): (&Legs, &[Power]),
        ranges: &[(usize, InjectionRange)],
    ) -> Self {
        let phasors = point.voltage.as_slice();
        let [voltage, current] = [phasors, point.current.as_slice()].map(padded::vector);
        let at_parent = padded::phasors(&(voltage + circuit.impedance * current))[0];
        let turn = match site.wiring {
            Some(_) => Matrix::identity(),
            None => padded::matrix(&DMatrix::repeat(1, 1, Complex::cis(at_parent.arg()))),
        };
        let above =
            site.parent_port().and_then(|port| Change::told(&heard[port], point.parent_voltage.len()));
        let children = heard[site.child_ports()].iter().zip(&circuit.children);
        let below = Vec::from_iter(children.map(|(heard, child)| of_child(site, heard, child, phasors)));
        let drawn = |nets: &[Consumption], voltage: &Vector| {
            let (at, mut drawn) = (padded::phasors(voltage), [Complex::ZERO; MOST_PHASES]);
            for (leg, net) in legs.all.iter().zip(nets) {
                let current = net.current(leg.voltage(&at));
                drawn[leg.from] += current;
                leg.to.into_iter().for_each(|to| drawn[to] -= current);
            }
            padded::vector(&drawn) + circuit.shunt * voltage
        };
        let expected = drawn(&legs.net_consumption(setpoints), &voltage);
        let mut corners = Self { voltages: Default::default(), currents: Default::default(), turn };
        for (way, sign) in SIGNS.into_iter().enumerate() {
            let moved = legs.net_consumption(&at_corner(setpoints, ranges, sign));
            let above = above.unwrap_or_default()[way].mapped(&circuit.ratio, &(circuit.ratio * turn));
            let linear =
                below.iter().map(|its| its[way].linear).sum::<Vector>() + drawn(&moved, &voltage) - expected;
            let rest = below.iter().map(|its| its[way].exact).sum::<Vector>() - expected;
            let shift_by = |more: Vector| {
                (above.exact - circuit.impedance * more).cap_magnitude(PLAUSIBLE_SHARE * voltage.norm())
            };
            let (mut exact, mut shift) = (linear, shift_by(linear));
            for _ in 0..MOST_SWEEPS {
                exact = rest + drawn(&moved, &(voltage + shift));
                if (std::mem::replace(&mut shift, shift_by(exact)) - shift).norm() < SETTLED_PU {
                    break;
                }
            }
            let linear_shift = above.linear - circuit.impedance * linear;
            let is_sane = (exact + shift).norm().is_finite();
            corners.currents[way] = Change { linear, exact: if is_sane { exact } else { linear } };
            corners.voltages[way] =
                Change { linear: linear_shift, exact: if is_sane { shift } else { linear_shift } };
        }
        corners
    }

    /// By how much the real power that arrives at this `point` rises at the one, and falls at the other.
    pub fn flow_mw(&self, point: &OperatingPoint) -> [f64; 2] {
        let [voltage, current] = [&point.voltage, &point.current].map(|own| padded::vector(own.as_slice()));
        [0, 1].map(|way| {
            let moved_mw = (voltage + self.voltages[way].exact).dot(&(current + self.currents[way].exact));
            (SIGNS[way] * (moved_mw - voltage.dot(&current))).max(0.0)
        })
    }

    pub fn for_parent(&self, circuit: &Circuit, phases: usize) -> Vec<f64> {
        let [linear, exact] = [circuit.ratio, circuit.ratio * self.turn].map(|map| map.transpose());
        Change::numbers(self.currents.map(|own| own.mapped(&linear, &exact)), phases)
    }

    pub fn for_child(&self, child: &Child) -> Vec<f64> {
        Change::numbers(self.voltages.map(|own| own.mapped(&child.selection, &child.selection)), child.phases)
    }
}

/// The `setpoints`, with each device in `ranges` at the corner of this `sign`.
fn at_corner(setpoints: &[Power], ranges: &[(usize, InjectionRange)], sign: f64) -> Vec<Power> {
    let mut moved = setpoints.to_vec();
    for (device, range) in ranges {
        for Power { p, q } in range.steps_from(range.expected) {
            if sign * (if p.abs() < LEAST_REAL_SHARE * p.hypot(q) { q } else { p }) < 0.0 {
                moved[*device] = Power { p: moved[*device].p + p, q: moved[*device].q + q };
            }
        }
    }
    moved
}

/// What a `child` draws more of a bus with this `voltage`. If it has told of no corners, its boxes stand in.
fn of_child(site: &Site, heard: &SpreadMessage, child: &Child, voltage: &[Complex]) -> [Change; 2] {
    let back = child.selection.transpose();
    let of_boxes = || {
        let currents: Zonotope = child.currents(site, heard, voltage).mapped(&back);
        let all = SIGNS.map(|sign| currents.sum_towards(&(sign * padded::vector(voltage)), LEAST_REAL_SHARE));
        all.map(|linear| Change { linear, exact: linear })
    };
    Change::told(heard, child.phases).map_or_else(of_boxes, |both| both.map(|its| its.mapped(&back, &back)))
}
