//! Quadratic forms in the real and imaginary parts of a few phasors, and their partial minimisation.

mod wire;

use feederwide_model::{Complex, Phasors};
use nalgebra::{DMatrix, Matrix2};
use std::ops::Range;

/// Phasors that are affine in a form's variables. Each has a row: its value at the centre, and then its derivatives in
/// the real and the imaginary part of each variable.
pub type Affine = DMatrix<Complex>;

/// This share is taken off the diagonal before any elimination. That only lowers the form, and by far more than the
/// elimination's rounding can raise it.
const ELIMINATION_MARGIN: f64 = 1e-13;

/// The function `zᵀ matrix z`, where `z` is 1 followed by the parts of the variables' offsets from `centre`.
#[derive(Clone, Debug)]
pub struct Form {
    centre: Phasors,
    matrix: DMatrix<f64>,
    /// By how much its own bus has raised it, for the room that the optimum keeps. That does not travel.
    pub credit: f64,
}

impl Form {
    /// The zero function of some groups of variables. Also gives each group, for building terms from.
    pub fn zero<const GROUPS: usize>(centres: [&Phasors; GROUPS]) -> (Self, [Affine; GROUPS]) {
        let all: Vec<_> = centres.into_iter().flatten().copied().collect();
        let size = 1 + 2 * all.len();
        let form = Self { matrix: DMatrix::zeros(size, size), centre: all.into(), credit: 0.0 };
        let mut end = 0;
        let groups = centres.map(|group| {
            end += group.len();
            form.variables(end - group.len()..end)
        });
        (form, groups)
    }

    fn variables(&self, range: Range<usize>) -> Affine {
        let mut phasors = Affine::zeros(range.len(), self.matrix.ncols());
        for (row, at) in range.enumerate() {
            phasors[(row, 0)] = self.centre[at];
            (phasors[(row, 1 + 2 * at)], phasors[(row, 2 + 2 * at)]) = (Complex::ONE, Complex::I);
        }
        phasors
    }

    /// The centre of the second half of the variables, which are a cut's currents.
    pub fn current_centre(&self) -> Phasors {
        self.centre.rows(self.centre.len() / 2, self.centre.len() / 2).into()
    }

    /// The value at the centre.
    pub fn constant(&self) -> f64 {
        self.matrix[0]
    }

    pub fn with_credit(self, credit: f64) -> Self {
        Self { credit, ..self }
    }

    pub fn add_constant(&mut self, constant: f64) {
        self.matrix[0] += constant;
    }

    /// Adds `Re(factor · Σ conj(left) right)`. Most entries of `left` are zero, and take no time.
    pub fn add_product(&mut self, factor: impl Into<Complex>, left: &Affine, right: &Affine) {
        let ((rows, size), half) = (left.shape(), factor.into() / 2.0);
        assert_eq!((right.shape(), self.matrix.nrows()), ((rows, size), size), "the matrices fit together");
        let (sum, right) = (self.matrix.as_mut_slice(), right.as_slice());
        for (at, entry) in left.as_slice().iter().enumerate().filter(|(_, entry)| **entry != Complex::ZERO) {
            let (row, one, weight) = (at % rows, at / rows, half * entry.conj());
            for other in 0..size {
                let term = (weight * right[row + rows * other]).re;
                sum[one + size * other] += term;
                sum[other + size * one] += term;
            }
        }
    }

    /// Adds `weight · Σ |phasors|²`.
    pub fn add_square(&mut self, weight: f64, phasors: &Affine) {
        self.add_product(weight, phasors, phasors);
    }

    /// Adds `xᵀ weights x`, where `x` holds the real and the imaginary part of `phasor`.
    pub fn add_weighted_square(&mut self, weights: &Matrix2<f64>, phasor: &Affine) {
        let weighted = phasor.map(|Complex { re, im }| {
            Complex::new(weights.m11 * re + weights.m12 * im, weights.m21 * re + weights.m22 * im)
        });
        self.add_product(1.0, phasor, &weighted);
    }

    /// Adds `weight |residual|² - Re(conj(multiplier) residual)`, which is nothing in any power flow if `residual` is.
    pub fn add_constraint(&mut self, residual: &Affine, multiplier: &Phasors, weight: f64) {
        self.add_product(1.0, residual, &less(residual.scale(weight), multiplier));
    }

