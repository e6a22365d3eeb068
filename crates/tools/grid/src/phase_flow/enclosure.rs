//! Bounds on every voltage and current that hold whatever each device does within its range.
//!
//! The power flow at the middle of the ranges is the centre. The sweeps then run on sets of deviations from it. Once they
//! map a set of voltages into itself, every choice of injections has a power flow inside that set, by Brouwer's theorem.
//! So nothing rests on the ends of the ranges being the worst, which they are not where phases are coupled.

use super::polygon::Polygon;
use super::{Bus, Square, Triple, settle};
use crate::{LimitExcess, Problem};
use feederwide_model::{Complex, Consumption, InjectionRange, Leg, Limit, MOST_PHASES, Power};
use std::f64::consts::TAU;

const MOST_SWEEPS: usize = 60;
/// Each sweep tries a set this much larger than the last one found.
const GROWTH: f64 = 1.01;
const ONLY_LEG: Leg = Leg { from: 0, to: None, nominal: 1.0 };

/// Those of each phase, and of their sum. Behind a delta winding the currents' sum stays 0, however much each moves.
///
/// The last is added to every phase, turned by the [`rotation`]. A three-phase device moves all its phases together, and
/// that meets far less impedance than moving one alone.
type Deviations = [Polygon; BALANCED + 1];
const BALANCED: usize = MOST_PHASES + 1;
const NONE: Deviations = [Polygon::POINT; BALANCED + 1];

/// How far the powers at one bus can be from the middle.
struct Powers {
    /// For each leg, from the devices that have no other.
    of_legs: Vec<Polygon>,
    /// For each other device: its legs, and the one deviation that they all have.
    shared: Vec<(Vec<usize>, Polygon)>,
}

/// The magnitudes of one leg, for each of [`Limit::ALL`](feederwide_model::Limit::ALL).
#[derive(Clone, Copy, Debug)]
pub struct LegExtremes {
    /// Its current is that of its first phase.
    pub leg: Leg,
    /// With each device at its expected point.
    pub expected: [f64; 3],
    /// Bounds on how far they can go towards those limits.
    pub worst: [f64; 3],
    /// A bound on the distance between any two values of their phasors.
    pub width: [f64; 3],
}

