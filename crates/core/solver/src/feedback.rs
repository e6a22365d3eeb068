//! The loop that two responses close: `I - B A`, in LU factors.
//!
//! No other arithmetic of an unbalanced step costs as much. So every inner loop is over a whole column of a fixed size, which
//! compiles to vector instructions, and columns whose factor is 0 are passed over. Many are: a line has few of its bus's
//! phases, and most buses have nothing connected but one child.

use crate::response::{Matrix, Vector};

pub struct Feedback<const D: usize> {
    /// The rows of the upper factor, with the reciprocal of its diagonal.
    upper: [[f64; D]; D],
    /// The rows of the lower one, without its diagonal of ones.
    lower: [[f64; D]; D],
    /// The row of `I - B A` that each came from.
    order: [usize; D],
}

#[inline(always)]
fn take_off<const D: usize>(from: &mut [f64; D], times: f64, column: &[f64; D]) {
    if times != 0.0 {
        for at in 0..D {
            from[at] -= times * column[at];
        }
    }
}

impl<const D: usize> Feedback<D> {
    fn open() -> Self {
        Self {
            upper: Matrix::<D>::identity().data.0,
            lower: [[0.0; D]; D],
            order: std::array::from_fn(|row| row),
        }
    }

    /// For symmetric slopes. Only a neighbour's absurd message can make the loop singular; it is then ignored.
    pub fn of(own: &Matrix<D>, other: &Matrix<D>) -> Self {
        let mut factors = Self::open();
        let Self { upper, lower, order } = &mut factors;
        for (row, weights) in upper.iter_mut().zip(&own.data.0) {
            weights.iter().zip(&other.data.0).for_each(|(&weight, theirs)| take_off(row, weight, theirs));
        }
        for column in 0..D {
            let size = |row: usize| upper[row][column].abs();
            let best =
                (column + 1..D).fold(column, |best, row| if size(row) > size(best) { row } else { best });
            if best != column {
                upper.swap(column, best);
                lower.swap(column, best);
                order.swap(column, best);
            }
            let pivot = upper[column];
            if !pivot[column].is_normal() {
                return Self::open();
            }
            let scale = pivot[column].recip();
            upper[column][column] = scale;
            for row in column + 1..D {
                lower[row][column] = upper[row][column] * scale;
                take_off(&mut upper[row], lower[row][column], &pivot);
            }
        }
        factors
    }

    /// `(I - B A)⁻¹ input`.
    pub fn close(&self, input: Vector<D>) -> Vector<D> {
        let mut output = self.order.map(|row| input[row]);
        for row in 1..D {
            output[row] -= (0..row).map(|at| self.lower[row][at] * output[at]).sum::<f64>();
        }
        for row in (0..D).rev() {
            let known = (row + 1..D).map(|at| self.upper[row][at] * output[at]).sum::<f64>();
            output[row] = (output[row] - known) * self.upper[row][row];
        }
        output.into()
    }

    /// `(I - B A)⁻¹ B`. That is symmetric too, so its rows are its columns.
    pub fn close_own(&self, own: &Matrix<D>) -> Matrix<D> {
        let mut closed = Matrix::<D>::zeros();
        let rows = &mut closed.data.0;
        for row in 0..D {
            let mut rest = own.data.0[self.order[row]];
            (0..row).for_each(|at| take_off(&mut rest, self.lower[row][at], &rows[at]));
            rows[row] = rest;
        }
        for row in (0..D).rev() {
            let mut rest = rows[row];
            (row + 1..D).for_each(|at| take_off(&mut rest, self.upper[row][at], &rows[at]));
            rest.iter_mut().for_each(|entry| *entry *= self.upper[row][row]);
            rows[row] = rest;
        }
        closed
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn any_square() -> impl Strategy<Value = Matrix<8>> {
        let root = prop::array::uniform8(prop::array::uniform8(prop_oneof![Just(0.0), -2.0..2.0]));
        root.prop_map(|root| Matrix::<8>::from(root) * Matrix::<8>::from(root).transpose())
    }

    proptest! {
        #[test]
        fn the_factors_undo_the_loop(own in any_square(), other in any_square(), input in prop::array::uniform8(-1.0..1.0)) {
            let (feedback, whole) = (Feedback::of(&own, &-other), Matrix::<8>::identity() + own * other);
            prop_assert!((whole * feedback.close(input.into()) - Vector::from(input)).norm() < 1e-9);
            prop_assert!((whole * feedback.close_own(&own) - own).norm() < 1e-6);
        }
    }
}
