//! Taylor models: functions of a small offset `d` in the plane, known to within a rigorous remainder.

use super::flow_spread::SpreadFlow;
use crate::limit::Parabola;
use crate::plane::{Vec2, singular_values};
use crate::wire::{Reader, Writer};
use std::ops::{Add, Mul, Sub};

/// For every `|d| <= radius`, a function within `error + curvature_error |d|²` of `value + slope·d + curvature |d|²`.
///
/// Whatever is of second or higher order in `d` goes into `curvature_error`, so a generous radius costs almost nothing
/// when the true `d` turns out to be small.
#[derive(Clone, Copy, Debug, Default)]
pub struct TaylorModel {
    pub value: f64,
    pub slope: Vec2,
    pub curvature: f64,
    pub curvature_error: f64,
    pub error: f64,
    /// Zero for a constant, which holds for any `d`.
    pub radius: f64,
    /// Whether `d` keeps to the first axis. Every quadratic form is then a multiple of `|d|²`.
    pub univariate: bool,
}

impl TaylorModel {
    pub fn constant(value: f64) -> Self {
        Self { value, ..Self::default() }
    }

    /// A single quantity within `radius` of `middle`, as a function of its own offset.
    pub fn variable(middle: f64, radius: f64) -> Self {
        Self { value: middle, slope: Vec2::x(), radius, univariate: true, ..Self::default() }
    }

    pub fn widened(self, error: f64) -> Self {
        Self { error: self.error + error, ..self }
    }

    /// The most that the function can differ from `value`.
    pub fn max_deviation(&self) -> f64 {
        (self.slope.norm() + self.max_curvature() * self.radius) * self.radius + self.error
    }

    /// The same function with only `value`, `slope` and `error`.
    pub fn linearised(self) -> Self {
        let area = self.radius * self.radius;
        let (least, most) = (
            (self.curvature - self.curvature_error).min(0.0),
            (self.curvature + self.curvature_error).max(0.0),
        );
        Self {
            value: self.value + (most + least) / 2.0 * area,
            error: self.error + (most - least) / 2.0 * area,
            curvature: 0.0,
            curvature_error: 0.0,
            ..self
        }
    }

    /// `1 / (a + u) = 1/a - u/a² + u² / (a² (a + u))`, unless the function may not be positive.
    pub fn reciprocal(self) -> Option<Self> {
        let (a, max_deviation) = (self.value, self.max_deviation());
        (a > max_deviation).then(|| {
            let u = self + -a;
            let last = Self::constant(a).widened(max_deviation)
                * (1.0 / ((a - max_deviation) * (a + max_deviation)));
            (u * u * last - u + a) * (1.0 / (a * a))
        })
    }

    /// This function at the offset `d`, itself a function of some other offset.
    pub fn at(&self, d: &SpreadFlow) -> Self {
        let square = d.norm_squared();
        let mut result = d.quadratic(self.slope, self.curvature, square) + self.value;
        let square = square.widened(d.linear_part_of_square());
        // Near its least value `square` has no slope to speak of, so this is seldom more than its curvature.
        result.error += self.error
            + self.curvature_error * (square.value + square.slope.norm() * square.radius + square.error);
        result.curvature_error += self.curvature_error * square.max_curvature();
        result
    }

    /// This function as a parabola in `x`, when both are functions of the same single quantity. Also gives the error.
    pub fn fitted_to(self, x: Self) -> (Parabola, f64) {
        let (rise, slope) = (x + -x.value, self.slope.x / x.slope.x);
        let curvature = (self.curvature - slope * x.curvature) / x.slope.x.powi(2);
        let rest = (self - rise * slope - rise * rise * curvature).linearised();
        (Parabola { centre: x.value, value: rest.value, slope, curvature }, rest.max_deviation())
    }

    /// The most that the terms in `|d|²` can be, for `|d| = 1`.
    pub fn max_curvature(&self) -> f64 {
        self.curvature.abs() + self.curvature_error
    }

