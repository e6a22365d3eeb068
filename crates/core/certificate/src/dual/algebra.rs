//! Affine and concave quadratic functions of an offset `d` in the plane.

use crate::plane::{Disc, outer};
use glam::{DMat2, DVec2};
use std::ops::{Add, Mul, Sub};

/// Maps that shrink areas more than this are not inverted. Real ones are close to the identity.
const LEAST_DETERMINANT: f64 = 0.01;

/// A generous bound on the relative error that `f64` gathers in one bus's arithmetic.
const ARITHMETIC: f64 = 64.0 * f64::EPSILON;

/// `value + slope·d`.
#[derive(Clone, Copy, Debug, Default)]
pub struct Affine {
    pub value: f64,
    pub slope: DVec2,
}

impl Affine {
    pub fn constant(value: f64) -> Self {
        Self { value, slope: DVec2::ZERO }
    }

    pub fn at(&self, d: DVec2) -> f64 {
        self.value + self.slope.dot(d)
    }

    /// This function of the result of `map`.
    pub fn after(&self, map: &Map) -> Self {
        Self { value: self.at(map.value), slope: map.matrix.transpose() * self.slope }
    }

    /// A disc on which this function is not negative: the largest about `focus`, up to the radius `most`. If that
    /// is smaller than `least`, the nearest one of that radius.
    pub fn disc_where_positive(&self, focus: DVec2, least: f64, most: f64) -> Disc {
        let (value, steepness) = (self.at(focus), self.slope.length());
        if value >= most * steepness {
            Disc { centre: focus, radius: most }
        } else if steepness > 0.0 && value.is_finite() {
            let (headroom, radius) = (value / steepness, least.max(value / steepness));
            Disc { centre: focus + self.slope / steepness * (radius - headroom), radius }
        } else {
            Disc::EMPTY
        }
    }

    /// This function times a fixed vector.
    pub fn along(self, direction: DVec2) -> Map {
        Map { value: self.value * direction, matrix: outer(direction, self.slope) }
    }
}

impl Add for Affine {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { value: self.value + other.value, slope: self.slope + other.slope }
    }
}

impl Add<f64> for Affine {
    type Output = Self;

    fn add(self, constant: f64) -> Self {
        Self { value: self.value + constant, ..self }
    }
}

impl Mul<f64> for Affine {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { value: self.value * factor, slope: self.slope * factor }
    }
}

/// `value + matrix d`.
#[derive(Clone, Copy, Debug)]
pub struct Map {
    pub value: DVec2,
    pub matrix: DMat2,
}

impl Map {
    pub const ZERO: Self = Self { value: DVec2::ZERO, matrix: DMat2::ZERO };

    /// `by + d`.
    pub fn shift(by: DVec2) -> Self {
        Self { value: by, matrix: DMat2::IDENTITY }
    }

    /// `start + step * d.x`.
    pub fn line(start: DVec2, step: DVec2) -> Self {
        Self { value: start, matrix: DMat2::from_cols(step, DVec2::ZERO) }
    }

    pub fn at(&self, d: DVec2) -> DVec2 {
        self.value + self.matrix * d
    }

    pub fn dot(&self, weights: DVec2) -> Affine {
        Affine { value: self.value.dot(weights), slope: self.matrix.transpose() * weights }
    }

    pub fn inverse(&self) -> Option<Self> {
        (self.matrix.determinant().abs() >= LEAST_DETERMINANT).then(|| {
            let matrix = self.matrix.inverse();
            Self { value: -(matrix * self.value), matrix }
        })
    }
}

impl Add for Map {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self { value: self.value + other.value, matrix: self.matrix + other.matrix }
    }
}

impl Mul<f64> for Map {
    type Output = Self;

    fn mul(self, factor: f64) -> Self {
        Self { value: self.value * factor, matrix: self.matrix * factor }
    }
}

impl Sub<DVec2> for Map {
    type Output = Self;

    fn sub(self, origin: DVec2) -> Self {
        Self { value: self.value - origin, ..self }
    }
}

/// `value + slope·d - d·(droop d)`, with `droop` symmetric.
#[derive(Clone, Copy, Debug)]
pub struct Quadratic {
    pub value: f64,
    pub slope: DVec2,
    pub droop: DMat2,
}

impl Quadratic {
    /// `-droop |d|²`.
    pub fn dome(droop: f64) -> Self {
        Self { value: 0.0, slope: DVec2::ZERO, droop: DMat2::IDENTITY * droop }
    }

    pub fn gradient(&self) -> Map {
        Map { value: self.slope, matrix: self.droop * -2.0 }
    }

    /// At most the value at `d`, even if huge terms cancel there.
    pub fn at(&self, d: DVec2) -> f64 {
        let terms = self.value.abs() + (self.slope.abs() + self.droop.abs() * d.abs()).dot(d.abs());
        self.value + (self.slope - self.droop * d).dot(d) - ARITHMETIC * terms
    }

    /// This function of the result of `map`.
    pub fn after(&self, map: &Map) -> Self {
        let back = map.matrix.transpose();
        Self {
            value: self.at(map.value),
            slope: back * (self.slope - 2.0 * (self.droop * map.value)),
            droop: back * self.droop * map.matrix,
        }
    }
}

impl From<Affine> for Quadratic {
    fn from(Affine { value, slope }: Affine) -> Self {
        Self { value, slope, droop: DMat2::ZERO }
    }
}

impl Add for Quadratic {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            value: self.value + other.value,
            slope: self.slope + other.slope,
            droop: self.droop + other.droop,
        }
    }
}
