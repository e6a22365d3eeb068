//! Taylor models: functions of a small offset `d` in the plane, known to within a rigorous remainder.

use crate::plane::stretches;
use crate::wire::{Reader, Writer};
use glam::DVec2;
use std::ops::{Add, Mul, Sub};

/// For every `|d| <= radius`, a function within `error + spread |d|²` of `value + slope·d + bowl |d|²`.
///
/// Whatever is of second or higher order in `d` goes into `spread`, so a generous radius costs almost nothing
/// when the true `d` turns out to be small.
#[derive(Clone, Copy, Debug, Default)]
pub struct Enclosure {
    pub value: f64,
    pub slope: DVec2,
    pub bowl: f64,
    pub spread: f64,
    pub error: f64,
    /// Zero for a constant, which holds for any `d`.
    pub radius: f64,
    /// Whether `d` keeps to the first axis. Every quadratic is then a bowl.
    pub on_axis: bool,
}

impl Enclosure {
    pub fn constant(value: f64) -> Self {
        Self { value, ..Self::default() }
    }

    /// A single quantity within `radius` of `middle`, as a function of its own offset.
    pub fn variable(middle: f64, radius: f64) -> Self {
        Self { value: middle, slope: DVec2::X, radius, on_axis: true, ..Self::default() }
    }

    pub fn widened(self, error: f64) -> Self {
        Self { error: self.error + error, ..self }
    }

    /// The most that the function can differ from `value`.
    pub fn reach(&self) -> f64 {
        (self.slope.length() + self.bend() * self.radius) * self.radius + self.error
    }

    /// The same function with only `value`, `slope` and `error`.
    pub fn flattened(self) -> Self {
        let area = self.radius * self.radius;
        let (least, most) = ((self.bowl - self.spread).min(0.0), (self.bowl + self.spread).max(0.0));
        Self {
            value: self.value + (most + least) / 2.0 * area,
            error: self.error + (most - least) / 2.0 * area,
            bowl: 0.0,
            spread: 0.0,
            ..self
        }
    }

    /// `1 / (a + u) = 1/a - u/a² + u² / (a² (a + u))`, unless the function may not be positive.
    pub fn reciprocal(self) -> Option<Self> {
        let (a, reach) = (self.value, self.reach());
        (a > reach).then(|| {
            let u = self + -a;
            let last = Self::constant(a).widened(reach) * (1.0 / ((a - reach) * (a + reach)));
            (u * u * last - u + a) * (1.0 / (a * a))
        })
    }

    /// This function at the offset `d`, itself a function of some other offset.
    pub fn at(&self, d: &Flow) -> Self {
        let square = d.length_squared();
        let mut result = d.dot(self.slope) + square * self.bowl + self.value;
        // Near its least value `square` has no slope to speak of, so this is seldom more than its bowl.
        result.error +=
            self.error + self.spread * (square.value + square.slope.length() * square.radius + square.error);
        result.spread += self.spread * square.bend();
        result
    }

    /// The most that the terms in `|d|²` can be, for `|d| = 1`.
    fn bend(&self) -> f64 {
        self.bowl.abs() + self.spread
    }

    /// The product, but for the term `(self.slope·d) (other.slope·d)`.
    fn partial_product(self, other: Self) -> Self {
        let radius = self.radius.max(other.radius);
        let swing = |f: &Self| f.value.abs() + f.slope.length() * radius;
        let (own_tilt, other_tilt) = (self.slope.length() * radius, other.slope.length() * radius);
        Self {
            value: self.value * other.value,
            slope: self.slope * other.value + other.slope * self.value,
            bowl: self.bowl * other.value + other.bowl * self.value,
            spread: self.spread * other.value.abs()
                + other.spread * self.value.abs()
                + self.bend() * (other_tilt + other.error + other.bend() * radius * radius)
                + other.bend() * (own_tilt + self.error),
            error: self.error * (swing(&other) + other.error) + other.error * swing(&self),
            radius,
            on_axis: self.on_axis || other.on_axis,
        }
    }

    /// Adds a quadratic form in `d` with these two eigenvalues.
    fn plus_form(self, least: f64, most: f64) -> Self {
        if self.on_axis {
            return Self { bowl: self.bowl + least + most, ..self };
        }
        Self { bowl: self.bowl + (most + least) / 2.0, spread: self.spread + (most - least) / 2.0, ..self }
    }

    pub fn write(&self, out: &mut Writer, radius: f64) {
        let error = self.error + out.near(self.value) + out.vector(self.slope) * radius;
        let spread = self.spread + out.near(self.bowl);
        out.up(spread);
        out.up(error);
    }

    pub fn read(input: &mut Reader, radius: f64) -> Option<Self> {
        let (value, slope, bowl) = (input.finite()?, input.vector()?, input.finite()?);
        Some(Self { value, slope, bowl, spread: input.size()?, error: input.size()?, radius, on_axis: false })
    }
}

impl Add for Enclosure {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            value: self.value + other.value,
            slope: self.slope + other.slope,
            bowl: self.bowl + other.bowl,
            spread: self.spread + other.spread,
            error: self.error + other.error,
            radius: self.radius.max(other.radius),
            on_axis: self.on_axis || other.on_axis,
        }
    }
}

impl Add<f64> for Enclosure {
    type Output = Self;

    fn add(self, constant: f64) -> Self {
        Self { value: self.value + constant, ..self }
    }
}

impl Sub for Enclosure {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        self + other * -1.0
    }
}

