//! A set that holds the input of one summary, whatever the ranges do. A commit carries one over each line.
//!
//! Voltages travel as how far each leg can go in eight directions. Unlike a box, that loses nothing from hop to hop where the
//! lines are short. Currents travel as the boxes that summaries use.

use super::enclosure::{Enclosure, Region};
use super::paraboloid::read_vector;
use crate::wire::{GREATEST_SCALE, Reader, Writer, nearest};
use feederwide_model::padded::{self, PerPhasor, Vector, magnitudes, phasors};
use feederwide_model::{Complex, Leg, MOST_PHASES, Zonotope};
use std::f64::consts::TAU;

const DIRECTIONS: usize = 8;

/// It is a set of offsets from the centre of the summary's region: a point, and some changes from there.
pub enum Input {
    /// Those of a region, about its centre.
    Discs(PerPhasor),
    Voltages(Vector, Supports),
    Currents(Box<Enclosure>),
}

/// For each leg, how far its voltage can go in each direction. The first is along its axis.
pub struct Supports {
    axes: Vec<(Leg, Complex)>,
    reaches: Vec<f64>,
}

impl Input {
    /// What the phasors of `own` are at the set's point.
    pub fn value_of(&self, own: &Enclosure) -> Vector {
        match self {
            Self::Discs(_) => own.value,
            Self::Voltages(point, _) => own.value + own.slope * point,
            Self::Currents(currents) => own.value + own.slope * currents.value,
        }
    }

    /// The most that `way · phasors` can exceed what it is there.
    pub fn reach_of(&self, own: &Enclosure, way: &Vector) -> f64 {
        let of_constant = |of: &Enclosure, way: &Vector| {
            let steps = of.spread.generators().iter().map(|step| step.dot(way).max(0.0));
            magnitudes(way).dot(&of.error) + steps.sum::<f64>()
        };
        let of_input = own.slope.tr_mul(way);
        of_constant(own, way)
            + match self {
                Self::Discs(radii) => magnitudes(&of_input).dot(radii),
                Self::Voltages(_, supports) => supports.reach(&of_input),
                Self::Currents(currents) => of_constant(currents, &of_input),
            }
    }

    /// The wire form of the set that these voltages' `offset` from the `centre` of a subtree's region stays in.
    pub fn write_voltages(&self, offset: &Enclosure, centre: &Vector, phases: usize) -> Option<Vec<u8>> {
        let mut bytes = Vec::new();
        let mut out = Writer(&mut bytes);
        let rounding: f64 = self.value_of(offset).iter().take(2 * phases).map(|&part| out.near(part)).sum();
        let ways = (axes(centre, phases).into_iter())
            .flat_map(|(leg, axis)| (0..DIRECTIONS).map(move |steps| on_leg(&leg, axis * turn(steps))));
        write_sizes(&mut out, &Vec::from_iter(ways.map(|way| self.reach_of(offset, &way) + rounding)))?;
        Some(bytes)
    }

    /// The same for the `offset` of the currents that are drawn from upstream, at these `voltages`.
    pub fn write_currents(&self, offset: &Enclosure, voltages: &[Complex]) -> Option<Vec<u8>> {
        let offset = match self {
            Self::Currents(outflow) => offset.after(outflow),
            // Only the centre has heard from upstream and takes no currents.
            _ => offset.at_centre(),
        };
        let mut bytes = Vec::new();
        let mut out = Writer(&mut bytes);
        let rounding: f64 = offset.value.iter().take(2 * voltages.len()).map(|&part| out.near(part)).sum();
        offset.error.iter().take(voltages.len()).for_each(|error| out.short_up(error + rounding));
        let axes =
            Vec::from_iter(voltages.iter().map(|axis| Complex::new(nearest(axis.re), nearest(axis.im))));
        axes.iter().flat_map(|axis| [axis.re, axis.im]).for_each(|part| _ = out.near(part));
        let extents = offset.spread.boxed(&axes);
        out.byte(extents.len() as u8);
        write_sizes(&mut out, &extents)?;
        Some(bytes)
    }

