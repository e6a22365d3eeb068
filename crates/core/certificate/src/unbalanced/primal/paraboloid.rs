//! Upper bounds of the form `value + slope·d + Σ curvature_k |d_k|²`, in the offset `d` of a variable.
//!
//! The form is closed under a shift of the variable, so nothing is lost when the next bus has another estimate.
//! Each phasor has its own curvature. One for all would spread to every phase that a lateral passes, and double at
//! each centre-tapped transformer.

use super::enclosure::{Enclosure, Region, Scope, gains};
use crate::limit::Parabola;
use crate::tuning::{DISC_SPREADS, LEAST_SPREAD_OFFSET};
use crate::wire::{Reader, Writer};
use derive_more::AddAssign;
use feederwide_model::padded::{Matrix, PerPhasor, Vector, magnitudes};
use nalgebra::{Matrix3, SVector};

#[derive(Clone, Copy, Debug, AddAssign)]
pub struct Paraboloid {
    pub value: f64,
    pub slope: Vector,
    /// One for each phasor. None is negative.
    pub curvature: PerPhasor,
}

/// A change of variable: the old variable's offset, as a function of a new one that stays within a region.
pub struct Substitution<'a> {
    offset: &'a Enclosure,
    /// A matrix `W` with `|(slope x)_k|² <= Σ_j W_kj |x_j|²`. If the slope has the gains `G`, the Cauchy-Schwarz
    /// inequality gives `W_kj = G_kj Σ_l G_kl`.
    squared_gains: Matrix3<f64>,
    /// The most that each phasor can move as the new variable ranges over its region.
    reach: PerPhasor,
    /// If the offset's spread counts: for each phasor, how far the rest of the offset is likely to take it.
    likely_beside_spread: Option<PerPhasor>,
}

impl<'a> Substitution<'a> {
    pub fn new(offset: &'a Enclosure, region: &Region, scope: Scope) -> Self {
        let gains = gains(&offset.slope);
        let squared_gains = Matrix3::from_diagonal(&gains.column_sum()) * gains;
        let reach = gains * region.radii_for(scope);
        let likely_beside_spread = (scope == Scope::Ranges && !offset.spread.is_zero()).then(|| {
            let for_ranges = (reach - gains * region.radii) / DISC_SPREADS;
            for_ranges.sup(&(LEAST_SPREAD_OFFSET * reach)).sup(&offset.spread.radii().inf(&reach))
                + offset.error
        });
        Self { offset, squared_gains, reach, likely_beside_spread }
    }
}

impl Paraboloid {
    pub fn constant(value: f64) -> Self {
        Self { value, slope: Vector::zeros(), curvature: PerPhasor::zeros() }
    }

    /// A bound on `xᵀ matrix x`, for the phasors `x`. Its curvatures follow from `2 |x_k| |x_l| <= |x_k|² + |x_l|²`.
    pub fn quadratic(matrix: &Matrix, x: &Enclosure, region: &Region) -> Self {
        let twice_symmetric = matrix + matrix.transpose();
        let slope = twice_symmetric * x.value;
        let about_value = Self {
            value: slope.dot(&x.value) / 2.0,
            slope,
            curvature: gains(&twice_symmetric).column_sum() / 2.0,
        };
        about_value.after(&Substitution::new(&x.less(&x.value), region, Scope::Expected))
    }

    /// A bound on `f(|x|²)`, for one phasor `x` and a convex parabola `f` whose centre is `|likely|²`.
    ///
    /// With `x = likely + d`, the square rises by `2 likely·d + |d|²`, which is at most `|d| (2 |likely| + |d|)` in size.
    pub fn of_square(f: Parabola, x: &Enclosure, likely: &Vector, region: &Region) -> Self {
        let d = x.less(likely);
        let substitution = Substitution::new(&d, region, Scope::Expected);
        let longest = d.value.norm() + substitution.reach[0] + d.error[0];
        let curvature = f.slope.max(0.0) + f.curvature * (2.0 * likely.norm() + longest).powi(2);
        Self { value: f.value, slope: 2.0 * f.slope * likely, curvature: curvature * PerPhasor::x() }
            .after(&substitution)
    }

