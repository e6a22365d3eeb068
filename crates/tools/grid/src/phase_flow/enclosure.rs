//! Bounds on every voltage and current that hold whatever each device does within its range.
//!
//! The power flow at the middle of the ranges is the centre. The sweeps then run on sets of deviations from it. Once they
//! map a set of voltages into itself, every choice of injections has a power flow inside that set, by Brouwer's theorem.
//! So nothing rests on the ends of the ranges being the worst, which they are not where phases are coupled.

use super::polygon::Polygon;
use super::{Bus, Square, Triple, settle};
use crate::Problem;
use feederwide_model::{Complex, Consumption, InjectionRange, Leg, MOST_PHASES, Power};

const MOST_SWEEPS: usize = 60;
/// Each sweep tries a set this much larger than the last one found.
const GROWTH: f64 = 1.01;
const ONLY_LEG: Leg = Leg { from: 0, to: None, nominal: 1.0 };

/// Those of each phase, and of their sum. Behind a delta winding the currents' sum stays 0, however much each moves.
type Deviations = [Polygon; MOST_PHASES + 1];
const NONE: Deviations = [Polygon::POINT; MOST_PHASES + 1];

/// How far the limited magnitudes of one bus can go, over all its phases.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Extremes {
    /// The least and the greatest voltage.
    pub voltage_pu: [f64; 2],
    /// The greatest current in its line.
    pub current_pu: f64,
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
    /// The extremes of each bus, if each device may do anything in its range. Nothing if no bound is found, as near collapse.
    pub fn enclose(&self, ranges: &[InjectionRange]) -> Option<Vec<Extremes>> {
        let (buses, voltages, currents) = self.deviations(ranges)?;
        Some(buses.iter().zip(voltages.iter().zip(&currents)).map(extremes).collect())
    }

    /// The same for each leg of each bus, beside what it has at the ranges' expected points.
    pub fn enclose_legs(&self, ranges: &[InjectionRange]) -> Option<Vec<Vec<LegExtremes>>> {
        let (buses, voltages, currents) = self.deviations(ranges)?;
        let expected = self.settled(&Vec::from_iter(ranges.iter().map(|range| range.expected)))?;
        let of_leg = |at: usize, &leg: &Leg| {
            let (voltage, current) = (across(&leg, &voltages[at]), currents[at][leg.from]);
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

    fn settled(&self, setpoints: &[Power]) -> Option<Vec<Bus>> {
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

    /// For each leg of each bus, how far its power can be from the middle.
    fn power_deviations(&self, buses: &[Bus], mut ranges: &[InjectionRange]) -> Vec<Vec<Polygon>> {
        let of_bus = |(at, bus): (usize, &Bus)| {
            let (site, mut powers) = (&self.sites()[at], vec![Polygon::POINT; bus.legs.len()]);
            let of_device = match &site.wiring {
                Some(wiring) => wiring.legs(&site.devices, self.phase_loads(at)).of_device,
                None => vec![vec![0]; site.devices.len()],
            };
            for (range, legs) in
                ranges.split_off(..site.devices.len()).unwrap_or_default().iter().zip(of_device)
            {
                for end in [[1.0, 0.5, 0.5], [0.5, 1.0, 0.5], [0.5, 0.5, 1.0]].map(|shares| range.at(shares))
                {
                    let segment = Polygon::segment(Complex::from(end) - Complex::from(range.at([0.5; 3])));
                    legs.iter()
                        .for_each(|&leg| powers[leg].add((legs.len() as f64).recip().into(), &segment));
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
    powers: &[Vec<Polygon>],
    tried: &[Deviations],
) -> Option<(Vec<Deviations>, Vec<Deviations>)> {
    let (mut voltages, mut currents) = (vec![NONE; buses.len()], vec![NONE; buses.len()]);
    for (at, bus) in buses.iter().enumerate().skip(1).rev() {
        let mut own = currents[at];
        add_product(&mut own, &bus.shunt, &tried[at]);
        for ((leg, net), &power) in bus.legs.iter().zip(&powers[at]) {
            let drawn =
                leg_current(net, leg.voltage(bus.voltage.as_slice()), power, &across(leg, &tried[at]))?;
            [leg.from, leg.to.unwrap_or(MOST_PHASES)]
                .into_iter()
                .for_each(|phase| own[phase].add(Complex::ONE, &drawn));
        }
        currents[at] = own;
        add_product(&mut currents[bus.parent], &bus.ratio.transpose(), &own);
    }
    for (at, bus) in buses.iter().enumerate().skip(1) {
        let above = voltages[bus.parent];
        add_product(&mut voltages[at], &bus.ratio, &above);
        add_product(&mut voltages[at], &bus.impedance, &currents[at]);
    }
    Some((voltages, currents))
}

/// The deviation of `conj(s / u)` about the voltage `u`: its part that is linear in those of `s` and `u`, and a disc for the rest.
fn leg_current(net: &Consumption, u: Complex, mut power: Polygon, voltage: &Polygon) -> Option<Polygon> {
    let (length, ends) = (u.norm(), voltage.lengths_about(u));
    for term in net.varying() {
        let changes = ends.map(|end| term.at(end) - term.at(length));
        let greater = if changes[0].norm() > changes[1].norm() { changes[0] } else { changes[1] };
        power.add(Complex::ONE, &Polygon::segment(greater));
    }
    let mut current = Polygon::POINT;
    current.add(u.inv(), &power);
    current.add(net.at(length) / (u * u), voltage);
    current.add_disc(current.radius() * voltage.radius() / ends[0]);
    (ends[0] > length / 2.0).then(|| current.conjugate())
}

fn add_product(sums: &mut Deviations, matrix: &Square, deviations: &Deviations) {
    let radii = deviations.map(|own| own.radius());
    for (row, sum) in matrix.row_iter().map(Into::into).chain([matrix.row_sum()]).zip(sums) {
        // What the weights have in common may be put on the phases' sum instead.
        let weights = |common: Complex| [row[0] - common, row[1] - common, row[2] - common, common];
        let reach = |weights: &[Complex; 4]| {
            weights.iter().zip(radii).map(|(weight, radius)| weight.norm_sqr().sqrt() * radius).sum::<f64>()
        };
        let choices = [Complex::ZERO, row[0], row[1], row[2]].map(weights);
        let tightest = choices.into_iter().min_by(|a, b| reach(a).total_cmp(&reach(b))).unwrap_or(choices[0]);
        for at in (0..radii.len()).filter(|&at| radii[at] > 0.0) {
            sum.add(tightest[at], &deviations[at]);
        }
    }
}

fn across(leg: &Leg, voltages: &Deviations) -> Polygon {
    let mut sum = voltages[leg.from];
    leg.to.into_iter().for_each(|to| sum.add(Complex::ONE, &voltages[to]));
    sum
}

fn extremes((bus, (voltages, currents)): (&Bus, (&Deviations, &Deviations))) -> Extremes {
    let lengths = |leg: &Leg| {
        across(leg, voltages).lengths_about(leg.voltage(bus.voltage.as_slice())).map(|end| end / leg.nominal)
    };
    let widest = |a: [f64; 2], b: [f64; 2]| [a[0].min(b[0]), a[1].max(b[1])];
    let greatest = currents.iter().zip(&bus.current).map(|(own, &centre)| own.lengths_about(centre)[1]);
    Extremes {
        voltage_pu: bus.limited.iter().map(lengths).fold([f64::MAX, 0.0], widest),
        current_pu: greatest.fold(0.0, f64::max),
    }
}