impl Problem<'_> {
    /// A bound on each of the [`excesses`](Self::excesses), if each device may do anything in its range. Nothing if none
    /// is found, as near collapse.
    pub fn enclose(&self, ranges: &[InjectionRange]) -> Option<Vec<LimitExcess>> {
        let (buses, voltages, currents) = self.deviations(ranges)?;
        let magnitudes = |at: usize, kind| {
            let bus = &buses[at];
            let voltage = |leg: &Leg| {
                let ends = across(leg, &voltages[at]).lengths_about(leg.voltage(bus.voltage.as_slice()));
                ends[usize::from(kind == Limit::VoltageHigh)] / leg.nominal
            };
            let current = |phase| of_phase(phase, &currents[at]).lengths_about(bus.current[phase])[1];
            match kind {
                Limit::Current => phases_of(bus).map(current).collect(),
                _ => bus.limited.iter().map(voltage).collect(),
            }
        };
        let flow_mw = |at: usize, kind: Limit| {
            let bus = &buses[at];
            let reach = |phase| {
                let [voltage, current] = [&voltages[at], &currents[at]].map(|own| of_phase(phase, own));
                let along = |own: Polygon, other: Complex| {
                    other.norm() * (other.norm() - own.lengths_about(other)[0])
                };
                along(current, bus.voltage[phase])
                    + along(voltage, bus.current[phase])
                    + voltage.radius() * current.radius()
            };
            bus.voltage.dotc(&bus.current).re + kind.sign() * phases_of(bus).map(reach).sum::<f64>()
        };
        Some(self.excesses_of(magnitudes, flow_mw))
    }

    /// Bounds on the magnitudes of each leg of each bus, beside what it has at the ranges' expected points.
    pub fn enclose_legs(&self, ranges: &[InjectionRange]) -> Option<Vec<Vec<LegExtremes>>> {
        let (buses, voltages, currents) = self.deviations(ranges)?;
        let expected = self.settled(&Vec::from_iter(ranges.iter().map(|range| range.expected)))?;
        let of_leg = |at: usize, &leg: &Leg| {
            let (voltage, current) = (across(&leg, &voltages[at]), of_phase(leg.from, &currents[at]));
            let [low, high] = voltage.lengths_about(leg.voltage(buses[at].voltage.as_slice()));
            let likely = leg.voltage(expected[at].voltage.as_slice()).norm() / leg.nominal;
            let width = 2.0 * voltage.radius() / leg.nominal;
            LegExtremes {
                leg,
                expected: [likely, likely, expected[at].current[leg.from].norm()],
                worst: [
                    high / leg.nominal,
                    low / leg.nominal,
                    current.lengths_about(buses[at].current[leg.from])[1],
                ],
                width: [width, width, 2.0 * current.radius()],
            }
        };
        Some(
            (0..buses.len())
                .map(|at| buses[at].limited.iter().map(|leg| of_leg(at, leg)).collect())
                .collect(),
        )
    }

    pub(super) fn settled(&self, setpoints: &[Power]) -> Option<Vec<Bus>> {
        settle(if self.is_unbalanced() { self.buses(setpoints) } else { self.single_phases(setpoints) })
    }

    /// The power flow at the middle of the `ranges`, and how far its voltages and its currents can be from that.
    fn deviations(&self, ranges: &[InjectionRange]) -> Option<(Vec<Bus>, Vec<Deviations>, Vec<Deviations>)> {
        let middles = Vec::from_iter(ranges.iter().map(|range| range.at([0.5; 3])));
        let buses = self.settled(&middles)?;
        let powers = self.power_deviations(&buses, ranges);
        let mut tried = vec![NONE; buses.len()];
        for _ in 0..MOST_SWEEPS {
            let (voltages, currents) = sweep(&buses, &powers, &tried)?;
            if tried
                .as_flattened()
                .iter()
                .zip(voltages.as_flattened())
                .all(|(tried, found)| tried.contains(found))
            {
                return Some((buses, voltages, currents));
            }
            for (tried, found) in tried.as_flattened_mut().iter_mut().zip(voltages.as_flattened()) {
                *tried = Polygon::POINT;
                tried.add(GROWTH.into(), found);
                tried.add_disc(if found.radius() > 0.0 { 1e-6 } else { 0.0 });
            }
        }
        None
    }

    /// A balanced tree as one of single phases.
    fn single_phases(&self, setpoints: &[Power]) -> Vec<Bus> {
        let mut nets = vec![Consumption::default(); self.sites().len()];
        nets.iter_mut().zip(self.loads()).for_each(|(net, &load)| net.inject(-Complex::from(load)));
        self.devices().zip(setpoints).for_each(|((bus, ..), &at)| nets[bus].inject(at.into()));
        let first = |value: Complex| Triple::ith(0, value);
        let lines = self.lines().map(|(_, parent, line)| (parent, Complex::new(line.r_pu, line.x_pu)));
        let build = |((parent, impedance), net)| Bus {
            parent,
            ratio: Square::from_diagonal(&first(Complex::ONE)),
            impedance: Square::from_diagonal(&first(impedance)),
            shunt: Square::zeros(),
            legs: vec![(ONLY_LEG, net)],
            limited: vec![ONLY_LEG],
            voltage: first(self.sites()[0].v_max_pu.into()),
            current: Triple::zeros(),
        };
        std::iter::once((0, Complex::ZERO)).chain(lines).zip(nets).map(build).collect()
    }

    fn power_deviations(&self, buses: &[Bus], mut ranges: &[InjectionRange]) -> Vec<Powers> {
        let of_bus = |(at, bus): (usize, &Bus)| {
            let site = &self.sites()[at];
            let mut powers = Powers { of_legs: vec![Polygon::POINT; bus.legs.len()], shared: Vec::new() };
            let of_device = match &site.wiring {
                Some(wiring) => wiring.legs(&site.devices, self.phase_loads(at)).of_device,
                None => vec![vec![0]; site.devices.len()],
            };
            for (range, legs) in
                ranges.split_off(..site.devices.len()).unwrap_or_default().iter().zip(of_device)
            {
                let mut each = Polygon::POINT;
                for end in [[1.0, 0.5, 0.5], [0.5, 1.0, 0.5], [0.5, 0.5, 1.0]].map(|shares| range.at(shares))
                {
                    let segment = Polygon::segment(Complex::from(end) - Complex::from(range.at([0.5; 3])));
                    each.add((legs.len() as f64).recip().into(), &segment);
                }
                match legs[..] {
                    [only] => powers.of_legs[only].add(Complex::ONE, &each),
                    _ => powers.shared.push((legs, each)),
                }
            }
            powers
        };
        buses.iter().enumerate().map(of_bus).collect()
    }
}