    /// For a summary with this `region`, which is one of voltages if it `is_subtree`.
    pub fn read(bytes: &[u8], region: &Region, is_subtree: bool) -> Option<Self> {
        let (input, phases) = (&mut Reader(bytes), region.phases);
        let set = if phases == 0 {
            Self::Discs(PerPhasor::zeros())
        } else if is_subtree {
            let (point, axes) =
                (read_vector(input, 2 * phases, Reader::finite)?, axes(&region.centre, phases));
            Self::Voltages(point, Supports { reaches: input.scaled(axes.len() * DIRECTIONS)?, axes })
        } else {
            let point = read_vector(input, 2 * phases, Reader::finite)?;
            let error = read_vector(input, phases, Reader::short_size)?;
            let axes: Vector = read_vector(input, 2 * phases, Reader::finite)?;
            let count = input.byte()?;
            let spread = Zonotope::from_box(&input.scaled(count.into())?, &phasors(&axes)[..phases]);
            Self::Currents(Box::new(Enclosure { error, spread, ..Enclosure::constant(point) }))
        };
        input.0.is_empty().then_some(set)
    }
}

/// Fails if one is too great for the wire.
fn write_sizes(out: &mut Writer, sizes: &[f64]) -> Option<()> {
    sizes.iter().all(|size| *size < GREATEST_SCALE).then(|| out.scaled_up(sizes))
}

impl Supports {
    /// Any way of writing a direction as a sum over the legs gives a bound. This tries those with at most one leg between phases.
    fn reach(&self, way: &Vector) -> f64 {
        let phases = self.axes.iter().filter(|(leg, _)| leg.to.is_none()).count();
        let to_ground =
            |parts: [Complex; MOST_PHASES]| (0..phases).map(|at| self.of_leg(at, parts[at])).sum::<f64>();
        let parts = phasors(way);
        let mut least = to_ground(parts);
        for (at, (leg, _)) in self.axes.iter().enumerate() {
            let Some(to) = leg.to else { continue };
            for shared in [parts[leg.from], -parts[to]] {
                let mut rest = parts;
                rest[leg.from] -= shared;
                rest[to] += shared;
                least = least.min(self.of_leg(at, shared) + to_ground(rest));
            }
        }
        least
    }

    /// A direction is a sum of the two next to it, with weights that are not negative.
    fn of_leg(&self, leg: usize, way: Complex) -> f64 {
        if way == Complex::ZERO {
            return 0.0;
        }
        let way = way * self.axes[leg].1.conj();
        let before = (way.arg().rem_euclid(TAU) / TAU * DIRECTIONS as f64) as usize;
        let (turned, step) = (way * turn(before).conj(), turn(1));
        let of_next = turned.im / step.im;
        let reach = |steps: usize| self.reaches[leg * DIRECTIONS + steps % DIRECTIONS];
        (turned.re - of_next * step.re).max(0.0) * reach(before) + of_next.max(0.0) * reach(before + 1)
    }
}

fn turn(steps: usize) -> Complex {
    Complex::cis(TAU * steps as f64 / DIRECTIONS as f64)
}

/// Each leg to ground and then between phases, with the direction that its voltage has at this `centre`.
fn axes(centre: &Vector, phases: usize) -> Vec<(Leg, Complex)> {
    let pairs = (0..phases).flat_map(|to| (0..to).map(move |from| (from, Some(to))));
    let legs =
        (0..phases).map(|from| (from, None)).chain(pairs).map(|(from, to)| Leg { from, to, nominal: 1.0 });
    legs.map(|leg| (leg, Complex::cis(leg.voltage(&phasors(centre)).arg()))).collect()
}

/// The direction among a bus's phasors that is this `way` for one of its legs.
pub fn on_leg(leg: &Leg, way: Complex) -> Vector {
    padded::incidence(leg).tr_mul(&padded::vector(&[way]))
}
