//! The affine maps with which unbalanced buses describe their side of a line.
//!
//! At a cut, the *supply* is `w = (V, π)`: the voltages, and the price of drawing more current. The *demand* is
//! `y = (m, I)`: the price of raising those voltages, and the currents drawn. As in the balanced solver, the far side
//! says `y = a + A w`, the source's side says `w = b + B y`, and both slopes are symmetric.
//!
//! Each phase has four real coordinates, so `D` is 4, 8 or 12. Phases that a line does not have are zero.

use feederwide_model::{Complex, Phases, Phasors};
use nalgebra::{DMatrix, Matrix2, SMatrix, SVector};
use std::ops::{Add, Sub};

pub type Vector<const D: usize> = SVector<f64, D>;
pub type Matrix<const D: usize> = SMatrix<f64, D, D>;

/// The real coordinates of one phase.
pub const PER_PHASE: usize = 4;

/// Which of a phase's two complex numbers is meant.
#[derive(Clone, Copy, Debug)]
pub enum Part {
    /// In a supply the voltage, and in a demand its price.
    Voltage = 0,
    /// In a demand the current, and in a supply its price.
    Current = 2,
}

impl Part {
    /// Where this part of a phase begins.
    pub fn index(self, phase: usize) -> usize {
        PER_PHASE * phase + self as usize
    }

    pub fn of<const D: usize>(self, vector: &Vector<D>, phase: usize) -> Complex {
        Complex::new(vector[self.index(phase)], vector[self.index(phase) + 1])
    }

    pub fn phasors<const D: usize>(self, vector: &Vector<D>, phases: usize) -> Phasors {
        Phasors::from_fn(phases, |phase, _| self.of(vector, phase))
    }

    /// The greatest magnitude among the phases.
    pub fn greatest<const D: usize>(self, vector: &Vector<D>) -> f64 {
        (0..D / PER_PHASE).map(|phase| self.of(vector, phase).norm_sqr()).fold(0.0, f64::max).sqrt()
    }
}

/// The matrix that takes the part `from` of each phase, applies `complex`, and puts the result in the part `to`.
pub fn between_parts<const D: usize, T: Copy + Into<Complex>>(
    to: Part,
    complex: &DMatrix<T>,
    from: Part,
) -> Matrix<D> {
    let mut whole = Matrix::<D>::zeros();
    for (row, column) in
        (0..complex.nrows()).flat_map(|row| (0..complex.ncols()).map(move |column| (row, column)))
    {
        let Complex { re, im } = complex[(row, column)].into();
        whole
            .fixed_view_mut::<2, 2>(to.index(row), from.index(column))
            .copy_from(&Matrix2::new(re, -im, im, re));
    }
    whole
}

/// An ideal transformer, or a choice of phases: a real matrix that acts on both parts of a supply.
#[derive(Clone, Copy)]
pub struct Ratio<const D: usize>(Option<Matrix<D>>);

impl<const D: usize> Ratio<D> {
    /// Most lines continue all their parent's phases. That is kept as nothing, and costs nothing.
    pub fn new(ratio: &DMatrix<f64>) -> Self {
        let is_identity = ratio.shape() == (D / PER_PHASE, D / PER_PHASE) && ratio.is_identity(0.0);
        let on = |part| between_parts::<D, f64>(part, ratio, part);
        Self((!is_identity).then(|| on(Part::Voltage) + on(Part::Current)))
    }

    /// Picks the phases of `part` out of `all`.
    pub fn selecting(part: &Phases, all: &Phases) -> Self {
        if part == all && all.count() == D / PER_PHASE {
            return Self(None);
        }
        let mut matrix = Matrix::<D>::zeros();
        for (row, &digit) in part.digits().iter().enumerate() {
            let column = all.position(digit).expect("a child's phases are among its parent's");
            matrix
                .fixed_view_mut::<PER_PHASE, PER_PHASE>(PER_PHASE * row, PER_PHASE * column)
                .fill_diagonal(1.0);
        }
        Self(Some(matrix))
    }

    /// The same transformer as it acts on a demand, which travels the other way.
    pub fn reversed(&self) -> Self {
        Self(self.0.map(|matrix| matrix.transpose()))
    }

    pub fn apply(&self, vector: &Vector<D>) -> Vector<D> {
        self.0.as_ref().map_or(*vector, |matrix| matrix * vector)
    }

    /// `response` as it appears on the other side.
    pub fn transform(&self, response: Response<D>) -> Response<D> {
        let Some(matrix) = &self.0 else { return response };
        Response { offset: matrix * response.offset, slope: matrix * response.slope * matrix.transpose() }
    }
}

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

    /// The gradient of the quadratic form `xᵀ matrix x`.
    pub fn gradient_of(matrix: Matrix<D>) -> Self {
        Self { offset: Vector::zeros(), slope: matrix + matrix.transpose() }
    }

    /// The response with this slope that gives `output` for `input`.
    pub fn through(input: &Vector<D>, output: Vector<D>, slope: Matrix<D>) -> Self {
        Self { offset: output - slope * input, slope }
    }

    pub fn at(&self, input: &Vector<D>) -> Vector<D> {
        self.slope * input + self.offset
    }

    /// The response to a further input when `other` is already connected: solves `out = self(other(out) + in)`.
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

/// `(I - open_loop)⁻¹`. Only a neighbour's absurd message can make that singular; it is then ignored.
///
/// No other part of a step costs as much. This is Gauss-Jordan elimination on whole columns of a fixed size, which
/// compiles to vector instructions.
pub fn closed_loop<const D: usize>(open_loop: Matrix<D>) -> Matrix<D> {
    let (mut left, mut inverse): ([[f64; D]; D], [[f64; D]; D]) =
        ((Matrix::<D>::identity() - open_loop).into(), Matrix::<D>::identity().into());
    for row in 0..D {
        let best = (row..D)
            .fold(row, |best, at| if left[at][row].abs() > left[best][row].abs() { at } else { best });
        left.swap(row, best);
        inverse.swap(row, best);
        if !left[row][row].is_normal() {
            return Matrix::identity();
        }
        let scale = left[row][row].recip();
        let pivots = [left[row], inverse[row]].map(|column| column.map(|entry| entry * scale));
        for column in 0..D {
            let factor = left[column][row];
            for at in 0..D {
                left[column][at] -= factor * pivots[0][at];
                inverse[column][at] -= factor * pivots[1][at];
            }
        }
        [left[row], inverse[row]] = pivots;
    }
    inverse.into()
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
