//! The affine algebra in which buses describe their side of a line.
//!
//! Two vectors meet wherever the tree is cut:
//!
//! - the *demand* `y`: what the far side draws, and `m`, what raising its voltage would cost it;
//! - the *supply* `u`: what the source's side charges, and the voltage it delivers.
//!
//! The far side says `y = a + A u` and the source's side says `u = b + B y`. Each is the gradient of a
//! quadratic saddle function, so `A` and `B` are symmetric: they are the penalty matrices of the augmented
//! Lagrangian, and `a` and `b` hold its multipliers. `docs/develop/solver.md` derives all this.

use crate::feedback::Feedback;
use nalgebra::{SMatrix, SVector};
use std::ops::{Add, Sub};

/// A demand or a supply.
pub type Vector<const D: usize> = SVector<f64, D>;
pub type Matrix<const D: usize> = SMatrix<f64, D, D>;

/// An affine map from supply to demand, or from demand to supply.
#[derive(Clone, Copy, Debug)]
pub struct Response<const D: usize> {
    pub offset: Vector<D>,
    pub slope: Matrix<D>,
}

impl<const D: usize> Response<D> {
    pub fn constant(value: Vector<D>) -> Self {
        Self { offset: value, slope: Matrix::zeros() }
    }

    /// The response with this slope that gives `output` for `input`.
    pub fn through(input: &Vector<D>, output: Vector<D>, slope: Matrix<D>) -> Self {
        Self { offset: output - slope * input, slope }
    }

    pub fn at(&self, input: &Vector<D>) -> Vector<D> {
        self.slope * input + self.offset
    }

    /// The response to a further input when `other` is already connected: solves `out = self(other(out) + in)`.
    #[inline]
    pub fn loaded_with(&self, other: &Self) -> Self {
        if D <= MOST_BY_FORMULA {
            let gain = closed_loop(self.slope * other.slope);
            return Self { offset: gain * self.at(&other.offset), slope: gain * self.slope };
        }
        if other.slope.as_slice().iter().all(|&entry| entry == 0.0) {
            return Self { offset: self.at(&other.offset), slope: self.slope };
        }
        let feedback = Feedback::of(&self.slope, &other.slope);
        Self { offset: feedback.close(self.at(&other.offset)), slope: feedback.close_own(&self.slope) }
    }
}

/// Up to this size an inverse has a formula, which is faster than [`Feedback`].
const MOST_BY_FORMULA: usize = 3;

/// `(I - open_loop)⁻¹`. Only a neighbour's absurd message can make that singular; it is then ignored.
#[inline]
pub fn closed_loop<const D: usize>(open_loop: Matrix<D>) -> Matrix<D> {
    (Matrix::<D>::identity() - open_loop).try_inverse().unwrap_or_else(Matrix::identity)
}

/// `(I - own other)⁻¹ input`.
#[inline]
pub fn through_loop<const D: usize>(own: &Matrix<D>, other: &Matrix<D>, input: Vector<D>) -> Vector<D> {
    if D <= MOST_BY_FORMULA {
        closed_loop(own * other) * input
    } else {
        Feedback::of(own, other).close(input)
    }
}

impl<const D: usize> Add for Response<D> {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { offset: self.offset + other.offset, slope: self.slope + other.slope }
    }
}

impl<const D: usize> Sub for Response<D> {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { offset: self.offset - other.offset, slope: self.slope - other.slope }
    }
}
