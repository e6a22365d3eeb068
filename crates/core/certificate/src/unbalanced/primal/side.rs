//! What the primal half says about one side of a cut.

use super::conditions::{Condition, condense, most_conditions, slope_bytes};
use super::enclosure::{Enclosure, Region, Scope};
use super::paraboloid::{Paraboloid, Substitution, read_vector};
use crate::Obstacle;
use crate::wire::{GREATEST_SCALE, Reader, Writer, nearest, scale_above};
use feederwide_model::padded::{Matrix, Vector, phasors};
use feederwide_model::{Complex, MOST_PHASES, Phasors, Port, Zonotope};

/// For every input that lies in `region` and meets the `conditions`, and for all the errors that its legs' tangents
/// can have: every bus on this side is near its estimate and within its limits, and the side answers with `output` at
/// no more than `cost`. For the ranges, the region and the conditions are those of that [`Scope`], and the cost is not bounded.
///
/// A subtree's input is the voltage at the cut, and its output is the current. For the rest of the tree it is the reverse.
#[derive(Clone, Debug)]
pub struct Side {
    pub(super) region: Region,
    pub(super) conditions: Vec<Condition>,
    pub(super) output: Enclosure,
    pub(super) cost: Paraboloid,
    /// At most its fixed real load.
    pub(super) fixed_load: f64,
}

impl Side {
    pub const MAX_BYTES: usize = {
        let (phases, coordinates) = (MOST_PHASES, 2 * MOST_PHASES);
        // A region and an output each have a phasor and a size for each phase.
        let (paraboloid, phasors) = (4 * (coordinates + 1) + 3 * phases, 4 * coordinates + 3 * phases);
        let ranges = 3 * phases + 1 + 2 * Zonotope::BOX_NUMBERS * Zonotope::MOST_BOXES;
        let slope = 1 + 3 * coordinates * coordinates;
        2 * phasors + slope + paraboloid + 3 + 1 + ranges + Condition::MAX_BYTES
    };

    /// A side that has nothing in it yet.
    pub(super) fn empty(region: Region, output: Enclosure) -> Self {
        Self { cost: Paraboloid::constant(0.0), region, conditions: Vec::new(), output, fixed_load: 0.0 }
    }

    /// Takes on the limits and the cost of a `part`, whose `input` is a function of this side's. The region may shrink.
    pub(super) fn include(&mut self, part: &Self, input: &Enclosure) -> Result<(), Obstacle> {
        self.region.shrink_to_keep(input, &part.region).ok_or(Obstacle::Residual)?;
        let offset = input.less(&part.region.centre);
        let substitutions =
            [Scope::Expected, Scope::Ranges].map(|scope| Substitution::new(&offset, &self.region, scope));
        self.conditions
            .extend(part.conditions.iter().map(|one| one.after(&substitutions[one.scope as usize])));
        self.cost += part.cost.after(&substitutions[Scope::Expected as usize]);
        self.fixed_load += part.fixed_load;
        Ok(())
    }

    /// Leaves few enough conditions for the wire. Where the input has no phases they are numbers, and are all checked.
    pub fn condensed(mut self) -> Result<Self, Obstacle> {
        if !self.output.spread.reach().iter().all(|reach| *reach < GREATEST_SCALE.sqrt()) {
            return Err(Obstacle::Residual);
        }
        let most = most_conditions(self.has_ranges());
        self.conditions = condense(self.conditions, &self.region, most)?;
        Ok(self)
    }

    pub fn trace_to(&mut self, port: Port) {
        self.conditions.iter_mut().for_each(|condition| condition.origin = Some(port));
    }

    /// Before it is [condensed](Self::condensed): the origins of the conditions on the ranges that hold nowhere, each once.
    pub fn failing_for_ranges(&self) -> Vec<Option<Port>> {
        let fails = |one: &&Condition| one.scope == Scope::Ranges && one.holds_nowhere(&self.region);
        let mut origins = Vec::from_iter(self.conditions.iter().filter(fails).map(|one| one.origin));
        origins.sort_unstable();
        origins.dedup();
        origins
    }

    /// Whether it says anything else of the ranges than of the expected point.
    pub fn has_ranges(&self) -> bool {
        !self.output.spread.is_zero() || self.region.range_radii != self.region.radii
    }