    /// A bound on this one, in the new variable.
    ///
    /// A spread moves the offset to its middle, and adds a change `w` from there. The term that is linear in `w` is bounded
    /// exactly. With `a` for the rest of the offset, `|a + w|² <= (1 + |w| / L) |a|² + |w| (|w| + L)` for any positive `L`.
    pub fn after(&self, substitution: &Substitution) -> Self {
        let Substitution { offset, squared_gains, reach, likely_beside_spread } = substitution;
        let mut moved = self.about(&offset.value);
        if let Some(likely) = likely_beside_spread {
            moved = moved.about(&offset.spread.middle());
            moved.value += offset.spread.half_width(&moved.slope);
            for ((curvature, w), likely) in moved.curvature.iter_mut().zip(&offset.spread.radii()).zip(likely)
            {
                moved.value += *curvature * w * (w + likely);
                // Without a likely offset there is none at all.
                *curvature *= if *likely > 0.0 { 1.0 + w / likely } else { 1.0 };
            }
        }
        let steepest =
            magnitudes(&moved.slope) + moved.curvature.component_mul(&(2.0 * reach + offset.error));
        Self {
            value: moved.value + steepest.dot(&offset.error),
            slope: offset.slope.tr_mul(&moved.slope),
            curvature: squared_gains.tr_mul(&moved.curvature),
        }
    }

    /// The same function, with the offset measured from `origin`.
    fn about(&self, origin: &Vector) -> Self {
        let bend = Vector::from_fn(|at, _| self.curvature[at / 2] * origin[at]);
        let slope = self.slope + 2.0 * bend;
        Self { value: self.value + (self.slope + bend).dot(origin), slope, curvature: self.curvature }
    }

    /// Bounds on the least and the greatest value within these `radii`.
    pub fn range(&self, radii: &PerPhasor) -> (f64, f64) {
        let swing = magnitudes(&self.slope).dot(radii);
        let bend = self.curvature.dot(&radii.component_mul(radii));
        (self.value - swing, self.value + swing + bend)
    }

    /// Writes a paraboloid that is no lower within the `region`, at the expected point.
    pub fn write(&self, out: &mut Writer, Region { phases, radii, .. }: &Region) {
        let error: f64 = (0..2 * phases).map(|at| out.near(self.slope[at]) * radii[at / 2]).sum();
        out.up(self.value + error);
        (0..*phases).for_each(|at| out.short_up(self.curvature[at]));
    }

    pub fn read(input: &mut Reader, phases: usize) -> Option<Self> {
        Some(Self {
            slope: read_vector(input, 2 * phases, Reader::finite)?,
            value: input.finite()?,
            curvature: read_vector(input, phases, Reader::short_size)?,
        })
    }
}

pub fn read_vector<'a, const SIZE: usize>(
    input: &mut Reader<'a>,
    length: usize,
    number: impl Fn(&mut Reader<'a>) -> Option<f64>,
) -> Option<SVector<f64, SIZE>> {
    let mut padded = SVector::zeros();
    for at in 0..length {
        padded[at] = number(input)?;
    }
    Some(padded)
}

#[cfg(test)]
mod tests {
    use super::*;
    use feederwide_model::{Complex, padded};
    use nalgebra::DMatrix;

    #[test]
    fn a_limit_on_one_leg_of_a_centre_tap_keeps_its_curvature() {
        let through = |paraboloid: Paraboloid, ratio: DMatrix<f64>| {
            let region = Region::around(&vec![Complex::ZERO; ratio.ncols()], 0.01);
            let offset = region.variable().mapped(&padded::matrix(&ratio));
            paraboloid.after(&Substitution::new(&offset, &region, Scope::Expected))
        };
        let on_leg = Paraboloid { curvature: PerPhasor::x(), ..Paraboloid::constant(0.0) };
        let on_both = through(on_leg, DMatrix::from_row_slice(1, 2, &[1.0, 0.0]));
        assert_eq!(through(on_both, DMatrix::from_row_slice(2, 1, &[1.0, -1.0])).curvature[0], 1.0);
    }
}