/// The deviations of the voltages and of the currents that follow from those of the `powers` and of the voltages `tried`.
fn sweep(
    buses: &[Bus],
    powers: &[Powers],
    tried: &[Deviations],
) -> Option<(Vec<Deviations>, Vec<Deviations>)> {
    let (mut voltages, mut currents) = (vec![NONE; buses.len()], vec![NONE; buses.len()]);
    for (at, bus) in buses.iter().enumerate().rev() {
        let (mut own, Powers { of_legs, shared }) = (currents[at], &powers[at]);
        add_product(&mut own, &bus.shunt, &tried[at]);
        let mut shared_radii = vec![0.0; bus.legs.len()];
        for (legs, power) in shared {
            let mut weights = Triple::zeros();
            for &place in legs {
                let (leg, _) = &bus.legs[place];
                let weight = leg.voltage(bus.voltage.as_slice()).inv().conj();
                weights[leg.from] += weight;
                leg.to.into_iter().for_each(|to| weights[to] -= weight);
                shared_radii[place] += power.radius();
            }
            add_along(&mut own, weights, &power.conjugate());
        }
        for (((leg, net), &power), shared_radius) in bus.legs.iter().zip(of_legs).zip(shared_radii) {
            let (centre, voltage) = (leg.voltage(bus.voltage.as_slice()), across(leg, &tried[at]));
            let drawn = leg_current(net, centre, power, shared_radius, &voltage)?;
            [leg.from, leg.to.unwrap_or(MOST_PHASES)]
                .into_iter()
                .for_each(|phase| own[phase].add(Complex::ONE, &drawn));
        }
        currents[at] = own;
        if at > 0 {
            add_product(&mut currents[bus.parent], &bus.ratio.transpose(), &own);
        }
    }
    for (at, bus) in buses.iter().enumerate().skip(1) {
        let above = voltages[bus.parent];
        add_product(&mut voltages[at], &bus.ratio, &above);
        add_product(&mut voltages[at], &bus.impedance, &currents[at]);
    }
    Some((voltages, currents))
}

/// The deviation of `conj(s / u)` about the voltage `u`: its part that is linear in those of `s` and `u`, and a disc for the rest.
/// The linear part of the power that it shares with other legs is left out.
fn leg_current(
    net: &Consumption,
    u: Complex,
    mut power: Polygon,
    shared_radius: f64,
    voltage: &Polygon,
) -> Option<Polygon> {
    let (length, ends) = (u.norm(), voltage.lengths_about(u));
    for term in net.varying() {
        let changes = ends.map(|end| term.at(end) - term.at(length));
        let greater = if changes[0].norm() > changes[1].norm() { changes[0] } else { changes[1] };
        power.add(Complex::ONE, &Polygon::segment(greater));
    }
    let mut current = Polygon::POINT;
    current.add(u.inv(), &power);
    current.add(net.at(length) / (u * u), voltage);
    current.add_disc((current.radius() + shared_radius / length) * voltage.radius() / ends[0]);
    (ends[0] > length / 2.0).then(|| current.conjugate())
}

fn add_product(sums: &mut Deviations, matrix: &Square, deviations: &Deviations) {
    let radii = deviations.map(|own| own.radius());
    for (row, sum) in matrix.row_iter().map(Into::into).chain([matrix.row_sum()]).zip(&mut *sums) {
        // What the weights have in common may be put on the phases' sum instead.
        let weights = |common: Complex| [row[0] - common, row[1] - common, row[2] - common, common];
        let reach = |weights: &[Complex; 4]| {
            weights.iter().zip(radii).map(|(weight, radius)| weight.norm_sqr().sqrt() * radius).sum::<f64>()
        };
        let choices = [Complex::ZERO, row[0], row[1], row[2]].map(weights);
        let tightest = choices.into_iter().min_by(|a, b| reach(a).total_cmp(&reach(b))).unwrap_or(choices[0]);
        for at in (0..BALANCED).filter(|&at| radii[at] > 0.0) {
            sum.add(tightest[at], &deviations[at]);
        }
    }
    if radii[BALANCED] > 0.0 {
        add_along(sums, matrix * rotation(), &deviations[BALANCED]);
    }
}

/// Three phasors of length 1 in the usual sequence.
fn rotation() -> Triple {
    Triple::from_fn(|phase, _| Complex::from_polar(1.0, -TAU * phase as f64 / 3.0))
}

/// Adds these `weights` times any one point of a `polygon`. If they are nearly balanced, only the rest is taken phase by phase.
fn add_along(sums: &mut Deviations, weights: Triple, polygon: &Polygon) {
    let nearest = rotation().dotc(&weights) / 3.0;
    let is_balanced = (weights - rotation() * nearest).norm() < weights.norm() / 3.0;
    let balanced = if is_balanced { nearest } else { Complex::ZERO };
    let rest = weights - rotation() * balanced;
    let weights = rest.iter().copied().chain([rest.sum(), balanced]);
    sums.iter_mut().zip(weights).for_each(|(sum, weight)| sum.add(weight, polygon));
}

fn across(leg: &Leg, deviations: &Deviations) -> Polygon {
    let mut sum = deviations[leg.from];
    leg.to.into_iter().for_each(|to| sum.add(Complex::ONE, &deviations[to]));
    if deviations[BALANCED].radius() > 0.0 {
        sum.add(leg.voltage(rotation().as_slice()), &deviations[BALANCED]);
    }
    sum
}

fn of_phase(phase: usize, deviations: &Deviations) -> Polygon {
    across(&Leg { from: phase, ..ONLY_LEG }, deviations)
}

fn phases_of(bus: &Bus) -> impl Iterator<Item = usize> {
    (0..MOST_PHASES).filter(|&phase| bus.voltage[phase] != Complex::ZERO)
}