    /// The product, but for the term `(self.slope·d) (other.slope·d)`.
    fn partial_product(self, other: Self) -> Self {
        let radius = self.radius.max(other.radius);
        let max_size = |f: &Self| f.value.abs() + f.slope.norm() * radius;
        let (own_linear, other_linear) = (self.slope.norm() * radius, other.slope.norm() * radius);
        Self {
            value: self.value * other.value,
            slope: self.slope * other.value + other.slope * self.value,
            curvature: self.curvature * other.value + other.curvature * self.value,
            curvature_error: self.curvature_error * other.value.abs()
                + other.curvature_error * self.value.abs()
                + self.max_curvature()
                    * (other_linear + other.error + other.max_curvature() * radius * radius)
                + other.max_curvature() * (own_linear + self.error),
            error: self.error * (max_size(&other) + other.error) + other.error * max_size(&self),
            radius,
            univariate: self.univariate || other.univariate,
        }
    }

    /// Adds a quadratic form in `d` with these two eigenvalues.
    fn plus_form(self, least: f64, most: f64) -> Self {
        if self.univariate {
            return Self { curvature: self.curvature + least + most, ..self };
        }
        Self {
            curvature: self.curvature + (most + least) / 2.0,
            curvature_error: self.curvature_error + (most - least) / 2.0,
            ..self
        }
    }

    pub fn write(&self, out: &mut Writer, radius: f64) {
        let error = self.error + out.near(self.value) + out.vector(self.slope) * radius;
        let curvature_error = self.curvature_error + out.near(self.curvature);
        out.up(curvature_error);
        out.up(error);
    }

    pub fn read(input: &mut Reader, radius: f64) -> Option<Self> {
        let (value, slope, curvature) = (input.finite()?, input.vector()?, input.finite()?);
        Some(Self {
            value,
            slope,
            curvature,
            curvature_error: input.size()?,
            error: input.size()?,
            radius,
            univariate: false,
        })
    }
}

impl Add for TaylorModel {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            value: self.value + other.value,
            slope: self.slope + other.slope,
            curvature: self.curvature + other.curvature,
            curvature_error: self.curvature_error + other.curvature_error,
            error: self.error + other.error,
            radius: self.radius.max(other.radius),
            univariate: self.univariate || other.univariate,
        }
    }
}

impl Add<f64> for TaylorModel {
    type Output = Self;

    fn add(self, constant: f64) -> Self {
        Self { value: self.value + constant, ..self }
    }
}

impl Sub for TaylorModel {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other * -1.0
    }
}

impl Mul<f64> for TaylorModel {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            value: self.value * factor,
            slope: self.slope * factor,
            curvature: self.curvature * factor,
            curvature_error: self.curvature_error * factor.abs(),
            error: self.error * factor.abs(),
            ..self
        }
    }
}

impl Mul for TaylorModel {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let (along, full) = (self.slope.dot(&other.slope), self.slope.norm() * other.slope.norm());
        self.partial_product(other).plus_form((along - full) / 2.0, (along + full) / 2.0)
    }
}

/// Real and reactive power, each a function of the same offset.
#[derive(Clone, Copy, Debug, derive_more::Add)]
pub struct FlowModel {
    pub p: TaylorModel,
    pub q: TaylorModel,
}

impl FlowModel {
    /// The function `centre + d`.
    pub fn around(centre: Vec2, radius: f64) -> Self {
        let component =
            |slope: Vec2| TaylorModel { value: centre.dot(&slope), slope, radius, ..TaylorModel::default() };
        Self { p: component(Vec2::x()), q: component(Vec2::y()) }
    }

    pub fn value(&self) -> Vec2 {
        Vec2::new(self.p.value, self.q.value)
    }

    pub fn dot(&self, weights: &Vec2) -> TaylorModel {
        self.p * weights.x + self.q * weights.y
    }

    /// `p² + q²`. Taken together, the two squares of a flow that follows `d` add up to nearly `|d|²`.
    pub fn norm_squared(&self) -> TaylorModel {
        let (least, most) = singular_values(self.p.slope, self.q.slope);
        (self.p.partial_product(self.p) + self.q.partial_product(self.q))
            .plus_form(least * least, most * most)
    }

