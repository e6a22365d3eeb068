//! Hermitian quadratic forms in a few phasors, and their partial minimisation.

use crate::tuning::TYPICAL_OFFSET;
use crate::wire::{Reader, Writer, nearest};
use feederwide_model::{Complex, MOST_PHASES, Phasors};
use nalgebra::DMatrix;
use std::ops::Range;

/// Phasors that are affine in a form's variables: a row for each, with its value at the centre in the first column.
pub type Affine = DMatrix<Complex>;

/// This share is taken off the diagonal before any elimination. That only lowers the form, and by far more than the
/// elimination's rounding can raise it.
const ELIMINATION_MARGIN: f64 = 1e-13;

/// The real function `zᴴ matrix z`, where `z` is 1 followed by the variables' offsets from `centre`.
#[derive(Clone, Debug)]
pub struct Form {
    centre: Phasors,
    matrix: DMatrix<Complex>,
}

impl Form {
    pub const MAX_BYTES: usize = 4 * (4 * MOST_PHASES + (1 + 2 * MOST_PHASES).pow(2)) + 4;

    /// The zero function of some groups of variables. Also gives each group, for building terms from.
    pub fn zero<const GROUPS: usize>(centres: [&Phasors; GROUPS]) -> (Self, [Affine; GROUPS]) {
        let all: Vec<_> = centres
            .iter()
            .flat_map(|group| group.iter())
            .map(|at| Complex::new(nearest(at.re), nearest(at.im)))
            .collect();
        let form = Self { matrix: DMatrix::zeros(1 + all.len(), 1 + all.len()), centre: all.into() };
        let mut end = 0;
        let groups = centres.map(|group| {
            end += group.len();
            form.variables(end - group.len()..end)
        });
        (form, groups)
    }

    fn variables(&self, range: Range<usize>) -> Affine {
        Affine::from_fn(range.len(), self.matrix.ncols(), |row, column| match column {
            0 => self.centre[range.start + row],
            _ => f64::from(column == 1 + range.start + row).into(),
        })
    }

    /// The centre of the second half of the variables, which are a cut's currents.
    pub fn current_centre(&self) -> Phasors {
        self.centre.rows(self.centre.len() / 2, self.centre.len() / 2).into()
    }

    /// The value at the centre.
    pub fn constant(&self) -> f64 {
        self.matrix[0].re
    }

    pub fn add_constant(&mut self, constant: f64) {
        self.matrix[0] += constant;
    }

    /// Adds `Re(factor · Σ conj(left) right)`.
    pub fn add_product(&mut self, factor: impl Into<Complex>, left: &Affine, right: &Affine) {
        let half = factor.into() / 2.0;
        add_adjoint_product(&mut self.matrix, half, left, right);
        add_adjoint_product(&mut self.matrix, half.conj(), right, left);
    }

    /// Adds `weight · Σ |phasors|²`.
    pub fn add_square(&mut self, weight: f64, phasors: &Affine) {
        add_adjoint_product(&mut self.matrix, weight.into(), phasors, phasors);
    }

    /// Adds `weight |residual|² - Re(conj(multiplier) residual)`, which is nothing in any power flow if `residual` is.
    pub fn add_constraint(&mut self, residual: &Affine, multiplier: &Phasors, weight: f64) {
        let mut constant = Affine::zeros(residual.nrows(), residual.ncols());
        constant.set_column(0, multiplier);
        self.add_square(weight, residual);
        self.add_product(-1.0, &constant, residual);
    }

    /// Adds the form of a cut, at these voltages and currents.
    pub fn add_cut(&mut self, cut: &Self, voltage: &Affine, current: &Affine) {
        let phases = voltage.nrows();
        let change = Affine::from_fn(1 + 2 * phases, self.matrix.ncols(), |row, column| {
            let Some(row) = row.checked_sub(1) else { return f64::from(column == 0).into() };
            let entry = if row < phases { voltage[(row, column)] } else { current[(row - phases, column)] };
            if column == 0 { entry - cut.centre[row] } else { entry }
        });
        let mut half_way = DMatrix::zeros(change.ncols(), change.nrows());
        add_adjoint_product(&mut half_way, Complex::ONE, &change, &cut.matrix);
        add_adjoint_product(&mut self.matrix, Complex::ONE, &change, &half_way.adjoint());
    }

