//! The power that a subtree draws, as a function of the voltage at its top.

use super::taylor::{FlowModel, TaylorModel};
use super::voltage_range::VoltageRange;
use crate::plane::{Vec2, shown};
use crate::wire::{Reader, Writer};
use derive_more::AddAssign;
use std::fmt;

/// `value + slope (v - 1) + curvature (v - 1)²`, give or take `error` in each component.
#[derive(Clone, Copy, Debug, Default, AddAssign)]
pub struct EquivalentLoad {
    value: Vec2,
    slope: Vec2,
    curvature: Vec2,
    error: Vec2,
}

impl EquivalentLoad {
    pub fn fixed(value: Vec2) -> Self {
        Self { value, ..Self::default() }
    }

    /// With a further `error` in each component.
    pub fn widened(self, error: f64) -> Self {
        Self { error: self.error.add_scalar(error), ..self }
    }

    /// `flow` as a function of `v`, when both are given as functions of a third quantity.
    pub fn fitted(flow: &FlowModel, v: TaylorModel) -> Self {
        let ((p, p_error), (q, q_error)) = (flow.p.fitted_to(v), flow.q.fitted_to(v));
        let (value, slope) = (Vec2::new(p.value, q.value), Vec2::new(p.slope, q.slope));
        let (curvature, error) = (Vec2::new(p.curvature, q.curvature), Vec2::new(p_error, q_error));
        Self { value, slope, curvature, error }.shifted(1.0 - v.value)
    }

    pub fn at(&self, v: TaylorModel) -> FlowModel {
        let rise = v + -1.0;
        let square = rise * rise;
        let component = |axis: usize| {
            (square * self.curvature[axis] + rise * self.slope[axis] + self.value[axis])
                .widened(self.error[axis])
        };
        FlowModel { p: component(0), q: component(1) }
    }

    pub fn likely(&self, v: f64) -> Vec2 {
        self.shifted(v - 1.0).value
    }

    /// The coefficients about a point higher by `rise`.
    fn shifted(self, rise: f64) -> Self {
        let value = self.value + (self.slope + self.curvature * rise) * rise;
        Self { value, slope: self.slope + 2.0 * rise * self.curvature, ..self }
    }

    /// Losses go as `1 / v`, so the curvature is close to `-slope / v`. The wire leaves it out and pays the difference.
    pub fn write(&self, out: &mut Writer, v_range: &VoltageRange) {
        let TaylorModel { value: middle, radius, .. } = v_range.voltage();
        let Self { value, slope, curvature, error } = self.shifted(middle - 1.0);
        let half_miss = (curvature + slope / middle) * radius * radius / 2.0;
        let rounding =
            out.vector(value + half_miss) + out.vector(slope) * radius.abs() * (1.0 + radius / middle);
        out.up(error.max() + half_miss.abs().max() + rounding);
    }

    pub fn read(input: &mut Reader, v_range: &VoltageRange) -> Option<Self> {
        let (middle, value, slope) = (v_range.middle(), input.vector()?, input.vector()?);
        Some(
            Self { value, slope, curvature: -slope / middle, error: Vec2::repeat(input.size()?) }
                .shifted(1.0 - middle),
        )
    }
}

impl fmt::Display for EquivalentLoad {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [value, slope, curvature] = [self.value, self.slope, self.curvature].map(shown);
        write!(f, "{value} + {slope} (v - 1) + {curvature} (v - 1)² ± {:.0e}", self.error.max())
    }
}

#[cfg(test)]
mod tests {
    use super::super::taylor::tests::{encloses, vectors};
    use super::*;
    use crate::Obstacle;
    use crate::primal::voltage_range::Endpoint;
    use proptest::prelude::*;

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn the_wire_only_widens_an_equivalent_load(
            [value, slope, curvature] in prop::array::uniform3(vectors(3.0)),
            width in prop_oneof![0.0..1e-4, 0.0..0.1],
            share in 0.0..1.0,
        ) {
            let [low, high] = [0.81, 0.81 + 2.0 * width].map(|v| Endpoint { v, beyond: Obstacle::Residual });
            let (v_range, mut bytes) = (VoltageRange { low, high }, Vec::new());
            let load = EquivalentLoad { value, slope, curvature, error: Vec2::zeros() };
            load.write(&mut Writer(&mut bytes), &v_range);

            let v = v_range.low.v + share * (v_range.high.v - v_range.low.v);
            let flow = EquivalentLoad::read(&mut Reader(&bytes), &v_range).unwrap().at(TaylorModel::constant(v));
            prop_assert!(encloses(&flow.p, Vec2::zeros(), load.likely(v).x));
            prop_assert!(encloses(&flow.q, Vec2::zeros(), load.likely(v).y));
        }
    }
}
