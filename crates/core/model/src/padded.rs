//! [Rectangular](crate::rectangular) coordinates of up to three phasors, padded with zeros to a fixed size.
//!
//! A vote takes hundreds of small products, and with sizes that vary most of its time went to allocating them.

use crate::{Complex, Leg, MOST_PHASES};
use nalgebra::{DMatrix, SMatrix, SVector};

const SIZE: usize = 2 * MOST_PHASES;

/// Those of some phasors.
pub type Vector = SVector<f64, SIZE>;
/// A real linear map between such.
pub type Matrix = SMatrix<f64, SIZE, SIZE>;
/// A number for each phasor.
pub type PerPhasor = SVector<f64, MOST_PHASES>;

/// The coordinates of some phasors.
pub fn vector(phasors: &[Complex]) -> Vector {
    Vector::from_fn(|at, _| phasors.get(at / 2).map_or(0.0, |phasor| [phasor.re, phasor.im][at % 2]))
}

/// The phasors with these coordinates.
pub fn phasors(coordinates: &Vector) -> [Complex; MOST_PHASES] {
    std::array::from_fn(|at| Complex::new(coordinates[2 * at], coordinates[2 * at + 1]))
}

/// The real matrix that acts on coordinates as `complex` acts on phasors.
pub fn matrix<T: Copy + Into<Complex>>(complex: &DMatrix<T>) -> Matrix {
    let mut real = Matrix::zeros();
    for (row, column) in (0..complex.nrows()).flat_map(|row| (0..complex.ncols()).map(move |at| (row, at))) {
        let Complex { re, im } = complex[(row, column)].into();
        real.fixed_view_mut::<2, 2>(2 * row, 2 * column).copy_from_slice(&[re, im, -im, re]);
    }
    real
}

/// The map that keeps so many phasors.
pub fn identity(phasors: usize) -> Matrix {
    Matrix::from_diagonal(&Vector::from_fn(|at, _| f64::from(at < 2 * phasors)))
}

/// The map that multiplies each phasor by its own factor.
pub fn scaling(factors: &PerPhasor) -> Matrix {
    Matrix::from_diagonal(&Vector::from_fn(|at, _| factors[at / 2]))
}

/// The map from a bus's voltages to the one across a `leg`.
pub fn incidence(leg: &Leg) -> Matrix {
    let mut rows = Matrix::zeros();
    for (phase, sign) in std::iter::once((leg.from, 1.0)).chain(leg.to.map(|to| (to, -1.0))) {
        rows.fixed_view_mut::<2, 2>(0, 2 * phase).fill_diagonal(sign);
    }
    rows
}

/// The magnitude of each phasor.
pub fn magnitudes(coordinates: &Vector) -> PerPhasor {
    phasors(coordinates).map(|phasor| phasor.norm_sqr().sqrt()).into()
}
