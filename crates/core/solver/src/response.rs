//! The affine algebra in which buses describe their side of a line.
//!
//! Two triples meet wherever the tree is cut:
//!
//! - the *demand* `y = (P, Q, m)`: what the far side draws, and `m`, what raising its voltage would cost it;
//! - the *supply* `u = (price_p, price_q, v)`: what the source's side charges, and the voltage it delivers.
//!
//! The far side says `y = a + A u` and the source's side says `u = b + B y`. Each is the gradient of a
//! quadratic saddle function, so `A` and `B` are symmetric: they are the penalty matrices of the augmented
//! Lagrangian, and `a` and `b` hold its multipliers. Down their diagonals `A` has the signs `- - +` and `B` has
//! `+ + -`. `docs/solver.md` derives all this.

use nalgebra::{Matrix3, Vector3};
use serde::{Deserialize, Serialize};
use std::ops::{Add, Sub};

/// A demand or a supply.
pub type Triple = Vector3<f64>;

/// An affine map from supply to demand, or from demand to supply.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Response {
    pub offset: Triple,
    pub slope: Matrix3<f64>,
}

impl Response {
    pub fn constant(value: Triple) -> Self {
        Self { offset: value, slope: Matrix3::zeros() }
    }

    /// The response with this slope that gives `output` for `input`.
    pub fn through(input: &Triple, output: &Triple, slope: Matrix3<f64>) -> Self {
        Self { offset: output - slope * input, slope }
    }

    pub fn at(&self, input: &Triple) -> Triple {
        self.offset + self.slope * input
    }

    /// The response to a further input when `other` is already connected: solves `out = self(other(out) + in)`.
    #[inline]
    pub fn loaded_with(&self, other: &Self) -> Self {
        let gain = closed_loop(self.slope * other.slope);
        Self { offset: gain * self.at(&other.offset), slope: gain * self.slope }
    }

    /// The response `share` of the way from this one to `other`.
    pub fn towards(&self, other: &Self, share: f64) -> Self {
        let gap = *other - *self;
        *self + Self { offset: share * gap.offset, slope: share * gap.slope }
    }
}

/// The matrices that multiply the prices by `factor`: those in a supply, and that in a demand.
pub fn price_scaling(factor: f64) -> (Matrix3<f64>, Matrix3<f64>) {
    (
        Matrix3::from_diagonal(&Triple::new(factor, factor, 1.0)),
        Matrix3::from_diagonal(&Triple::new(1.0, 1.0, factor)),
    )
}

/// `(I - open_loop)⁻¹`. Only a neighbour that breaks the sign rules can make that singular; it is then ignored.
#[inline]
pub fn closed_loop(open_loop: Matrix3<f64>) -> Matrix3<f64> {
    (Matrix3::identity() - open_loop).try_inverse().unwrap_or_else(Matrix3::identity)
}

impl Add for Response {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { offset: self.offset + other.offset, slope: self.slope + other.slope }
    }
}

impl Sub for Response {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self { offset: self.offset - other.offset, slope: self.slope - other.slope }
    }
}