    /// The voltages at the cut, as the wire carries them. The box about the spread lies along these.
    fn axes(region: &Region, output: &Vector, is_subtree: bool) -> [Complex; MOST_PHASES] {
        phasors(&if is_subtree { &region.centre } else { output }.map(nearest))
    }

    /// The voltages and the currents at the centre of the region, as the wire carries them.
    pub fn at_cut(&self, is_subtree: bool) -> [Phasors; 2] {
        let [input, output] = [&self.region.centre, &self.output.value]
            .map(|parts| Phasors::from_column_slice(&phasors(&parts.map(nearest))[..self.phases()]));
        if is_subtree { [input, output] } else { [output, input] }
    }

    pub fn phases(&self) -> usize {
        self.region.phases
    }

    /// The bound on the cost, at the centre of the region.
    pub fn cost(&self) -> f64 {
        self.cost.value
    }

    pub fn fixed_load(&self) -> f64 {
        self.fixed_load
    }

    pub fn write(&self, out: &mut Writer, is_subtree: bool) {
        let (Self { region, output, .. }, mut error) = (self, self.output.error);
        let (widest, phases, size) = (region.widest(), region.phases, 2 * region.phases);
        let moved: f64 = (0..size).map(|at| out.near(region.centre[at])).sum();
        assert!(moved == 0.0, "a region's centre is chosen from what the wire can carry");
        (0..phases).for_each(|at| out.short_down(region.radii[at]));
        let scale = scale_above(output.slope.amax()).min(GREATEST_SCALE);
        out.scale(scale);
        for row in 0..size {
            let rounding = |at| scale * out.fraction(output.slope[(row, at)] / scale) * widest[at / 2];
            error[row / 2] += (0..size).map(rounding).sum::<f64>();
        }
        (0..size).for_each(|row| error[row / 2] += out.near(output.value[row]));
        (0..phases).for_each(|at| out.short_up(error[at]));
        self.cost.write(out, region);
        out.short_up(-self.fixed_load);
        let extents = output.spread.boxed(&Self::axes(region, &output.value, is_subtree)[..phases]);
        out.byte(((extents.len() / Zonotope::BOX_NUMBERS) << 4 | self.conditions.len()) as u8);
        self.conditions
            .iter()
            .for_each(|condition| condition.write(out, region, slope_bytes(self.conditions.len())));
        if self.has_ranges() {
            (0..phases).for_each(|at| out.short_down(region.range_radii[at]));
            out.scaled_up(&extents);
        }
    }

    pub fn read(input: &mut Reader, phases: usize, is_subtree: bool, has_ranges: bool) -> Option<Self> {
        let size = 2 * phases;
        let (centre, radii) =
            (read_vector(input, size, Reader::finite)?, read_vector(input, phases, Reader::short_size)?);
        let mut region = Region { phases, centre, radii, range_radii: radii };
        let (mut slope, scale) = (Matrix::zeros(), input.scale()?);
        for row in 0..size {
            let entries: Vector = read_vector(input, size, Reader::fraction)?;
            slope.set_row(row, &(scale * entries.transpose()));
        }
        let (value, error) =
            (read_vector(input, size, Reader::finite)?, read_vector(input, phases, Reader::short_size)?);
        let mut output = Enclosure { slope, value, error, spread: Zonotope::default() };
        let (cost, fixed_load) = (Paraboloid::read(input, phases)?, -input.short()?);
        let (boxes, count) = input.byte().map(|both| (usize::from(both >> 4), both & 15))?;
        let count = Some(count).filter(|count| usize::from(*count) <= most_conditions(has_ranges))?;
        let conditions = (0..count)
            .map(|_| Condition::read(input, phases, slope_bytes(count.into())))
            .collect::<Option<_>>()?;
        if has_ranges {
            region.range_radii = read_vector(input, phases, Reader::short_size)?;
            let extents = input.scaled(Zonotope::BOX_NUMBERS * boxes)?;
            output.spread =
                Zonotope::from_box(&extents, &Self::axes(&region, &output.value, is_subtree)[..phases]);
        }
        Some(Self { region, conditions, output, cost, fixed_load })
    }
}