    /// Adds the form of a cut, at these voltages and currents.
    pub fn add_cut(&mut self, cut: &Self, voltage: &Affine, current: &Affine) {
        let (size, cut_size) = (self.matrix.nrows(), cut.matrix.nrows());
        // The cut's `z` is a matrix times this form's. These are its entries that are not zero.
        let mut change = vec![(0, 0, 1.0)];
        for (at, phasor) in voltage.row_iter().chain(current.row_iter()).enumerate() {
            for column in 0..size {
                let entry = if column == 0 { phasor[0] - cut.centre[at] } else { phasor[column] };
                let parts = [(1 + 2 * at, column, entry.re), (2 + 2 * at, column, entry.im)];
                change.extend(parts.into_iter().filter(|(.., part)| *part != 0.0));
            }
        }
        let mut half_way = DMatrix::zeros(cut_size, size);
        add_columns(&mut half_way, &cut.matrix, &change);
        add_columns(&mut self.matrix, &half_way.transpose(), &change);
    }

    /// The least value over all but the first `kept` variables, as a form in those. Nothing if there is no least value.
    pub fn minimised(mut self, kept: usize) -> Option<Self> {
        let (size, left) = (self.matrix.nrows(), 1 + 2 * kept);
        let entries = self.matrix.as_mut_slice();
        entries.iter_mut().step_by(size + 1).for_each(|own| *own -= ELIMINATION_MARGIN * own.abs());
        for last in (left..size).rev() {
            let (rest, eliminated) = entries.split_at_mut(size * last);
            let pivot = Some(eliminated[last]).filter(|pivot| *pivot > 0.0)?;
            for (at, column) in rest.chunks_mut(size).enumerate().filter(|(at, _)| eliminated[*at] != 0.0) {
                let factor = eliminated[at] / pivot;
                column[..=at].iter_mut().zip(&*eliminated).for_each(|(own, other)| *own -= factor * other);
            }
        }
        let matrix =
            DMatrix::from_fn(left, left, |row, column| entries[row.min(column) + size * row.max(column)]);
        let is_finite = matrix.as_slice().iter().all(|entry| entry.abs() < 1e30);
        is_finite.then(|| Self { centre: self.centre.rows(0, kept).into(), matrix, credit: 0.0 })
    }

    /// A cut's form, if its side is paid for its voltages, pays for its currents, and meets this curvature in the voltages.
    pub fn priced(&self, voltage_price: &Phasors, current_price: &Phasors, stiffness: f64) -> Self {
        let (mut form, phases) = (self.clone(), voltage_price.len());
        let moved = less(self.variables(0..phases), &self.centre.rows(0, phases).into());
        form.add_constraint(&moved, voltage_price, stiffness);
        form.add_constraint(&self.variables(phases..2 * phases), &-current_price, 0.0);
        form
    }

    /// The least eigenvalue of a cut's form, with its currents as shares of `size_mva`. Negative if it has no least value.
    pub fn least_curvature(&self, size_mva: f64) -> f64 {
        const MOST_ITERATIONS: usize = 100;
        let size = 2 * self.centre.len();
        let scale = |at: usize| if at < size / 2 { 1.0 } else { size_mva };
        let scaled = DMatrix::from_fn(size, size, |a, b| self.matrix[(1 + a, 1 + b)] * scale(a) * scale(b));
        let eigen = scaled.try_symmetric_eigen(1e-12, MOST_ITERATIONS);
        eigen.map_or(f64::NEG_INFINITY, |eigen| eigen.eigenvalues.min())
    }
}

/// Adds to `sum` the product of `matrix` and the matrix that has only these entries, each with its row and its column.
fn add_columns(sum: &mut DMatrix<f64>, matrix: &DMatrix<f64>, entries: &[(usize, usize, f64)]) {
    let (rows, sum, matrix) = (matrix.nrows(), sum.as_mut_slice(), matrix.as_slice());
    for &(from, to, weight) in entries {
        let terms = &matrix[rows * from..][..rows];
        sum[rows * to..][..rows].iter_mut().zip(terms).for_each(|(own, term)| *own += weight * term);
    }
}

/// Some phasors, less a constant.
pub fn less(mut phasors: Affine, constant: &Phasors) -> Affine {
    phasors.column_mut(0).axpy(-Complex::ONE, constant, Complex::ONE);
    phasors
}
