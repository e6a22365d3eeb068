//! Phasors that are affine in some other phasors, give or take a bounded error.

use crate::tuning::WEAK_GAIN_SHARE;
use derive_more::Add;
use feederwide_model::padded::{self, Matrix, PerPhasor, Vector, magnitudes};
use feederwide_model::{Complex, Leg, Zonotope};
use nalgebra::{Matrix3, Vector2};

/// One disc for each phasor of a variable. The variable's *offset* is its distance from `centre`.
#[derive(Clone, Debug)]
pub struct Region {
    /// How many phasors it has. The others have no radius.
    pub phases: usize,
    pub centre: Vector,
    /// Those that the variable must keep to at the expected point.
    pub radii: PerPhasor,
    /// Those that it must keep to whatever the devices do within their ranges.
    pub range_radii: PerPhasor,
}

/// What a statement holds for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Scope {
    /// Every device is at its frozen setpoint.
    Expected,
    /// Some may be anywhere in their ranges.
    Ranges,
}

impl Region {
    /// Discs of one radius, whose centres are as near to `estimate` as the wire can say.
    pub fn around(estimate: &[Complex], radius: f64) -> Self {
        let (phases, centre) = (estimate.len(), padded::vector(estimate).map(crate::wire::nearest));
        Self { phases, centre, radii: on_each(phases, radius), range_radii: on_each(phases, radius) }
    }

    /// The same discs, with so much more room for the ranges.
    pub fn widened(self, more: f64) -> Self {
        Self { range_radii: self.radii + on_each(self.phases, more), ..self }
    }

    pub fn radii_for(&self, scope: Scope) -> &PerPhasor {
        match scope {
            Scope::Expected => &self.radii,
            Scope::Ranges => &self.range_radii,
        }
    }

    /// The radii within which the variable stays in either case.
    pub fn widest(&self) -> PerPhasor {
        self.radii.sup(&self.range_radii)
    }

    /// The variable itself.
    pub fn variable(&self) -> Enclosure {
        Enclosure { slope: padded::identity(self.phases), ..Enclosure::constant(self.centre) }
    }

    /// Replaces the disc of one phasor by the largest that lies both in it and in another. Fails if they do not meet.
    ///
    /// Wherever the centre moves to, the triangle inequality keeps the new disc within both.
    pub fn narrow(&mut self, phasor: usize, other_centre: Vector2<f64>, other_radius: f64) -> Option<()> {
        let (mut centre, radius) = (self.centre.fixed_rows_mut::<2>(2 * phasor), &mut self.radii[phasor]);
        let apart = other_centre - &centre;
        let shift = apart.cap_magnitude(((apart.norm() + *radius - other_radius) / 2.0).max(0.0));
        centre += shift;
        *radius = (*radius - shift.norm()).min(other_radius - (apart - shift).norm());
        self.range_radii[phasor] = *radius;
        (*radius > 0.0).then_some(())
    }
}

pub fn on_each(phases: usize, number: f64) -> PerPhasor {
    PerPhasor::from_fn(|at, _| if at < phases { number } else { 0.0 })
}

/// Shrinks `radii` until these `gains` make no more of them than there is `room` for. Fails if there is none.
///
/// A phasor that hardly bears on a row keeps its radius, or the narrowest phase would set the radii of all.
pub fn shrink(radii: &mut PerPhasor, gains: &Matrix3<f64>, room: &[f64]) -> Option<()> {
    for (row, &room) in gains.row_iter().zip(room) {
        let of_weak = |weak| {
            (row.iter().zip(&*radii).filter(|(gain, _)| **gain <= weak))
                .map(|(gain, own)| gain * own)
                .sum::<f64>()
        };
        let weak =
            Some(WEAK_GAIN_SHARE * row.sum()).filter(|&weak| of_weak(weak) < room / 4.0).unwrap_or(0.0);
        let strong: f64 = row.iter().filter(|gain| **gain > weak).sum();
        let radius = Some((room - of_weak(weak)) / strong).filter(|_| room > 0.0)?;
        radii
            .iter_mut()
            .zip(&row)
            .filter(|(_, gain)| **gain > weak)
            .for_each(|(own, _)| *own = own.min(radius));
    }
    Some(())
}

/// The phasors `value + slope · offset + w`, where each phasor of `w` has a magnitude of at most its `error`. Away from
/// the expected point, something in `spread` is added too.
#[derive(Clone, Debug, Add)]
pub struct Enclosure {
    pub value: Vector,
    pub slope: Matrix,
    pub error: PerPhasor,
    pub spread: Zonotope,
}

impl Enclosure {
    /// Phasors that do not depend on the variable.
    pub fn constant(value: Vector) -> Self {
        Self { value, slope: Matrix::zeros(), error: PerPhasor::zeros(), spread: Zonotope::default() }
    }

    /// These phasors with their variable at its centre, as a constant in another.
    pub fn at_centre(&self) -> Self {
        Self { slope: Matrix::zeros(), ..self.clone() }
    }

    /// `matrix` times these phasors.
    pub fn mapped(&self, matrix: &Matrix) -> Self {
        Self {
            value: matrix * self.value,
            slope: matrix * self.slope,
            error: if self.error == PerPhasor::zeros() { self.error } else { gains(matrix) * self.error },
            spread: self.spread.mapped(matrix),
        }
    }

    /// These phasors, less a constant.
    pub fn less(&self, constant: &Vector) -> Self {
        Self { value: self.value - constant, ..self.clone() }
    }

    /// How much of these `radii` about 0 is left for the variable's offset to use.
    pub fn room_within(&self, radii: &PerPhasor, scope: Scope) -> PerPhasor {
        let room = radii - self.error - magnitudes(&self.value);
        if scope == Scope::Ranges { room - self.spread.reach() } else { room }
    }

    /// Their values, and how far they can be from those while the variable is in this `region`.
    pub fn discs(&self, region: &Region) -> (Vector, PerPhasor) {
        (self.value, gains(&self.slope) * region.widest() + self.error + self.spread.reach())
    }

    /// One of these phasors.
    pub fn phasor(&self, index: usize) -> Self {
        self.mapped(&padded::incidence(&Leg { from: index, ..Leg::BALANCED }))
    }

    /// The same phasors in terms of another variable, of which this one's `offset` is a function.
    pub fn after(&self, offset: &Self) -> Self {
        offset.mapped(&self.slope) + self.at_centre()
    }
}

/// The most by which `matrix` can multiply the magnitude of each phasor, on its way to each other.
///
/// A 2 by 2 block is the map `z -> a z + b conj(z)` for some complex `a` and `b`, so its gain is `|a| + |b|`.
pub fn gains(matrix: &Matrix) -> Matrix3<f64> {
    Matrix3::from_fn(|row, column| {
        let block = matrix.fixed_view::<2, 2>(2 * row, 2 * column);
        let direct = Complex::new(block[(0, 0)] + block[(1, 1)], block[(1, 0)] - block[(0, 1)]);
        let conjugate = Complex::new(block[(0, 0)] - block[(1, 1)], block[(1, 0)] + block[(0, 1)]);
        (direct.norm_sqr().sqrt() + conjugate.norm_sqr().sqrt()) / 2.0
    })
}
