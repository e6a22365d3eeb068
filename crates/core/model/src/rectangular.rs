//! Phasors as real vectors: the real and then the imaginary part of each phasor in turn.
//!
//! A constant-power load draws a current that depends on the *conjugate* of its voltage. Its derivative is therefore
//! not a complex number but a real 2 by 2 matrix, and whatever involves such derivatives is done in these coordinates.

use crate::{Complex, Phasors};
use nalgebra::{DMatrix, DVector, Matrix2};

/// The coordinates of some phasors.
pub fn vector(phasors: &Phasors) -> DVector<f64> {
    DVector::from_iterator(2 * phasors.len(), phasors.iter().flat_map(|phasor| [phasor.re, phasor.im]))
}

/// The phasors with these coordinates.
pub fn phasors(coordinates: &[f64]) -> Phasors {
    let pairs = coordinates.as_chunks().0;
    Phasors::from_iterator(pairs.len(), pairs.iter().map(|&[re, im]| Complex::new(re, im)))
}

/// The real matrix that acts on coordinates as `complex` acts on phasors.
pub fn matrix<T: Copy + Into<Complex>>(complex: &DMatrix<T>) -> DMatrix<f64> {
    DMatrix::from_fn(2 * complex.nrows(), 2 * complex.ncols(), |row, column| {
        let entry: Complex = complex[(row / 2, column / 2)].into();
        [[entry.re, -entry.im], [entry.im, entry.re]][row % 2][column % 2]
    })
}

/// The matrix of `a -> conj(factor a)`. It is also that of the bilinear form `(a, b) -> Re(factor a b)`.
pub fn conjugated(factor: Complex) -> Matrix2<f64> {
    Matrix2::new(factor.re, -factor.im, -factor.im, -factor.re)
}