    /// A radius of `d`, at most the present one, within which the flow is no longer than `length`.
    pub fn radius_within(&self, length: f64) -> Option<f64> {
        let room = length - self.value().norm() - Vec2::new(self.p.error, self.q.error).norm();
        let bend = Vec2::new(self.p.max_curvature(), self.q.max_curvature()).norm();
        let growth = singular_values(self.p.slope, self.q.slope).1 + bend * self.p.radius;
        (room >= 0.0).then(|| self.p.radius.min(room / growth))
    }
}

impl Sub<Vec2> for FlowModel {
    type Output = Self;

    fn sub(self, origin: Vec2) -> Self {
        Self { p: self.p + -origin.x, q: self.q + -origin.y }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use proptest::prelude::*;

    pub const RADIUS: f64 = 0.5;

    pub fn vectors(most: f64) -> impl Strategy<Value = Vec2> {
        (0.0..=most, 0.0..std::f64::consts::TAU)
            .prop_map(|(length, angle)| length * Vec2::new(angle.cos(), angle.sin()))
    }

    /// A model, and which edge of it the true function follows.
    pub fn models() -> impl Strategy<Value = (TaylorModel, f64)> {
        let size = || prop_oneof![Just(0.0), 0.0..0.3];
        (-3.0..3.0, vectors(1.5), -1.0..1.0, size(), size(), prop_oneof![Just(-1.0), Just(1.0)]).prop_map(
            |(value, slope, curvature, curvature_error, error, edge)| {
                (
                    TaylorModel {
                        value,
                        slope,
                        curvature,
                        curvature_error,
                        error,
                        radius: RADIUS,
                        univariate: false,
                    },
                    edge,
                )
            },
        )
    }

    pub fn edge(f: &TaylorModel, side: f64, d: Vec2) -> f64 {
        f.value
            + f.slope.dot(&d)
            + (f.curvature + side * f.curvature_error) * d.norm_squared()
            + side * f.error
    }

    pub fn encloses(f: &TaylorModel, d: Vec2, truth: f64) -> bool {
        (edge(f, -1.0, d) - 1e-12..=edge(f, 1.0, d) + 1e-12).contains(&truth)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn every_operation_encloses_its_result(
            (f, f_side) in models(), (g, g_side) in models(), (h, h_side) in models(), d in vectors(RADIUS),
        ) {
            let (a, b, flow) = (edge(&f, f_side, d), edge(&g, g_side, d), FlowModel { p: f, q: g });
            prop_assert!(encloses(&(f * g), d, a * b));
            prop_assert!(encloses(&(f - g * -2.0), d, a + 2.0 * b));
            prop_assert!(encloses(&f.linearised(), d, a));
            prop_assert!(f.reciprocal().is_none_or(|reciprocal| encloses(&reciprocal, d, 1.0 / a)));
            prop_assert!(encloses(&flow.norm_squared(), d, a * a + b * b));
            prop_assert!(encloses(&h.at(&flow.into()), d, edge(&h, h_side, Vec2::new(a, b))));
            prop_assert!(flow.radius_within(2.0).is_none_or(|radius| d.norm() > radius || a.hypot(b) <= 2.0));
        }

        #[test]
        fn products_on_the_axis_enclose_their_results((f, f_side) in models(), (g, g_side) in models(), t in -RADIUS..RADIUS) {
            let [f, g] = [f, g].map(|model| TaylorModel { slope: model.slope.x * Vec2::x(), univariate: true, ..model });
            let d = t * Vec2::x();
            let (a, b) = (edge(&f, f_side, d), edge(&g, g_side, d));
            prop_assert!(encloses(&(f * g), d, a * b));
            let flow = FlowModel { p: f, q: g };
            prop_assert!(encloses(&flow.norm_squared(), d, a * a + b * b));
        }

        #[test]
        fn the_wire_only_widens_a_model((f, side) in models(), d in vectors(RADIUS)) {
            let mut bytes = Vec::new();
            f.write(&mut Writer(&mut bytes), RADIUS);
            prop_assert!(encloses(&TaylorModel::read(&mut Reader(&bytes), RADIUS).unwrap(), d, edge(&f, side, d)));
        }
    }
}