    /// The least value over all but the first `kept` variables, as a form in those. Nothing if there is no least value.
    pub fn minimised(mut self, kept: usize) -> Option<Self> {
        for at in 0..self.matrix.nrows() {
            let diagonal = self.matrix[(at, at)].re;
            self.matrix[(at, at)] = (diagonal - ELIMINATION_MARGIN * diagonal.abs()).into();
        }
        for last in (1 + kept..self.matrix.nrows()).rev() {
            let pivot = Some(self.matrix[(last, last)].re).filter(|pivot| *pivot > 0.0)?;
            for column in 0..last {
                let factor = self.matrix[(column, last)].conj() / pivot;
                for row in 0..=column {
                    let change = self.matrix[(row, last)] * factor;
                    self.matrix[(row, column)] -= change;
                }
            }
        }
        let matrix = DMatrix::from_fn(1 + kept, 1 + kept, |row, column| match row.cmp(&column) {
            std::cmp::Ordering::Less => self.matrix[(row, column)],
            std::cmp::Ordering::Equal => self.matrix[(row, row)].re.into(),
            std::cmp::Ordering::Greater => self.matrix[(column, row)].conj(),
        });
        matrix
            .iter()
            .all(|entry| entry.norm_sqr() < 1e60)
            .then(|| Self { centre: self.centre.rows(0, kept).into(), matrix })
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
        let size = self.centre.len();
        let scale = |at: usize| if at < size / 2 { 1.0 } else { size_mva };
        let scaled = DMatrix::from_fn(size, size, |a, b| self.matrix[(1 + a, 1 + b)] * scale(a) * scale(b));
        let eigen = scaled.try_symmetric_eigen(1e-12, MOST_ITERATIONS);
        eigen.map_or(f64::NEG_INFINITY, |eigen| eigen.eigenvalues.min())
    }

    /// Writes a cut's form that is nowhere higher.
    ///
    /// An error `e` off the diagonal adds at most `2 |e| |a| |b| <= |e| (t |a|² + |b|² / t)` for any `t`, and that is
    /// taken off the diagonal. `t` is the ratio of the typical sizes of `b` and `a`.
    pub fn write(&self, out: &mut Writer, size_mva: f64) {
        let size = self.matrix.nrows();
        let typical = |at: usize| match at {
            0 => 1.0,
            _ if at <= size / 2 => TYPICAL_OFFSET,
            _ => TYPICAL_OFFSET * size_mva,
        };
        let mut write_near = |number: Complex| out.near(number.re) + out.near(number.im);
        let moved: f64 = self.centre.iter().map(|at| write_near(*at)).sum();
        assert!(moved == 0.0, "a form's centre is chosen from what the wire can carry");
        let mut diagonal = self.matrix.map_diagonal(|entry| entry.re);
        for (row, column) in above_diagonal(size) {
            let (error, ratio) = (write_near(self.matrix[(row, column)]), typical(column) / typical(row));
            diagonal[row] -= error * ratio;
            diagonal[column] -= error / ratio;
        }
        out.exact(diagonal[0]);
        diagonal.iter().skip(1).for_each(|entry| _ = out.down(*entry));
    }

    pub fn read(input: &mut Reader, phases: usize) -> Option<Self> {
        let size = 1 + 2 * phases;
        let mut complex = || Some(Complex::new(input.finite()?, input.finite()?));
        let centre = (1..size).map(|_| complex()).collect::<Option<Vec<_>>>()?.into();
        let mut matrix = DMatrix::zeros(size, size);
        for (row, column) in above_diagonal(size) {
            let entry = complex()?;
            (matrix[(row, column)], matrix[(column, row)]) = (entry, entry.conj());
        }
        for at in 0..size {
            matrix[(at, at)] = if at == 0 { input.exact()? } else { input.finite()? }.into();
        }
        Some(Self { centre, matrix })
    }
}

/// Adds `factor leftᴴ right` to `sum`. Most entries of `left` are zero, and take no time.
fn add_adjoint_product(sum: &mut DMatrix<Complex>, factor: Complex, left: &Affine, right: &DMatrix<Complex>) {
    let (rows, size) = left.shape();
    assert_eq!((right.nrows(), sum.shape()), (rows, (size, right.ncols())), "the matrices fit together");
    let (columns, sum, right) = (right.ncols(), sum.as_mut_slice(), right.as_slice());
    for (at, entry) in left.as_slice().iter().enumerate().filter(|(_, entry)| **entry != Complex::ZERO) {
        let (row, variable, weight) = (at % rows, at / rows, factor * entry.conj());
        for column in 0..columns {
            sum[variable + size * column] += weight * right[row + rows * column];
        }
    }
}

/// Some phasors, less a constant.
pub fn less(mut phasors: Affine, constant: &Phasors) -> Affine {
    phasors.column_mut(0).axpy(-Complex::ONE, constant, Complex::ONE);
    phasors
}

fn above_diagonal(size: usize) -> impl Iterator<Item = (usize, usize)> {
    (1..size).flat_map(|column| (0..column).map(move |row| (row, column)))
}
