//! A cut's form on the wire, where it is nowhere higher than it was.
//!
//! The constant 1 and each phasor have a scale, and an entry of the matrix travels as a fraction of the product of two.

use super::Form;
use crate::tuning::TYPICAL_OFFSET;
use crate::wire::{GREATEST_SCALE, Reader, Writer, scale_above};
use feederwide_model::{MOST_PHASES, Phasors};
use nalgebra::DMatrix;

/// No fraction is greater than this, so that one on the diagonal is still above -1 once it has paid for all rounding.
const GREATEST_FRACTION: f64 = 0.999;

impl Form {
    pub const MAX_BYTES: usize = {
        let size = 1 + 4 * MOST_PHASES;
        (1 + 2 * MOST_PHASES) + 3 * (size * (size + 1) / 2 - 1) + 4
    };

    /// The same form of a cut about a `centre` that its reader knows, unless the wire could not carry that.
    pub fn for_wire(&self, centre: &[Phasors; 2], size_mva: f64) -> Option<ScaledForm> {
        let (mut form, [voltage, current]) = Self::zero(centre.each_ref());
        form.add_cut(self, &voltage, &current);
        let form = form.minimised(self.centre.len())?;
        let scales = form.scales(size_mva);
        scales.iter().all(|own| *own <= GREATEST_SCALE).then_some(ScaledForm { form, scales })
    }

    /// Where two scales are too small for an entry, that one is raised first which is less when its variable has its typical size.
    fn scales(&self, size_mva: f64) -> Vec<f64> {
        let (size, phasors) = (self.matrix.nrows(), self.centre.len());
        let typical = |at: usize| match at {
            0 => 1.0,
            _ if at <= phasors / 2 => TYPICAL_OFFSET,
            _ => TYPICAL_OFFSET * size_mva,
        };
        let mut sizes = vec![f64::MIN_POSITIVE; 1 + phasors];
        for (row, column) in (1..size).map(|at| (at, at)).chain(above_diagonal(size)) {
            let (one, other) = (owner(row), owner(column));
            let product =
                self.matrix[(row, column)].abs() / GREATEST_FRACTION * typical(one) * typical(other);
            let least = product / sizes[one].max(sizes[other]).max(product.sqrt());
            [sizes[one], sizes[other]] = [one, other].map(|at| sizes[at].max(least));
        }
        sizes.iter().enumerate().map(|(at, own)| scale_above(own / typical(at))).collect()
    }

    pub fn read(input: &mut Reader, centre: &[Phasors; 2]) -> Option<Self> {
        let (Self { centre, matrix, .. }, _) = Self::zero(centre.each_ref());
        let (size, mut fractions) = (matrix.nrows(), matrix);
        let scales = (0..=centre.len()).map(|_| input.scale()).collect::<Option<Vec<_>>>()?;
        for (row, column) in above_diagonal(size) {
            fractions[(row, column)] = input.fraction()?;
        }
        let constant = input.finite()?;
        for at in 1..size {
            fractions[(at, at)] = input.fraction()?;
        }
        let mut matrix = DMatrix::from_fn(size, size, |row, column| {
            fractions[(row.min(column), row.max(column))] * scales[owner(row)] * scales[owner(column)]
        });
        matrix[0] = constant;
        Some(Self { centre, matrix, credit: 0.0 })
    }
}

/// A form that is ready to be written.
pub struct ScaledForm {
    form: Form,
    /// That of the constant, and then each phasor's.
    scales: Vec<f64>,
}

impl ScaledForm {
    /// With each variable times its scale, an error `e` in a fraction off the diagonal adds at most
    /// `2 |e| |a| |b| <= |e| (a² + b²)`. That is taken off the diagonal.
    pub fn write(&self, out: &mut Writer) {
        let (Self { form, scales }, size) = (self, self.form.matrix.nrows());
        scales.iter().for_each(|own| out.scale(*own));
        let fraction =
            |row, column| form.matrix[(row, column)] / (scales[owner(row)] * scales[owner(column)]);
        let mut errors = vec![0.0; size];
        for (row, column) in above_diagonal(size) {
            let error = out.fraction(fraction(row, column));
            errors[row] += error;
            errors[column] += error;
        }
        out.down(form.constant() - errors[0] * scales[0].powi(2));
        (1..size).for_each(|at| out.fraction_down(fraction(at, at) - errors[at]));
    }
}

/// The place among the scales of a row or a column.
fn owner(at: usize) -> usize {
    at.div_ceil(2)
}

fn above_diagonal(size: usize) -> impl Iterator<Item = (usize, usize)> {
    (1..size).flat_map(|column| (0..column).map(move |row| (row, column)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use nalgebra::DVector;
    use proptest::prelude::*;

    proptest! {
        /// The form is lowered everywhere if what it loses is positive definite.
        #[test]
        fn rounding_lowers_a_form_of_three_phases_everywhere_and_only_a_little(
            entries in prop::collection::vec(-1.0..1.0, 13 * 13),
            exponents in prop::array::uniform7(-6..6),
        ) {
            let (centre, half) = ([(); 2].map(|()| Phasors::zeros(3)), DMatrix::<f64>::from_vec(13, 13, entries));
            let sizes = DVector::from_fn(13, |at, _| 10_f64.powi(exponents[owner(at)]));
            let sizes = &sizes * sizes.transpose();
            let unscaled: DMatrix<f64> = half.transpose() + half + DMatrix::from_diagonal_element(13, 13, 3.0);
            let form = Form { matrix: unscaled.component_mul(&sizes), centre: Phasors::zeros(6), credit: 0.0 };
            let mut bytes = Vec::new();
            form.for_wire(&centre, 1.0).unwrap().write(&mut Writer(&mut bytes));
            prop_assert_eq!(bytes.len(), Form::MAX_BYTES);
            let lost = &form.matrix - Form::read(&mut Reader(&bytes), &centre).unwrap().matrix;
            prop_assert!(lost.component_div(&sizes).cholesky().is_some(), "{lost}");
            prop_assert!(lost.amax() < 1e-4 * form.matrix.amax(), "{lost}");
        }
    }
}