impl Mul<f64> for Enclosure {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self {
            value: self.value * factor,
            slope: self.slope * factor,
            bowl: self.bowl * factor,
            spread: self.spread * factor.abs(),
            error: self.error * factor.abs(),
            ..self
        }
    }
}

impl Mul for Enclosure {
    type Output = Self;

    fn mul(self, other: Self) -> Self {
        let (along, full) = (self.slope.dot(other.slope), self.slope.length() * other.slope.length());
        self.partial_product(other).plus_form((along - full) / 2.0, (along + full) / 2.0)
    }
}

/// Real and reactive power, each a function of the same offset.
#[derive(Clone, Copy, Debug)]
pub struct Flow {
    pub p: Enclosure,
    pub q: Enclosure,
}

impl Flow {
    /// The function `centre + d`.
    pub fn around(centre: DVec2, radius: f64) -> Self {
        let component =
            |slope: DVec2| Enclosure { value: centre.dot(slope), slope, radius, ..Enclosure::default() };
        Self { p: component(DVec2::X), q: component(DVec2::Y) }
    }

    pub fn value(&self) -> DVec2 {
        DVec2::new(self.p.value, self.q.value)
    }

    pub fn dot(&self, weights: DVec2) -> Enclosure {
        self.p * weights.x + self.q * weights.y
    }

    /// `p² + q²`. Taken together, the two squares of a flow that follows `d` make a round bowl.
    pub fn length_squared(&self) -> Enclosure {
        let (least, most) = stretches(self.p.slope, self.q.slope);
        (self.p.partial_product(self.p) + self.q.partial_product(self.q))
            .plus_form(least * least, most * most)
    }

    /// A radius of `d`, at most the present one, within which the flow is no longer than `length`.
    pub fn radius_within(&self, length: f64) -> Option<f64> {
        let room = length - self.value().length() - DVec2::new(self.p.error, self.q.error).length();
        let bend = DVec2::new(self.p.bend(), self.q.bend()).length();
        let growth = stretches(self.p.slope, self.q.slope).1 + bend * self.p.radius;
        (room >= 0.0).then(|| self.p.radius.min(room / growth))
    }
}

impl Add for Flow {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { p: self.p + other.p, q: self.q + other.q }
    }
}

impl Sub<DVec2> for Flow {
    type Output = Self;

    fn sub(self, origin: DVec2) -> Self {
        Self { p: self.p + -origin.x, q: self.q + -origin.y }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::*;
    use proptest::prelude::*;

    pub const RADIUS: f64 = 0.5;

    pub fn vectors(most: f64) -> impl Strategy<Value = DVec2> {
        (0.0..=most, 0.0..std::f64::consts::TAU).prop_map(|(length, angle)| length * DVec2::from_angle(angle))
    }

    /// A model, and which edge of it the true function follows.
    pub fn models() -> impl Strategy<Value = (Enclosure, f64)> {
        let size = || prop_oneof![Just(0.0), 0.0..0.3];
        (-3.0..3.0, vectors(1.5), -1.0..1.0, size(), size(), prop_oneof![Just(-1.0), Just(1.0)]).prop_map(
            |(value, slope, bowl, spread, error, edge)| {
                (Enclosure { value, slope, bowl, spread, error, radius: RADIUS, on_axis: false }, edge)
            },
        )
    }

    pub fn edge(f: &Enclosure, side: f64, d: DVec2) -> f64 {
        f.value + f.slope.dot(d) + (f.bowl + side * f.spread) * d.length_squared() + side * f.error
    }

    pub fn encloses(f: &Enclosure, d: DVec2, truth: f64) -> bool {
        (edge(f, -1.0, d) - 1e-12..=edge(f, 1.0, d) + 1e-12).contains(&truth)
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn every_operation_encloses_its_result(
            (f, f_side) in models(), (g, g_side) in models(), (h, h_side) in models(), d in vectors(RADIUS),
        ) {
            let (a, b, flow) = (edge(&f, f_side, d), edge(&g, g_side, d), Flow { p: f, q: g });
            prop_assert!(encloses(&(f * g), d, a * b));
            prop_assert!(encloses(&(f - g * -2.0), d, a + 2.0 * b));
            prop_assert!(encloses(&f.flattened(), d, a));
            prop_assert!(f.reciprocal().is_none_or(|reciprocal| encloses(&reciprocal, d, 1.0 / a)));
            prop_assert!(encloses(&flow.length_squared(), d, a * a + b * b));
            prop_assert!(encloses(&h.at(&flow), d, edge(&h, h_side, DVec2::new(a, b))));
            prop_assert!(flow.radius_within(2.0).is_none_or(|radius| d.length() > radius || a.hypot(b) <= 2.0));
        }

        #[test]
        fn products_on_the_axis_enclose_their_results((f, f_side) in models(), (g, g_side) in models(), t in -RADIUS..RADIUS) {
            let [f, g] = [f, g].map(|model| Enclosure { slope: model.slope * DVec2::X, on_axis: true, ..model });
            let d = t * DVec2::X;
            let (a, b) = (edge(&f, f_side, d), edge(&g, g_side, d));
            prop_assert!(encloses(&(f * g), d, a * b));
            let flow = Flow { p: f, q: g };
            prop_assert!(encloses(&flow.length_squared(), d, a * a + b * b));
        }

        #[test]
        fn the_wire_only_widens_a_model((f, side) in models(), d in vectors(RADIUS)) {
            let mut bytes = Vec::new();
            f.write(&mut Writer(&mut bytes), RADIUS);
            prop_assert!(encloses(&Enclosure::read(&mut Reader(&bytes), RADIUS).unwrap(), d, edge(&f, side, d)));
        }
    }
}
